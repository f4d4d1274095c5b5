package state

import (
	"reflect"
	"testing"

	"wattlease/internal/root/billing"
)

func TestSharesReachTheBookAndOutlastLinesThatGiveNone(t *testing.T) {
	d := newDated(t)
	start := Request{Kind: StartJob, Name: "7", Nodes: "n[001-002]", Owner: ana, Resize: true}
	start.AddShares("7", []Share{{Nodes: "n002", GPUs: 2000}, {CPUs: 500}})
	d.do(1, start)
	start.Nodes, start.Shares = seven.Nodes, nil
	d.do(2, start)
	d.list(3, "running", 0, 0, 0)
	runs, want := d.Book().RunsOf("7"), []billing.Stake{{CPUs: 500}, {Nodes: d.NumbersOf("n002"), GPUs: 2000}}
	if len(runs) != 1 || runs[0].MostNodes != 4 || !reflect.DeepEqual(runs[0].Stakes(), want) {
		t.Fatalf("the runs are %s, and the first is %+v", d.describe(), runs[0])
	}
}

func TestDatesGiveSharesToAJobThatNoListHad(t *testing.T) {
	d := newDated(t)
	d.start(1)
	d.end(5)
	dates := &Dates{Period: between(atSecond(0), atSecond(9)), Runs: []DatedRun{{Started: atSecond(1.5), Ended: atSecond(4.5)}}, Shares: map[int][]Share{0: {{CPUs: 1}}}}
	d.do(9, Request{Kind: DateRuns, Jobs: []ListedJob{seven}, Notes: ListNotes{Dates: dates}})
	if got := d.Book().RunsOf("7")[0].Stakes(); len(got) != 1 || got[0].CPUs != 1 {
		t.Fatalf("its stakes are %v", got)
	}
}
