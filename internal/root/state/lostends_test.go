package state

import (
	"fmt"
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/seating"
)

func (d *dated) wantNodeSeconds(had, gap int64) {
	d.t.Helper()
	var sum billing.Sums
	for _, r := range d.Book().Unsaved("7", d.Book().Now) {
		sum.Add(r.Sums, 1)
	}
	if sum.Had != 1000*had || sum.Gap != 1000*gap {
		d.t.Errorf("the job has %+v, want %d node-seconds and a gap of %d", sum, had, gap)
	}
}

func TestAJobThatItsNodesKeptThroughAnOutageIsStillClearedAway(t *testing.T) {
	for _, c := range []struct {
		kind      Kind
		confirmed bool
		want      string
	}{{ClearJob, false, "10-30"}, {ClearJob, true, "10-90"}, {EndJob, false, "10-90"}} {
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		d.restoreAt(60)
		if d.Book().RunsOf("7")[0].Revival.Fate = billing.RanOn; c.confirmed {
			d.start(80)
		}
		d.do(90, Request{Kind: c.kind, Name: "7", Reason: "it is done"})
		d.want(c.want)
	}
}

func TestAJobThatOnlyAFileHadGoesOnFromTheRestore(t *testing.T) {
	d := newDated(t)
	d.restoreAt(60)
	copied := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(10)}}, Nodes: 4, Lasted: 20_000, Sums: billing.Sums{Had: 80_000}}
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{{Record: copied, Epoch: 1, On: ranges.Of(1, 2, 3, 4)}}}})
	d.list(90, "running", 10, 0, 0)
	d.want("10-30 60-")
}

func TestAJobThatIsCrowdedOffItsNodesIsBilledUntilItsEnd(t *testing.T) {
	for _, nodes := range []string{"n[001-004]", "n[001-002]"} {
		for _, noticed := range []bool{true, false} {
			d := newDated(t)
			d.start(10)
			lines := []ListedJob{seven}
			for i := range seating.MaxJobsPerNode {
				if lines = append(lines, ListedJob{Name: fmt.Sprint("small", i), Nodes: nodes}); noticed {
					d.do(20, Request{Kind: StartJob, Name: lines[i+1].Name, Nodes: nodes})
				}
			}
			d.do(30, listOf(lines...))
			d.do(60, listOf(lines...))
			if noticed {
				d.end(70)
			} else {
				d.list(90, "", 0, 0, 70)
			}
			d.end(100)
			d.want("10-70")
			d.wantNodeSeconds(4*60, 4*60)
		}
	}
}

func TestACrowdedJobDoesNotPayForTheNodesThatItGivesUp(t *testing.T) {
	d := newDated(t)
	d.start(10)
	lines := []ListedJob{{Name: "7", Nodes: "n[001-003]"}}
	for i := range seating.MaxJobsPerNode {
		lines = append(lines, ListedJob{Name: fmt.Sprint("small", i), Nodes: "n[001-002]"})
	}
	d.do(30, listOf(lines...))
	d.end(70)
	d.wantNodeSeconds(200, 200)
}

func TestARunThatWentOnUnderANewTagIsAskedForByThatAfterTheNextRestore(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	copied := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(30)}}, Nodes: 4, Lasted: 20_000, Sums: billing.Sums{Had: 80_000}}
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{{Record: copied, Epoch: 1, Tag: 5, On: ranges.Of(1, 2, 3, 4)}}}})
	d.list(70, "running", 0, 0, 0)
	d.account(0, 70, []float64{10, 0, 20, 30})
	d.want("10-20 30-")
	d.list(80, "running", 0, 0, 0)
	if d.restoreAt(100); uint64(d.Book().RunsOf("7")[1].Tag) != d.Job("7").Key() {
		t.Errorf("grants have the tag %d, and the run %d", d.Job("7").Key(), d.Book().RunsOf("7")[1].Tag)
	}
}

func TestAListAfterARestoreDoubtsOnlyTheTimeSinceOneThatAFileKnows(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	run := d.Book().RunsOf("7")[0]
	run.Listed.Period, run.Revival.Vouched, d.Book().KnownSince = billing.Period{From: run.From, Until: run.From + 20_000}, run.From+20_000, run.From
	d.list(90, "", 0, 0, 0)
	d.want("10-30[30-90]")
}

func TestARunThatFollowsALostRequeueIsOnItsOwnNodesThoughItIsSuspended(t *testing.T) {
	d := newDated(t)
	d.list(5, "", 0, 0, 0)
	d.do(10, Request{Kind: StartJob, Name: "7", Nodes: "n009"})
	d.switched = 50
	d.list(60, "held", 30, 20, 20)
	d.want("10-20 30-50")
	d.wantNodeSeconds(10+4*20, 10+4*20)
}

func TestASuspensionAtAGuessedEndDatesIt(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "running", 0, 0, 0)
	d.restoreAt(60)
	d.list(90, "held", 0, 0, 0)
	d.account(1, 91, []float64{10, 0, 30.5, 91})
	if run := d.Book().RunsOf("7")[0]; run.EndGuessed || run.Length() != 20_500 {
		t.Errorf("its end is still the guess: %+v", run)
	}
}

func TestAReasonChoosesTheBillInFormat5Alone(t *testing.T) {
	for reason, inFormat5 := range map[string]billing.Evidence{"": billing.Noticed, Scripted: billing.Noticed, Typed: billing.ByHand, "over": billing.Cleared} {
		for format, want := range map[Format]billing.Evidence{Format4: billing.Noticed, Format5: inFormat5, Format6: billing.Noticed} {
			if got := (&State{format: format}).evidenceOf(&Request{Kind: EndJob, Reason: reason}); got != want {
				t.Errorf("in format %d the reason %q is evidence %d, want %d", format, reason, got, want)
			}
		}
	}
}

func TestAPieceOfARunThatOnlyAFileHadKeepsThatRunsNodes(t *testing.T) {
	d := newDated(t)
	d.restoreAt(60)
	for key, on := range map[billing.Key]ranges.Set{{ID: "7", Started: atSecond(10)}: ranges.Of(1, 2, 3, 4), {ID: "7", Started: atSecond(40)}: ranges.Of(5, 6)} {
		copied := billing.Record{Label: billing.Label{Key: key}, Nodes: on.Size(), Lasted: 15_000, Sums: billing.Sums{Had: 15_000 * int64(on.Size())}}
		d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{{Record: copied, Epoch: 1, On: on}}}})
	}
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(25), Suspended: []Interval{between(atSecond(15), atSecond(18))}}, {Started: atSecond(40), Ended: atSecond(55)}}
	lines := []ListedJob{seven, {Name: "7", Nodes: "n[005-006]"}}
	d.do(70, Request{Kind: DateRuns, Jobs: lines, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(0), atSecond(70)), Runs: runs}}})
	d.want("10-15 18-25 40-55")
	if nodes := d.Book().RunsOf("7")[1].MostNodes; nodes != 4 {
		t.Errorf("after its suspension the first run has %d nodes", nodes)
	}
}
