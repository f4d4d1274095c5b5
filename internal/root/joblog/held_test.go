package joblog

import (
	"slices"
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

// listAt sends a list in which job 7, if it is there, has run for so long in all.
func (d *desk) listAt(at int64, status string, ran int64) {
	list := state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-2]"}}}
	switch status {
	case "held":
		list.Notes.Held = 1
	case "preempted":
		list.Jobs, list.Notes.Suspended = append([]state.ListedJob{{Name: "urgent", Nodes: "n[1-2]"}}, list.Jobs...), 1
	case "gone":
		list.Jobs = nil
	}
	if ran != 0 {
		list.Notes.Ran = map[string]int64{"7": ran}
	}
	d.now = at
	d.ask(list)
}

func TestASuspendedJobIsBilledTheTimeThatItsSchedulerCounts(t *testing.T) {
	for name, c := range map[string]struct {
		next func(d *desk) // follows a list at 30 s, when it had run for 4 s
		ran  int64
	}{
		"stays suspended":  {func(d *desk) { d.listAt(60_000, "held", 4000) }, 4000},
		"is resumed":       {func(d *desk) { d.listAt(60_000, "running", 9000); d.end(70_000) }, 19_000},
		"runs to its end":  {func(d *desk) { d.end(55_000); d.listAt(60_000, "gone", 6000) }, 6000},
		"is requeued":      {func(d *desk) { d.end(55_000); d.listAt(60_000, "gone", 0) }, 4000},
		"runs for a while": {func(d *desk) { d.listAt(60_000, "held", 11_000) }, 11_000},
		"has a turn before the other job ends": {func(d *desk) {
			d.now = 50_000
			d.ask(state.Request{Kind: state.EndJob, Name: "urgent"})
			d.listAt(60_000, "running", 24_000)
			d.listAt(90_000, "running", 54_000)
			d.end(95_000)
		}, 59_000},
		"takes turns": {func(d *desk) {
			d.listAt(60_000, "running", 9000)
			d.listAt(90_000, "running", 24_000)
			d.listAt(120_000, "running", 54_000)
			d.listAt(150_000, "held", 60_000)
		}, 60_000},
	} {
		for _, status := range []string{"held", "preempted"} {
			d := newDesk()
			d.listAt(30_000, status, 4000)
			c.next(d)
			var had int64
			for _, r := range d.Records(d.now, "7") {
				had += r.Sums.Had
			}
			if had != 2*c.ran {
				t.Errorf("a %s job that %s has %d ms of each node, and ran for %d", status, name, had/2, c.ran)
			}
		}
	}
}

func TestAListCorrectsARunThatWasSuspendedAndEndedSinceTheLast(t *testing.T) {
	for name, c := range map[string]struct {
		notes state.ListNotes
		want  Sums
	}{
		"resumed":         {state.ListNotes{Ran: map[string]int64{"7": 35_000}}, Sums{Jobs: 1, Joules: 60_000, Had: 70_000, Gap: 10_000}},
		"cancelled":       {state.ListNotes{Ended: map[string]int64{"7": 36_000}}, Sums{Jobs: 1, Joules: 70_000, Had: 70_000}},
		"never suspended": {state.ListNotes{Ended: map[string]int64{"7": 50_000}}, Sums{Jobs: 1, Joules: 100_000, Had: 100_000}},
	} {
		d := newDesk()
		tag := d.tag()
		d.listAt(31_000, "running", 0)
		d.end(51_000)
		d.tell(closed(tag, 1, 50_000, 1000), closed(tag, 2, 50_000, 1000))
		first := d.Ended(d.now)
		d.now = 61_000
		d.ask(state.Request{Kind: state.ReconcileJobs, Notes: c.notes})
		records := slices.Concat(first, d.Ended(d.now), first) // a root that missed the list still has the first
		if got := bestOfEach(records)[0].Sums; got != c.want {
			t.Errorf("a job that was %s has %+v", name, got)
		}
	}
}

func TestALateListCorrectsARunAfterARestartAndLosesNoEnergy(t *testing.T) {
	recordOf := func(heard, listed bool) Record {
		d := newDesk()
		tag := d.tag()
		d.listAt(31_000, "running", 0)
		if d.end(51_000); heard {
			d.tell(closed(tag, 1, 50_000, 1000), closed(tag, 2, 50_000, 1000))
		}
		d.now = 111_000
		records := d.Ended(d.now)
		_, a := newKeeper(t)
		must(a.save(nil, d.pieces()))
		if d.Book = must(a.book()); listed {
			d.ask(state.Request{Kind: state.ReconcileJobs, Notes: state.ListNotes{Ended: map[string]int64{"7": 36_000}}})
		}
		return bestOfEach(append(records, d.Records(d.now, "7")...))[0]
	}
	if got := recordOf(true, true).Sums; got.Had != 70_000 || got.Joules != 70_000 {
		t.Errorf("%+v", got)
	}
	wantBetter(t, recordOf(true, false), recordOf(false, true))
}

