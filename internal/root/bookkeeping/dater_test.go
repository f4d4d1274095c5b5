package bookkeeping

import (
	"slices"
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

const noon = 1_800_000_000_000

func startOf(id string, at int64, owner billing.Owner) JobChange {
	label := billing.Label{Key: billing.Key{ID: id, Started: at}, Owner: owner}
	return JobChange{Placement: billing.Placement{Label: label, Nodes: ranges.Set{1, 5}, Hostlist: func() string { return "n[1-4]" }}}
}

func endOf(start JobChange) JobChange {
	start.Ended = true
	return start
}

func TestCorrectionsComeAfterTheEntrysJobs(t *testing.T) {
	book, ana := new(billing.Book), billing.Owner{User: "ana"}
	seven := startOf("7", noon, ana)
	Fault(nil).Take(book, &Facts{At: noon, Jobs: []JobChange{seven}})
	d := Dater{Book: book, Cluster: noneRuns{}, At: noon + 30_000}
	add := func(line Line, from, until int64, resumed bool) {
		d.timelineOf(line).addRun(stretch{Interval: between(from, until), resumed: resumed, line: &line})
	}
	d.redateEnd("7", noon, noon+10_000)
	add(Line{Name: "7"}, noon+20_000, noon+30_000, true)
	d.setUndated("7", noon+20_000, noon+25_000, noon+30_000)
	add(Line{Name: "8", Nodes: "elsewhere"}, noon, noon+1000, false)
	Fault(nil).Take(book, &Facts{At: d.At, Jobs: []JobChange{endOf(seven)}, Corrections: d.Corrections})

	want := []KnownRun{
		{Started: noon, Ended: noon + 10_000, Owner: ana},
		{Started: noon + 20_000, Ended: noon + 30_000, UndatedFrom: noon + 25_000, UndatedUntil: noon + 30_000, Owner: ana, Resumed: true},
	}
	if got := RunsOf(book, "7"); !slices.Equal(got, want) || RunsOf(book, "8") != nil {
		t.Errorf("the runs are %+v and %+v, want %+v", got, RunsOf(book, "8"), want)
	}
	Fault(nil).Take(book, &Facts{At: d.At + 3_600_000})
	if RunsOf(book, "7") != nil || d.knownSince() != noon+30_000 {
		t.Errorf("an hour later the book has %+v, and all runs since %d", RunsOf(book, "7"), d.knownSince())
	}
}

func TestABugAtTheDeskCostsOnlyAGap(t *testing.T) {
	book, faults := new(billing.Book), 0
	fault := Fault(func(any, []byte) { faults++ })
	runs, ends, starts := startOf("runs", noon, billing.Owner{}), startOf("ends", noon, billing.Owner{}), startOf("starts", noon+30_000, billing.Owner{})
	fault.Take(book, &Facts{At: noon, Jobs: []JobChange{ends, runs}})
	fault.Take(book, &Facts{At: noon + 30_000, Jobs: []JobChange{endOf(ends), starts}, Corrections: []func(){func() { panic("a bug") }}})
	if saved := book.Saved(); faults != 1 || len(saved) != 1 || saved[0].ID != "ends" || saved[0].Sums.Gap != 4*30_000 {
		t.Errorf("after %d faults the records are %+v", faults, saved)
	}
	for _, j := range []JobChange{runs, starts} {
		if run := book.Find(j.Key); run == nil || run.Ended != 0 || run.Members != "n[1-4]" {
			t.Errorf("%s has the run %+v", j.ID, run)
		}
	}
}
