package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestAnAgentThatRestartedDoesNotShowThatARestoredJobRanOn(t *testing.T) {
	restored := state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 40, Backup: newDesk().state.Snapshot()}})
	d := &desk{Book: NewBook(), state: restored, now: 40_500}
	d.follow()
	tag := d.tag()
	d.tellAt(45_000, wire.Tally{Job: tag, Age: 4000, Millis: 4000})
	d.end(61_000)
	for id := range uint32(2) {
		d.tell(closed(tag, id, 20_000, 1000))
	}
	if got := d.record(); got.Sums.Joules != 0 || !got.EndGuessed {
		t.Errorf("the job is billed after the restore: %+v", got)
	}
}