func TestAJobThatWasWronglyTakenToHaveResumedIsBilledNothing(t *testing.T) {
	d := newDesk()
	d.listAt(30_000, "preempted", 4000)
	d.now = 40_000
	d.ask(state.Request{Kind: state.EndJob, Name: "urgent"})
	tag := d.tag()
	d.listAt(60_000, "held", 4000)
	d.tell(closed(tag, 1, 20_000, 1000))
	if got := d.Records(d.now, "7")[1].Sums; got.Had != 0 || got.Joules != 0 {
		t.Errorf("%+v", got)
	}
}

func TestEnergyIsNotBilledForAPeriodWithAnUndatedSuspension(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.listAt(31_000, "running", 0)
	d.listAt(61_000, "running", 40_000)
	d.tell(closed(tag, 1, 60_000, 1000), closed(tag, 2, 60_000, 1000))
	if got := d.record().Sums; got != (Sums{Jobs: 1, Joules: 60_000, Had: 80_000, Gap: 20_000}) {
		t.Errorf("%+v", got)
	}
}

func TestAJobWhoseSuspensionWasTooShortForItsSchedulersTimesLosesNoTime(t *testing.T) {
	d := newDesk()
	d.listAt(31_000, "held", 30_000)
	d.listAt(61_000, "running", 0)
	d.now = 91_000
	notes := state.ListNotes{Held: 1, Ran: map[string]int64{"7": 70_000}, Began: map[string]int64{"7": 1000}}
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-2]"}}, Notes: notes})
	var had int64
	for _, r := range d.Records(d.now, "7") {
		had += r.Sums.Had
	}
	if had != 2*70_000 {
		t.Errorf("it ran for 70 s, and has %+v", d.Records(d.now, "7"))
	}
}

func TestFrequentListsBillNothingToAJobThatIsOnlyPresumedToRun(t *testing.T) {
	d := newDesk()
	d.listAt(11_000, "preempted", 10_000)
	for at := int64(13_000); at <= 53_000; at += 2000 {
		d.listAt(at, "running", 10_000)
	}
	var had int64
	for _, r := range d.Records(d.now, "7") {
		had += r.Sums.Had
	}
	if had != 2*10_000 {
		t.Errorf("it ran for 10 s, and has %d ms of each node", had/2)
	}
}

// suspendedAt61 has job 7 run at 31 s, and be suspended at 61 s with these notes. Its nodes have counted for it throughout.
func suspendedAt61(notes state.ListNotes) Sums {
	d := newDesk()
	tag := d.tag()
	d.listAt(31_000, "running", 0)
	d.now, notes.Suspended = 61_000, 1
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "8", Nodes: "n[1-2]"}, {Name: "7", Nodes: "n[1-2]"}}, Notes: notes})
	d.tell(closed(tag, 1, 60_000, 1000), closed(tag, 2, 60_000, 1000))
	return d.record().Sums
}

func TestTurnsInAGangAreNotMeasuredAsOneStretch(t *testing.T) {
	for turn, want := range map[int64]Sums{
		0:      {Jobs: 1, Joules: 90_000, Had: 90_000},
		30_000: {Jobs: 1, Joules: 90_000, Had: 90_000},
		10_000: {Jobs: 1, Joules: 60_000, Had: 90_000, Gap: 30_000}, // the other job had a turn within its 15 s
	} {
		if got := suspendedAt61(state.ListNotes{Ran: map[string]int64{"7": 45_000}, Turn: turn}); got != want {
			t.Errorf("with turns of %d ms it has %+v", turn, got)
		}
	}
}

func TestAJobThatWaitedForABootRunsUntilItsSuspension(t *testing.T) {
	for began, want := range map[int64]int64{300: 32_000, 21_000: 52_000} {
		notes := state.ListNotes{Ran: map[string]int64{"7": 32_000}, Began: map[string]int64{"7": began}}
		if got := suspendedAt61(notes); got != (Sums{Jobs: 1, Joules: 2 * want, Had: 2 * want}) {
			t.Errorf("counted from %d ms, it has %+v", began, got)
		}
	}
}

// A recovery's epoch must outrank the one before, and so lies in the future if that was misdated.
func restoredWithAFutureEpoch(backup *state.State, now int64) *desk {
	misdated, restored := state.New(), state.New()
	misdated.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 9_000_000, Backup: backup.Snapshot()}})
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: uint64(now / 1000), Backup: misdated.Snapshot()}})
	d := &desk{Book: NewBook(), state: restored, now: now}
	d.follow()
	return d
}

func TestAnEpochInTheFutureDatesNoRun(t *testing.T) {
	d := restoredWithAFutureEpoch(newCluster(), 10_000)
	d.listAt(30_000, "held", 0)
	d.listAt(60_000, "running", 0)
	if got := d.Records(d.now, "7"); len(got) != 2 {
		t.Errorf("a job that was resumed has %+v", got)
	}

	d = restoredWithAFutureEpoch(newDesk().state, 50_000)
	d.end(70_000)
	if got := d.record().Afterwards; got == nil || got.Started != 50_000 {
		t.Errorf("the part of a run after the restore is %+v", got)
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
