package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const hourMillis = 3_600_000

// endAfterStep ends job 7 at 21 s of the book's time, after a step that came at 11 s. Its nodes have counted for so long.
func endAfterStep(step int64, counted ...uint64) Record {
	d := newDesk()
	tag := d.tag()
	d.setStepped(11_000+step, step)
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.EndJob, Name: "7", At: 21_000 + step}})
	d.now = 21_000
	d.follow()
	for id, millis := range counted {
		d.tell(closed(tag, uint32(id), millis, 1000))
	}
	return d.record()
}

func TestARootThatSawAStepWinsOverOneThatHeardMore(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(21_000 + hourMillis)
	d.tell(closed(tag, 0, 20_000, 1000), closed(tag, 1, 20_000, 1000))
	wantBetter(t, endAfterStep(hourMillis, 20_000), d.record())
}

func TestARootThatTookItsOwnPauseForAStepLoses(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.end(31_000)
	d.tell(closed(tag, 0, 30_000, 1000), closed(tag, 1, 30_000, 1000))
	wantBetter(t, d.record(), endAfterStep(10_000, 30_000, 30_000))
	wantBetter(t, d.record(), endAfterStep(10_000))
}

func TestAStartThatWasDatedJustBeforeAStepKeepsItsTime(t *testing.T) {
	d := newDesk()
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "8", Nodes: "n3", At: 4900}})
	d.now = d.setStepped(5000+hourMillis, hourMillis)
	d.follow()
	if got := d.Records(10_000, "8")[0]; got.Lasted != 5100 || got.Started != 4900 {
		t.Errorf("%+v", got)
	}
}

func TestARunThatSpansARestoreAndAStepBackDoesNotOutliveItself(t *testing.T) {
	r := Record{Key: Key{"7", hourMillis}, Ended: 60_000, Lasted: 60_000, Afterwards: &Record{Key: Key{"7", hourMillis + 30_000}}}
	if r.outlives(&r) {
		t.Error("its part before the restore would be dropped")
	}
}

func TestARootThatMissedAStepBackMovesAllOfARunsTalliesAlike(t *testing.T) {
	d := &desk{Book: NewBook(), state: newCluster(), now: 30_000} // it replays a run from 1 s to 21 s, whose dates are an hour ahead
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.StartJob, Name: "7", Nodes: "n[1-2]", At: hourMillis + 1000}})
	d.follow()
	first, second := closed(d.tag(), 1, 5000, 1000), closed(d.tag(), 2, 8000, 1000)
	d.state.Apply(d.state.Revision+1, state.Command{Request: &state.Request{Kind: state.EndJob, Name: "7", At: hourMillis + 21_000}})
	d.follow()
	first.Age, second.Age = 29_000, 12_000 // the second opened at 18 s, after a guest, and went on for 5 s past the end
	second.Edges.Opening = wire.Recent{}
	d.tell(second, first)
	if got := d.record(); got.Measured != 8000 || got.Sums.Joules != 8000 {
		t.Errorf("%+v", got)
	}
}
