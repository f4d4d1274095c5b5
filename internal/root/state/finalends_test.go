package state

import "testing"

func TestAccountingCannotLengthenARunWhoseEndIsKnown(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(15)
	d.list(30, "", 0, 0, 15.5)
	d.account(15, 60, []float64{10, 45}) // it was run again by hand
	d.want("10-15")
	d.start(70)
	d.end(75)
	d.account(45, 90, []float64{10, 75})
	d.want("10-15 70-75")
}

func TestASchedulersNoticeAloneFixesAnEnd(t *testing.T) {
	for actor, want := range map[string]string{"slurm": "10-15", "a person": "10-25"} {
		d := newDated(t)
		d.do(1, Request{Kind: AddToken, Account: &Account{Name: "slurm", Role: schedulerRole, Hash: [32]byte{7}}})
		d.start(10)
		d.do(15, Request{Kind: EndJob, Name: "7", Actor: actor})
		d.account(1, 30, []float64{10, 25})
		d.want(want)
	}
}

func TestAPersonWhoClearsARevivedJobAwayDoesNotDateItsEnd(t *testing.T) {
	for kind, want := range map[Kind]string{EndJob: "10-90", ClearJob: "10-30"} {
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		d.restoreAt(60)
		d.do(90, Request{Kind: kind, Name: "7", Reason: "it is long over"})
		d.want(want)
	}
}

func TestTheFirstListDatesTheStartsOfItsJobs(t *testing.T) {
	d := &dated{asked: newAsked(t)}
	d.list(400, "running", 10, 0, 0)
	d.want("10-")
	d = &dated{asked: newAsked(t)}
	d.list(400, "running", 10, 300, 0)
	d.want("10-310[10-310] 400-")
}

func TestADeniedEndSaysNothingOfARevivedJob(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	d.do(70, Request{Kind: EndJob, Name: "7", Reason: "it is long over"})
	d.Book().RunsOf("7")[0].Revival.Cleared = 0 // as for a run that only a file had
	d.Apply(d.Revision-d.Base+1, Command{Request: &Request{Kind: EndJob, Name: "7", At: atSecond(80), Denied: "a viewer may not"}})
	if cleared := d.Book().RunsOf("7")[0].Revival.Cleared; cleared != 0 {
		t.Errorf("it was over by %d", cleared)
	}
}

func TestARunOfUnderASecondIsToldFromTheNextThoughTheNoticesBetweenAreLost(t *testing.T) {
	d := newDated(t)
	d.do(10.75, Request{Kind: StartJob, Name: "7", Nodes: "n009", Owner: ana})
	d.list(30, "", 0, 0, 25.5)
	d.account(1, 30, []float64{10.5, 10.5}, []float64{20.5, 25.5})
	if d.want("20.5-25.5"); d.Book().RunsOf("7")[d.Book().CountRuns("7")-1].Members != seven.Nodes {
		t.Error("the second run has the first one's nodes")
	}
}

func TestADateReplacesAGuessedEndThatIsSlightlyLater(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "running", 0, 0, 0)
	d.restoreAt(60)
	d.list(70, "", 0, 0, 0)
	d.list(80, "", 0, 0, 29.5)
	d.want("10-29.5")
}
