package state

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestAMaximumWaitsForTheSensors(t *testing.T) {
	for _, r := range []Request{
		{Kind: SetHardware, Nodes: "n001", Max: 2000},
		{Kind: SetJobRange, Name: "j", NewRange: RangeChange{Max: new(power.Watts(2000))}},
	} {
		a := newAsked(t)
		a.ask(Request{Kind: StartJob, Name: "j", Nodes: "n001"}, "")
		change := a.ask(r, "")
		done := wire.Step{Node: "n001", Floor: a.Node("n001").FloorVersion}
		a.tell(Update{Unproven: change, Progress: []Progress{{Fence: a.Enclave("e001").Fence, Step: done}}})
		a.wantOutcome(change, underWay)
		a.tell(Update{})
		a.wantOutcome(change, enforced)
	}
}

func TestAMaximumDoesNotWaitForLaterFloors(t *testing.T) {
	a := newAsked(t)
	maximum := a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Max: 2000}, "")
	a.confirm("n002")
	a.ask(raiseOf("n002", 100), "")
	a.confirm("n001")
	a.wantOutcome(maximum, enforced)
}

func TestASharedNodeKeepsToTheRangesOfAllItsJobs(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "a", Nodes: "n001"}, "")
	a.ask(Request{Kind: StartJob, Name: "b", Nodes: "n001"}, "")
	a.ask(Request{Kind: SetJobRange, Name: "a", NewRange: RangeChange{new(power.Watts(140)), new(power.Watts(150))}}, "")
	if got := a.Node("n001").JobRange(); got != (power.JobRange{Min: 140, Max: 150}) {
		t.Errorf("the range is %+v", got)
	}
	a.ask(Request{Kind: SetJobRange, Name: "b", NewRange: RangeChange{Min: new(power.Watts(200))}}, Conflict)
}

func TestALoweringIsWatchedIfANodeBeginsToWatchMeanwhile(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 20_000, Held: 20_000}}})
	lowering := a.ask(Request{Kind: SetCap, Watts: a.LowestCap()}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "watch"}, "")
	a.reclaimAll()
	a.wantOutcome(lowering, Outcome{Enforced: true, Watched: true})
}

func TestAStartIsRefusedIfAPinnedRangeWouldOverrideItsOwn(t *testing.T) {
	a := newAsked(t)
	start := Request{Kind: StartJob, Name: "j", Nodes: "n001", Reason: "by hand"}
	a.ask(start, "")
	a.ask(Request{Kind: SetJobRange, Name: "j", NewRange: RangeChange{Min: new(power.Watts(130))}}, "")
	for asked, want := range map[power.JobRange]Code{{Min: 130}: "", {Min: 140}: Conflict, {Max: 150}: Conflict} {
		start.Ranges = map[string]power.JobRange{"j": asked}
		a.ask(start, want)
	}
}

func TestOnlyANoticesMaximumOverrulesAMinimum(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "a", Nodes: "n001", Ranges: map[string]power.JobRange{"a": {Min: 150}}}, "")
	start := Request{Kind: StartJob, Name: "b", Nodes: "n001", Reason: "by hand", Ranges: map[string]power.JobRange{"b": {Max: 130}}}
	if a.ask(start, Conflict); a.OverruledMinimum() != nil {
		t.Errorf("after a refusal: %v", a.OverruledMinimum())
	}
	start.Reason = ""
	a.ask(start, "")
	a.ask(Request{Kind: SetJobRange, Name: "b", NewRange: RangeChange{Max: new(power.Watts(140))}}, "")
	if got := a.OverruledMinimum(); got == nil || *got != (RangeClash{"n001", "a", "b", 150, 140}) {
		t.Errorf("after a notice: %v", got)
	}
}

func TestThePartsOfAJobChangeTheirRangesTogether(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "11_1", Nodes: "n001"}, "")
	a.ask(Request{Kind: StartJob, Name: "11_2", Nodes: "n001"}, "")
	for _, least := range []power.Watts{140, 160, 120} {
		a.ask(Request{Kind: SetJobRange, Name: "11", NewRange: RangeChange{new(least), new(least + 10)}}, "")
	}
}

func TestWithNoListsARangeGivesWayToNoJob(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "low", Nodes: "n001", Priority: power.Low, Ranges: map[string]power.JobRange{"low": {Max: 150}}}, "")
	a.ask(Request{Kind: StartJob, Name: "urgent", Nodes: "n001", Priority: power.High}, "")
	if got := a.Node("n001").JobRange(); got.Max != 150 {
		t.Errorf("the range is %+v", got)
	}
}

func TestAPreemptedJobsRangeGivesWayUnlessAnOperatorSetIt(t *testing.T) {
	a := newAsked(t)
	a.Reconciled = Reconciliation{"slurm", 1}
	a.ask(Request{Kind: StartJob, Name: "low", Nodes: "n001", Priority: power.Low, Ranges: map[string]power.JobRange{"low": {Max: 150}}}, "")
	a.ask(Request{Kind: StartJob, Name: "urgent", Nodes: "n001", Priority: power.High}, "")
	if got := a.Node("n001").JobRange(); got.Max != 0 {
		t.Errorf("the urgent job has the range %+v", got)
	}
	a.ask(Request{Kind: SetJobRange, Name: "low", NewRange: RangeChange{Max: new(power.Watts(160))}}, "")
	if got := a.Node("n001").JobRange(); got.Max != 160 {
		t.Errorf("after an operator's change, the range is %+v", got)
	}
}

func TestARangeHoldsAgainOnceAListShowsThatBothJobsRun(t *testing.T) {
	a := newAsked(t)
	a.Reconciled = Reconciliation{"slurm", 1}
	ranges := map[string]power.JobRange{"low": {Max: 150}}
	urgent := Request{Kind: StartJob, Name: "urgent", Nodes: "n001", Priority: power.High}
	a.ask(Request{Kind: StartJob, Name: "low", Nodes: "n001", Priority: power.Low, Ranges: ranges}, "")
	a.ask(urgent, "")
	list := Request{Kind: ReconcileJobs, Ranges: ranges, Jobs: []ListedJob{{Name: "low", Nodes: "n001", Priority: power.Low}, {Name: "urgent", Nodes: "n001", Priority: power.High}}}
	for _, r := range []Request{list, urgent} {
		if a.ask(r, ""); a.Node("n001").JobRange().Max != 150 {
			t.Errorf("after %s the range is %+v", r.Kind, a.Node("n001").JobRange())
		}
	}
}
