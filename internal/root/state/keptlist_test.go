package state

import (
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

// readFiles does what a leader does after a restore, once it has all that the roots' files have kept.
func (d *dated) readFiles(kept ...billing.Inheritance) {
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: kept, Unrecorded: 1, FilesRead: true}})
}

func TestTheFirstListAfterARestoreDoubtsOnlyTheTimeSinceTheBackupsLast(t *testing.T) {
	for _, requeued := range []bool{false, true} {
		d := newDated(t)
		d.start(10)
		d.list(40, "running", 0, 0, 0)
		d.restoreAt(60)
		if d.readFiles(); requeued {
			d.requeued = true
			d.list(70, "", 0, 0, 50)
			d.want("10-50[40-50]")
			continue
		}
		d.switched = 55
		d.list(70, "running", 10, 55, 0)
		d.want("10-50[40-50] 55-")
	}
}

func TestAListGivesARestoredRunNoneOfTheTimeOfItsRerun(t *testing.T) {
	kept := func(from, until float64, number uint64) billing.Inheritance {
		r := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(from)}}, Nodes: 1, Lasted: atSecond(until) - atSecond(from), Number: number}
		if r.Measured, r.Sums.Had = r.Lasted, r.Lasted; number != 0 {
			r.Ended = atSecond(until)
		}
		return billing.Inheritance{Record: r, Epoch: 1, On: ranges.Of(9)}
	}
	d := newDated(t)
	d.start(10)
	d.list(12, "running", 0, 0, 0)
	d.restoreAt(60)
	d.readFiles(kept(20, 30, 1<<32+1), kept(40, 55, 0))
	notes := ListNotes{Ended: map[string]int64{"7": atSecond(15)}, Began: map[string]int64{"7": atSecond(20)}, Ran: map[string]int64{"7": 40_000}, Switched: map[string]int64{"7": atSecond(40)}}
	d.do(70, Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "7", Nodes: "n009", Owner: ana}}, Notes: notes})
	d.want("10-15 20-30 40-70 70-")
}

func TestDatesBeforeTheFirstListLeaveAShrunkJobRunning(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	d.readFiles()
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(30)}, {Started: atSecond(30)}}
	jobs := []ListedJob{seven, {Name: "7", Nodes: "n001", Owner: ana}}
	d.do(70, Request{Kind: DateRuns, Jobs: jobs, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(5), atSecond(70)), Runs: runs}}})
	d.want("10-")
	d.wantStays("10 [1 5], 30 [1 2]")
}

// keptRun is one of job 7 on its usual nodes, as a file has it. With no number it is a copy.
func keptRun(from, until float64, number uint64) billing.Inheritance {
	r := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(from)}, Owner: ana}, Nodes: 4, Lasted: atSecond(until) - atSecond(from)}
	if r.Measured, r.Sums.Had = 4*r.Lasted, 4*r.Lasted; number != 0 {
		r.Ended, r.Number = atSecond(until), 1<<32+number
	}
	return billing.Inheritance{Record: r, Epoch: 1, On: ranges.Of(1, 2, 3, 4)}
}

func TestATotalAfterARestoreLeavesTheKeptRunsAlone(t *testing.T) {
	for _, c := range []struct {
		as                   string
		ran, switched, ended float64
		copied               bool
		want                 string
	}{
		{"running", 46, 40, 0, true, "10-16 20-30 40-"},
		{"running", 46, 40, 0, false, "10-16 20-30 40-"},
		{"running", 31, 65, 0, false, "10-16 20-30 55-[55-65]"},
		{"held", 36, 60, 0, true, "10-16 20-30 40-60"},
		{"held", 26, 60, 0, false, "10-16 20-30 30-40[30-40]"},
		{"", 36, 40, 60, true, "10-16 20-30 40-60"},
		{"", 36, 40, 60, false, "10-16 20-30 40-60"},
	} {
		d := newDated(t)
		d.start(10)
		d.list(12, "running", 0, 0, 0)
		d.restoreAt(60)
		kept := []billing.Inheritance{keptRun(10, 16, 1), keptRun(20, 30, 2)}
		if c.copied {
			kept = append(kept, keptRun(40, 55, 0))
		}
		d.readFiles(kept...)
		d.switched = c.switched
		d.list(70, c.as, 10, c.ran, c.ended)
		d.want(c.want)
	}
}

