package state

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

var ana, bob = Owner{User: "ana", Account: "fluids"}, Owner{User: "bob", Account: "genes"}

func listOf(lines ...ListedJob) Request { return Request{Kind: ReconcileJobs, Jobs: lines} }

func TestARunKeepsItsDateItsTagAndItsPlace(t *testing.T) {
	a := newAsked(t)
	start := Request{Kind: StartJob, Name: "7", Nodes: "n[001-004]", Owner: ana, At: 1000}
	a.ask(start, "")
	a.ask(Request{Kind: StartJob, Name: "guest", Nodes: "n001"}, "")
	first, guest := a.Job("7"), ListedJob{Name: "guest", Nodes: "n001"}
	for _, r := range []Request{
		start,
		listOf(ListedJob{Name: "7", Title: "step-2", Nodes: "n[001-004]"}, guest),
		listOf(ListedJob{Name: "7", Nodes: "n[001-004]", Priority: power.Low}, guest),
		listOf(ListedJob{Name: "7", Nodes: "n[001-002,009]"}, guest),
	} {
		r.At = 5000
		a.ask(r, "")
		a = a.restored()
		if j := a.Job("7"); j.Key() != first.Key() || j.At != 1000 || j.Owner != ana || a.Node("n001").Job().Name != "guest" {
			t.Errorf("after %+v the job is %+v, and its shared node counts for %s", r, j, a.Node("n001").Job().Name)
		}
	}
	a.wantJobs(map[string]string{"7": "n[002,009]", "guest": "n001"})
}

func TestAnotherOwnersJobInheritsNothingFromItsID(t *testing.T) {
	for _, r := range []Request{{Kind: StartJob, Name: "7", Nodes: "n001", Owner: bob}, listOf(ListedJob{Name: "7", Nodes: "n001", Owner: bob})} {
		a := newAsked(t)
		a.ask(Request{Kind: StartJob, Name: "7", Title: "storm", Nodes: "n001", Owner: ana}, "")
		a.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "")
		old := a.Job("7")
		a.ask(r, "")
		if j := a.Job("7"); j.Key() == old.Key() || j.At == old.At || j.Pinned || j.Title != "" {
			t.Errorf("%+v follows %+v", j, old)
		}
	}
}

func TestNoTwoRunningJobsHaveOneTag(t *testing.T) {
	a := newAsked(t)
	first := a.ask(Request{Kind: StartJob, Name: "779", Nodes: "n001"}, "")
	for a.Revision < first+1428 { // at which the two ids' checksums and revisions add up to the same
		a.ask(Request{Kind: EndJob, Name: "other"}, "")
	}
	a.ask(Request{Kind: StartJob, Name: "1291", Nodes: "n002"}, "")
	a.Runs.TagEpoch = 0 // so that the next would begin with the same tags
	a.ask(Request{Kind: StartJob, Name: "3", Nodes: "n003"}, "")
	tags := map[uint32]bool{}
	for j := range a.Jobs() {
		tags[wire.JobTag(j.Key())] = true
	}
	if len(tags) != 3 {
		t.Errorf("the tags are %v", tags)
	}
}

func TestAnOlderListStartsNoJobThatANewerOneEnded(t *testing.T) {
	a := newAsked(t)
	older := listOf(ListedJob{Name: "7", Nodes: "n001"})
	older.AsOf = a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n001", Owner: ana}, "")
	a.ask(Request{Kind: ReconcileJobs, AsOf: older.AsOf}, "")
	a.ask(older, "")
	a.wantJobs(map[string]string{})
}

func TestAListThatNamesNoRegisteredNodeEndsNoJob(t *testing.T) {
	a := newAsked(t)
	foreign := listOf(ListedJob{Name: "9", Nodes: "elsewhere"})
	a.ask(foreign, "")
	a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n001"}, "")
	a.ask(foreign, Conflict)
	a.wantJobs(map[string]string{"7": "n001"})
	foreign.Notes.Ended = map[string]int64{"7": 1}
	a.ask(foreign, "")
	a.wantJobs(map[string]string{})
}

