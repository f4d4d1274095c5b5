package state

import "testing"

// listElsewhere has the job, which began at second 10, run on a node of another hall.
func (d *dated) listElsewhere(second, ran, resumed float64) {
	r := Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "7", Nodes: "other"}}, Notes: ListNotes{Elsewhere: true}}
	if ran != 0 {
		r.Notes.Began, r.Notes.Switched = map[string]int64{"7": atSecond(10)}, map[string]int64{"7": atSecond(resumed)}
		r.Notes.Ran = map[string]int64{"7": int64(1000 * ran)}
	}
	d.do(second, r)
}

func TestAJobThatHasLeftGetsNoTimeFromALaterSuspension(t *testing.T) {
	for _, listed := range []bool{false, true} {
		d := newDated(t)
		d.start(10)
		d.list(20, "running", 0, 0, 0)
		if d.listElsewhere(30, 0, 0); listed {
			d.listElsewhere(60, 45, 40)
		}
		d.want("10-30[20-30]")
		for _, second := range []float64{90, 120, 150} {
			if second == 150 {
				d.restoreAt(130)
			}
			d.switched = 40
			d.list(second, "", 10, 65, 80)
			d.want("10-30[20-30]")
		}
	}
}

func TestAJobThatIsResumedAndThenLeavesPaysUntilItLeft(t *testing.T) {
	d := newDated(t)
	d.start(10)
	lines := []ListedJob{{Name: "7", Nodes: seven.Nodes + ",other"}, {Name: "7", Nodes: "other"}}
	held := ListNotes{Held: 1, Began: map[string]int64{"7": atSecond(10)}, Ran: map[string]int64{"7": 5000}, Switched: map[string]int64{"7": atSecond(15)}}
	d.do(30, Request{Kind: ReconcileJobs, Jobs: lines[:1], Notes: held})
	d.listElsewhere(60, 30, 35)
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(40), Suspended: []Interval{between(atSecond(15), atSecond(35))}}, {Started: atSecond(40)}}
	d.do(60, Request{Kind: DateRuns, Jobs: lines, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(60)), Runs: runs}}})
	d.list(90, "", 10, 50, 80)
	d.want("10-15 35-40")
}

func TestTheListThatSeesAJobLeaveStillDatesItsSuspension(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.listElsewhere(60, 30, 35)
	d.want("10-15[10-15] 35-60")
}

func TestAJobThatHasLeftIsDatedAgainOnceItIsRequeuedHere(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.listElsewhere(30, 0, 0)
	d.start(35)
	d.end(55)
	d.list(60, "", 35, 10, 55)
	d.want("10-30[10-30] 35-45[35-45]")
}

func TestAJobWithARunThatDatesAddedPaysUntilItLeft(t *testing.T) {
	d := newDated(t)
	lines := []ListedJob{{Name: "7", Nodes: seven.Nodes + ",other"}, {Name: "7", Nodes: "other"}}
	date := func(from, until float64, runs ...DatedRun) {
		d.do(until, Request{Kind: DateRuns, Jobs: lines[:len(runs)], Notes: ListNotes{Dates: &Dates{Period: between(atSecond(from), atSecond(until)), Runs: runs}}})
	}
	d.start(25)
	date(1, 30, DatedRun{Started: atSecond(10), Suspended: []Interval{between(atSecond(15), atSecond(25))}})
	d.do(60, Request{Kind: ReconcileJobs, Jobs: lines[1:], Notes: ListNotes{Elsewhere: true, Ran: map[string]int64{"7": 40_000}}})
	date(30, 60, DatedRun{Started: atSecond(10), Ended: atSecond(40)}, DatedRun{Started: atSecond(40)})
	if runs := d.RunsOf("7"); runs[len(runs)-1].Ended != atSecond(40) {
		t.Errorf("it left at %d, and has the runs %+v", atSecond(40), runs)
	}
}
