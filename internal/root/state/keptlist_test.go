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