func TestARequeueAfterARestoreLengthensNoKeptRerun(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(12, "running", 0, 0, 0)
	d.restoreAt(60)
	d.readFiles(keptRun(10, 16, 1), keptRun(20, 30, 2))
	d.list(70, "", 0, 0, 16)
	d.want("10-16 20-30")
}

func TestATotalThatComesBeforeTheFilesIsMadeUpForByTheNext(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.switched = 20
	d.list(22, "held", 10, 10, 0)
	d.restoreAt(60)
	d.switched = 40
	d.list(61, "running", 10, 31, 0)
	d.readFiles()
	d.switched = 40
	d.list(70, "running", 10, 40, 0)
	d.want("10-20 40-")
}

func TestARunThatAListAddsHasItsJobsShare(t *testing.T) {
	d := newDated(t)
	d.start(10)
	held := Request{Kind: ReconcileJobs, Jobs: []ListedJob{seven}}
	held.Notes = ListNotes{Held: 1, Ran: map[string]int64{"7": 10_000}, Switched: map[string]int64{"7": atSecond(20)}}
	held.AddShares("7", []Share{{CPUs: 2000}})
	d.do(22, held)
	d.switched = 30
	d.list(50, "", 10, 20, 40)
	if d.want("10-20 30-40"); len(d.Book().RunsOf("7")[1].Stakes()) == 0 {
		t.Error("the resumed run has no share")
	}
}

func TestACopysEndStaysAGuessIfAListCannotAddTheTimeAfterIt(t *testing.T) {
	d := newDated(t)
	d.restoreAt(60)
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{keptRun(20, 30, 0)}, Unrecorded: atSecond(50)}})
	d.list(70, "running", 20, 0, 0)
	if d.want("20-30 50-"); !d.RunsOf("7")[0].EndGuessed {
		t.Error("the time between the two runs is no gap")
	}
}

func TestDatesBeforeTheFirstListBookARerunOnItsOwnNodes(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	young := keptRun(40, 40, 0)
	young.On, young.Nodes = ranges.Of(9), 1
	d.readFiles(keptRun(10, 16, 1), young)
	jobs := []ListedJob{seven, {Name: "7", Nodes: "n009", Owner: ana}}
	runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(16)}, {Started: atSecond(40.3)}}
	d.do(61, Request{Kind: DateRuns, Jobs: jobs, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(5), atSecond(61)), Runs: runs}}})
	d.do(70, Request{Kind: ReconcileJobs, Jobs: jobs[1:]})
	d.want("10-16 40-61 61-70[61-70] 70-")
	d.wantStays("10 [1 5], 40 [], 40 [9 10], 61 [9 10], 70 [9 10]")
}

func TestARunKeepsItsPlaceInSearchesWhenItCorrectsAnEmptyKeptRecord(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.restoreAt(60)
	empty := keptRun(10, 10, 1)
	d.readFiles(empty)
	d.list(70, "running", 0, 0, 0)
	d.account(5, 71, []float64{10, 0})
	d.end(80)
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Save: []uint64{d.Book().RunsOf("7")[0].Serial}}})
	place := d.Book().RunsOf("7")[0].Saved.Listing()
	d.readFiles(empty)
	if saved := d.Book().RunsOf("7")[0].Saved; saved.Corrects != empty.Number || saved.Listing() != place {
		t.Errorf("the record corrects %d and is listed at %v, want %d and %v", saved.Corrects, saved.Listing(), empty.Number, place)
	}
}
