package state

import (
	"bytes"
	"testing"
	"testing/synctest"

	"wattlease/internal/root/bookkeeping"
)

func TestABugInTheBookCostsAGapAndNoChange(t *testing.T) {
	const noon = 1_800_000_000_000
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	var causes []any
	ask := func(r Request, second int64) Result {
		r.At = noon + 1000*second
		return s.ApplyOutliving(func(cause any, _ []byte) { causes = append(causes, cause) }, s.Revision+1, Command{Request: &r})
	}
	ask(Request{Kind: StartJob, Name: "runs", Nodes: "n[1-4]"}, 0)
	ask(Request{Kind: StartJob, Name: "ends", Nodes: "n[5-8]"}, 0)

	s.facts.Corrections = append(s.facts.Corrections, func() { panic("a bug") })
	if result := ask(Request{Kind: EndJob, Name: "ends"}, 30); result.Refusal != nil || s.JobCount() != 1 || len(causes) != 1 {
		t.Fatalf("the end gave %+v, and left %d jobs; the faults were %v", result, s.JobCount(), causes)
	}
	if saved := s.Book().Saved(); len(saved) != 1 || saved[0].ID != "ends" || saved[0].Sums.Gap != 4*30_000 {
		t.Errorf("the records are %+v", saved)
	}
	if runs := s.Book().RunsOf("runs"); len(runs) != 1 || runs[0].Started != noon || runs[0].UnknownBefore != noon+30_000 {
		t.Errorf("the running job has %+v", runs)
	}
	if restored := must(Restore(s.Snapshot())); !bytes.Equal(restored.Snapshot(), s.Snapshot()) {
		t.Error("the snapshot does not give the same state")
	}
	if ask(Request{Kind: EndJob, Name: "runs"}, 60); len(causes) != 1 || s.RunsOf("runs")[0].Ended != noon+60_000 {
		t.Errorf("the next end gave %+v; the faults were %v", s.RunsOf("runs"), causes)
	}
}

func TestAnEntryWithDatesDoesNotWaitForItsCorrections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, slow := newDated(t), make(chan struct{})
		d.quick = true
		d.KeepBookAt(bookkeeping.NewDesk())
		d.facts.Corrections = []func(){func() { <-slow }}
		runs := []DatedRun{{Started: atSecond(10), Ended: atSecond(40), Suspended: []Interval{between(atSecond(20), atSecond(25))}}}
		d.do(50, Request{Kind: DateRuns, Jobs: []ListedJob{seven}, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(5), atSecond(50)), Runs: runs}}})
		d.do(51, Request{Kind: SetCap, Watts: d.Cap - 1})
		close(slow)
		d.want("10-20 25-40")
	})
}