func TestASuspendedJobResumesWhenThoseOnItsNodesHaveEnded(t *testing.T) {
	a := newAsked(t)
	list := listOf(ListedJob{Name: "a", Nodes: "n001"}, ListedJob{Name: "b", Nodes: "n[002-003]"},
		ListedJob{Name: "low", Nodes: "n[001-002]", Owner: bob}, ListedJob{Name: "cancelled", Nodes: "n003"})
	list.Notes.Suspended = 2
	a.ask(list, "")
	a.ask(Request{Kind: EndJob, Name: "cancelled"}, "")
	a.ask(Request{Kind: EndJob, Name: "a"}, "")
	a.wantJobs(map[string]string{"b": "n[002-003]"})
	a = a.restored()
	a.ask(Request{Kind: EndJob, Name: "b", At: 9000}, "")
	a.wantJobs(map[string]string{"low": "n[001-002]"})
	if j := a.Job("low"); j.Owner != bob || j.At != 9000 {
		t.Errorf("%+v", j)
	}
}

func TestAGangOfFourOnAllNodesIsFollowed(t *testing.T) {
	a := newAsked(t)
	all := fmt.Sprintf("n[001-%03d]", len(a.nodes))
	list := listOf(ListedJob{Name: "a", Nodes: all}, ListedJob{Name: "b", Nodes: all}, ListedJob{Name: "c", Nodes: all}, ListedJob{Name: "d", Nodes: all})
	list.Notes.Suspended = 3
	if a.ask(list, ""); len(a.Runs.Deferred) != 3 {
		t.Errorf("only %+v wait", a.Runs.Deferred)
	}
}

func TestAllJobsThatWereSuspendedOnOneNodeResume(t *testing.T) {
	a := newAsked(t)
	list := listOf(ListedJob{Name: "urgent", Nodes: "n001"}, ListedJob{Name: "a", Nodes: "n001"}, ListedJob{Name: "b", Nodes: "n001"})
	list.Notes.Suspended = 2
	a.ask(list, "")
	if a.ask(Request{Kind: EndJob, Name: "urgent"}, ""); a.Job("a") == nil || a.Job("b") == nil {
		t.Errorf("%+v still wait", a.Runs.Deferred)
	}
	if got := a.Node("n001").Job(); got != a.Job("b") {
		t.Errorf("the node counts for %+v, and not for the job that started last", got)
	}
}

func TestAJobGetsItsNodesAsTheyComeOn(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: NodesOff, Nodes: "n[001-004]"}, "")
	for _, name := range []string{"n001", "n002", "n003", "n004"} {
		a.depart(a.Node(name))
	}
	a.ask(Request{Kind: StartJob, Name: "half", Nodes: "n[003-006]"}, "")
	a.ask(Request{Kind: StartJob, Name: "whole", Nodes: "n001"}, "")
	a.ask(Request{Kind: StartJob, Name: "over", Nodes: "n002"}, "")
	a.ask(Request{Kind: EndJob, Name: "over"}, "")
	key := a.Job("half").Key()
	a.ask(Request{Kind: NodesOn, Nodes: "n[001-003]"}, "")
	a.ask(Request{Kind: NodesOn, Nodes: "n004"}, "")
	a.wantJobs(map[string]string{"half": "n[003-006]", "whole": "n001"})
	if a.Job("half").Key() != key || len(a.Runs.Deferred) > 0 {
		t.Errorf("the job began another run, or %+v still wait", a.Runs.Deferred)
	}
}

func TestAPriorityCoversEveryPartOfAHeterogeneousJob(t *testing.T) {
	a := newAsked(t)
	a.ask(listOf(ListedJob{Name: "50+0", Nodes: "n001"}, ListedJob{Name: "50+1", Nodes: "n002"}, ListedJob{Name: "501", Nodes: "n003"}), "")
	a.ask(Request{Kind: SetJobPriority, Name: "50", Priority: power.High}, "")
	if !a.Job("50+0").Pinned || !a.Job("50+1").Pinned || a.Job("501").Pinned {
		t.Error("the wrong jobs are pinned")
	}
}

func TestAPriorityCoversTheRunningTasksOfAnArray(t *testing.T) {
	a := newAsked(t)
	a.ask(listOf(ListedJob{Name: "11_1", Nodes: "n001"}, ListedJob{Name: "11_20", Nodes: "n002"}, ListedJob{Name: "11_b", Nodes: "n003"}), "")
	a.ask(Request{Kind: SetJobPriority, Name: "11", Priority: power.High}, "")
	if !a.Job("11_1").Pinned || !a.Job("11_20").Pinned || a.Job("11_b").Pinned {
		t.Error("the wrong jobs are pinned")
	}
}
