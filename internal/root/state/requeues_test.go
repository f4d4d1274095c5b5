package state

import "testing"

func (d *dated) listRequeue(second float64, j Requeue, others ...ListedJob) {
	r := listOf(others...)
	if j.Line.Name, j.Nodes = "7", 4; j.HeldAnew {
		r.Notes.Ended, r.Notes.EndedHeld = map[string]int64{"7": j.At}, []string{"7"}
	}
	r.Notes.Requeued = []Requeue{j}
	d.do(second, r)
}

func TestARequeuedJobHasAGapFromWhenAnotherHadItsNodes(t *testing.T) {
	for node, want := range map[string]string{"n004": "10-55[35-55]", "n005": "10-55"} {
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		d.do(35, Request{Kind: StartJob, Name: "urgent", Nodes: node})
		d.end(55)
		d.listRequeue(60, Requeue{At: atSecond(55)}, ListedJob{Name: "urgent", Nodes: node})
		d.want(want)
	}
}

func TestASuspendedJobThatItsRequeueHasHeldMayHaveRun(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.switched = 15
	d.list(30, "held", 10, 5, 0)
	d.end(50)
	d.listRequeue(60, Requeue{At: atSecond(50), HeldAnew: true})
	d.want("10-15 30-50[30-50]")
}

func TestARunThatOnlyItsRequeueShowsIsAGapUnlessItMayHaveRunElsewhere(t *testing.T) {
	for among, want := range map[string]string{"n[001-064]": "0-20", "n[001-064],other": ""} {
		d := newDated(t)
		for _, second := range []float64{30, 60} {
			d.listRequeue(second, Requeue{Line: ListedJob{Nodes: among}, At: atSecond(20)})
			d.want(want)
		}
	}
}

func TestTheRequeueOfAJobThatEndedLongBeforeAddsNoRun(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(15)
	d.do(140, listOf())
	d.listRequeue(170, Requeue{Line: ListedJob{Nodes: "n[001-064]"}, At: atSecond(165)})
	d.want("10-15")
}

func TestARunThatSpansItsRequeueDoesNotPayForTheQueue(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(50)
	for _, second := range []float64{60, 90} {
		r := listOf()
		r.Notes.Ended, r.Notes.Requeued = map[string]int64{"7": atSecond(50)}, []Requeue{{Line: seven, At: atSecond(16)}}
		d.do(second, r)
		d.account(1, second, []float64{40, 50})
		d.want("10-16 40-50")
	}
}

func TestAJobThatShrinksOutOfTheClusterEndsThere(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "", 0, 0, 0)
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(15)}, {Started: atSecond(15), Ended: atSecond(50)}}
	lines := []ListedJob{{Name: "7", Nodes: seven.Nodes + ",other"}, {Name: "7", Nodes: "other"}}
	d.do(60, Request{Kind: DateRuns, Jobs: lines, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(60)), Runs: runs}}})
	d.want("10-15")
}

func TestAJobThatIsSuspendedElsewhereGetsNoRunOnItsOldNodes(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(14)
	d.list(30, "", 0, 0, 0)
	d.switched = 40
	d.list(60, "", 20, 30, 55)
	d.want("10-14")
}

func TestAResizeCountsThoughItsRowHasTheEndOfALaterRun(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(40, "", 0, 0, 35)
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(15)}, {Started: atSecond(15), Ended: atSecond(50)}}
	lines := []ListedJob{seven, {Name: "7", Nodes: "n001"}}
	d.do(60, Request{Kind: DateRuns, Jobs: lines, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(60)), Runs: runs}}})
	d.wantNodeSeconds(40, 40)
}

func TestARunElsewhereEndsTheJobButTakesNothingFromARunThatBeganWithIt(t *testing.T) {
	for started, want := range map[float64]string{5: "10-30", 10: "10-30", 20: "10-20"} {
		d := newDated(t)
		d.start(10)
		d.end(50)
		runs := []DatedRun{{Started: atSecond(started), Ended: atSecond(30)}}
		d.do(60, Request{Kind: DateRuns, Jobs: []ListedJob{{Name: "7", Nodes: "other"}}, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(60)), Runs: runs}}})
		d.want(want)
	}
}

func TestASuspendedRunThatCanOnlyHaveBeenHereIsAdded(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(14)
	d.list(16, "", 0, 0, 0)
	notes := ListNotes{Began: map[string]int64{"7": atSecond(20)}, Ran: map[string]int64{"7": 30_000}, Ended: map[string]int64{"7": atSecond(55)}}
	notes.Requeued = []Requeue{{Line: seven, At: atSecond(14)}}
	d.do(60, Request{Kind: ReconcileJobs, Notes: notes})
	d.want("10-14 20-50[20-50]")
}

func TestAJobThatShrinksOutAtOncePaysNoLonger(t *testing.T) {
	d := newDated(t)
	d.start(10)
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(11)}, {Started: atSecond(11)}}
	d.list(50, "", 0, 0, 0)
	d.do(60, Request{Kind: DateRuns, Jobs: []ListedJob{seven, {Name: "7", Nodes: "other"}}, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(60)), Runs: runs}}})
	d.want("10-11")
}

func TestANodeThatIsOffHidesNoRequeuedRun(t *testing.T) {
	d := newDated(t)
	d.do(1, Request{Kind: NodesOff, Nodes: "n512"})
	if d.release("n512"); d.off["n512"] == nil {
		t.Fatal("the node is not off")
	}
	d.listRequeue(30, Requeue{Line: ListedJob{Nodes: "n[001-512]"}, At: atSecond(20)})
	d.want("0-20")
}
