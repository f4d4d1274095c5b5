package joblog

import (
	"testing"

	"wattlease/internal/root/state"
)

func TestTheTimeSinceAJobWasLastListedAsHeldIsAGap(t *testing.T) {
	line := []state.ListedJob{{Name: "7", Nodes: "n[1-2]", Owner: state.Owner{User: "ana"}}}
	held := state.Request{Kind: state.ReconcileJobs, Jobs: line, Notes: state.ListNotes{Held: 1}}
	for name, c := range map[string]struct {
		ends bool // at 20 s
		next state.Request
		gap  int64
	}{
		"it is resumed, and ends": {true, state.Request{Kind: state.ReconcileJobs}, 30_000},
		"it is resumed":           {false, state.Request{Kind: state.ReconcileJobs, Jobs: line}, 60_000},
		"it is cancelled":         {true, held, 0},
		"it stays held":           {false, held, 0},
	} {
		d := newDesk()
		d.now = 5000
		d.ask(held)
		if c.ends {
			d.end(20_000)
		}
		d.now = 35_000
		d.ask(c.next)
		d.ask(state.Request{Kind: state.ReconcileJobs})
		var gap int64
		for _, r := range d.Records(d.now, "7") {
			if r.Started == 5000 && r.Owner.User == "ana" {
				gap += r.Sums.Gap
			}
		}
		if gap != c.gap || c.gap == 0 && len(d.Runs) != 1 {
			t.Errorf("if %s, the records are %+v", name, d.Records(d.now, "7"))
		}
	}
}

func TestAJobThatWasHeldInABackupHasNoGapBeforeTheRestore(t *testing.T) {
	d, line := newDesk(), []state.ListedJob{{Name: "7", Nodes: "n[1-2]"}}
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: line, Notes: state.ListNotes{Held: 1}})
	restored := state.New()
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 900, Backup: d.state.Snapshot()}})
	d = &desk{Book: NewBook(), state: restored, now: 905_000}
	d.follow()
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: line})
	for _, r := range d.Records(d.now, "7") {
		if r.Started < 900_000 {
			t.Errorf("%+v", r)
		}
	}
}
