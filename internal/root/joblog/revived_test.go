package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// restoredUnderNewAgents returns the record of job 7, which a restore at 40 s has brought back. Its nodes'
// agents have restarted, and count for it from 41 s. The request ends it at 61 s.
func restoredUnderNewAgents(end state.Request) Record {
	restored := state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 40, Backup: newDesk().state.Snapshot()}})
	d := &desk{Book: NewBook(), state: restored, now: 40_500}
	d.follow()
	tag := d.tag()
	d.tellAt(45_000, wire.Tally{Job: tag, Age: 4000, Millis: 4000})
	d.now = 61_000
	d.ask(end)
	for id := range uint32(2) {
		d.tell(closed(tag, id, 20_000, 1000))
	}
	return d.record()
}

func TestAnAgentThatRestartedDoesNotShowThatARestoredJobRanOn(t *testing.T) {
	if got := restoredUnderNewAgents(state.Request{Kind: state.ReconcileJobs}); got.Sums.Joules != 0 || !got.EndGuessed {
		t.Errorf("the job is billed after the restore: %+v", got)
	}
}

func TestAnEndNoticeShowsThatARestoredJobRanOn(t *testing.T) {
	got := restoredUnderNewAgents(state.Request{Kind: state.EndJob, Name: "7"})
	if got.Sums.Joules < 40_000 || got.Ended != 61_000 || got.EndGuessed {
		t.Errorf("the job is not billed up to its notice: %+v", got)
	}
}

func TestARunThatHadEndedInAKeptBookGetsNoRunAfterARestore(t *testing.T) {
	d := newDesk()
	restored := state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 20, Backup: d.state.Snapshot()}})
	d.end(11_000)
	ended := d.record()
	d.state, d.now = restored, 22_000
	d.follow()
	d.ask(state.Request{Kind: state.ReconcileJobs, Notes: state.ListNotes{Ended: map[string]int64{"7": 11_000}}})
	if got := bestOfEach([]Record{ended, d.record()}); len(got) != 1 || got[0].Ended != 11_000 {
		t.Errorf("%+v", got)
	}
}

func TestARestoredRunThatHadEndedGoesOnAsAnother(t *testing.T) {
	before := newDesk()
	tag, backup := before.tag(), before.state.Snapshot()
	before.end(dayMillis + 1000)
	before.tell(closed(tag, 1, dayMillis, 1000), closed(tag, 2, dayMillis, 1000))

	restored := state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: dayMillis/1000 + 70, Backup: backup}})
	d := &desk{Book: NewBook(), state: restored, now: dayMillis + 70_000}
	d.follow()
	d.ask(state.Request{Kind: state.StartJob, Name: "7", Nodes: "n[1-2]"})
	if got := bestOfEach([]Record{before.record(), d.record()}); len(got) != 2 || got[0].Ended != 0 {
		t.Errorf("while it runs, its runs are %+v", got)
	}
	d.end(dayMillis + 90_000)
	d.tell(closed(tag, 3, 20_000, 1000), closed(tag, 4, 20_000, 1000))
	first, revived := before.record(), d.record()
	for _, order := range [][]Record{{first, revived, revived}, {revived, first, revived, first}} {
		k, a := newKeeper(t)
		must(a.save(order, nil))
		if got := must(k.Usage(ByUser, 0, 1)).Names[""]; got != (Sums{Jobs: 2, Joules: 2*dayMillis + 40_000, Had: 2*dayMillis + 40_000}) {
			t.Errorf("%+v", got)
		}
	}
}
