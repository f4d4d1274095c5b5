package joblog

import (
	"testing"

	"wattlease/internal/root/state"
)

// listEight sends a list in which only job 8 runs, since some time. ran is 0 if it was never suspended.
func (d *desk) listEight(at, began, ran int64) {
	notes := state.ListNotes{Began: map[string]int64{"8": began}, Ran: map[string]int64{"8": ran}}
	d.now = at
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "8", Nodes: "n[3-4]", Owner: state.Owner{User: "ana"}}}, Notes: notes})
}

// timeOfEight ends job 8 at 100 s, and returns the time that it is billed on each node.
func (d *desk) timeOfEight() (had int64) {
	d.now = 100_000
	d.ask(state.Request{Kind: state.EndJob, Name: "8"})
	for _, r := range d.Records(d.now, "8") {
		if r.Owner.User == "ana" {
			had += r.Sums.Had / 2
		}
	}
	return had
}

func TestTheTimeBeforeAListFoundAJobIsBilledAtMostOnce(t *testing.T) {
	start := func(d *desk) {
		d.now = 40_000
		d.ask(state.Request{Kind: state.StartJob, Name: "8", Nodes: "n[3-4]", Owner: state.Owner{User: "ana"}})
	}
	endByHand := func(d *desk) {
		start(d)
		d.now = 45_000
		d.ask(state.Request{Kind: state.EndJob, Name: "8"})
	}
	for name, c := range map[string]struct {
		before      func(*desk) // follows a list at 30 s
		began, want int64       // by a list at 90 s
	}{
		"its notice was lost":           {func(*desk) {}, 40_000, 60_000},
		"its notice came":               {start, 40_000, 60_000},
		"it began before the last list": {func(*desk) {}, 20_000, 10_000},
		"it was ended by hand":          {endByHand, 40_000, 15_000},
		"it was requeued":               {endByHand, 50_000, 55_000},
		"its first run is forgotten":    {func(d *desk) { endByHand(d); d.forget(d.Runs[1]); d.Runs = d.Runs[:1] }, 40_000, 10_000},
		"the root skips to the list":    {func(d *desk) { d.follower.Forget() }, 40_000, 10_000},
		"the root has skipped entries":  {func(d *desk) { d.now = 50_000; d.follower.Forget(); d.follow() }, 40_000, 10_000},
	} {
		d := newDesk()
		d.listAt(30_000, "gone", 0)
		c.before(d)
		d.listEight(90_000, c.began, 0)
		d.listEight(92_000, c.began, 0)
		if got := d.timeOfEight(); got != c.want {
			t.Errorf("if %s, it is billed %d ms", name, got)
		}
	}
}

func TestAJobThatAListFoundPaysNoSuspension(t *testing.T) {
	for ran, want := range map[int64]int64{60_000: 20_000, 80_000: 40_000} {
		d := newDesk()
		d.listEight(60_000, 10_000, 0)
		d.listEight(90_000, 10_000, ran)
		if got := d.timeOfEight(); got != want {
			t.Errorf("after it ran %d ms of its first 80 s, it is billed %d ms", ran, got)
		}
	}
}
