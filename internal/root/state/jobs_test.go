package state

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
	"wattlease/internal/testutil/allocated"
)

// restored goes on from a snapshot of a.
func (a asked) restored() asked { return asked{must(Restore(a.Snapshot())), a.t} }

func TestAJobOutlivesAnotherThatSharedItsNodes(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "long", Nodes: "n[001-002]"}, "")
	a.ask(Request{Kind: StartJob, Name: "short", Nodes: "n[001-003]"}, "")
	a.ask(Request{Kind: StartJob, Name: "filler", Nodes: "n[002-004]", Priority: power.Low}, "")
	a.wantJobs(map[string]string{"long": "", "short": "n[001-003]", "filler": "n004"})
	a = a.restored()
	ended := a.ask(Request{Kind: EndJob, Name: "short"}, "")
	a.wantJobs(map[string]string{"long": "n[001-002]", "filler": "n[003-004]"})
	if a.Enclave("e001").Jobs != ended || !a.Job("long").ChangedSince(ended-1) {
		t.Error("the manager or a reader would not learn of the change")
	}
	a.ask(Request{Kind: EndJob, Name: "long"}, "")
	a.wantJobs(map[string]string{"filler": "n[002-004]"})
}

func TestReconcilingKeepsJobsThatShareANode(t *testing.T) {
	a := newAsked(t)
	list := Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "first", Nodes: "n001"}, {Name: "second", Nodes: "n001"}}}
	started := a.ask(list, "")
	a.ask(list, "")
	a.wantJobs(map[string]string{"first": "", "second": "n001"})
	a.ask(Request{Kind: EndJob, Name: "second"}, "")
	a.wantJobs(map[string]string{"first": "n001"})
	if a.Job("first").Started != started {
		t.Error("the same list restarted a job")
	}
}

func TestJobsThatNeverEndAreBounded(t *testing.T) {
	a := newAsked(t)
	for i := range seating.MaxSmallJobsPerNode + 1 {
		a.ask(Request{Kind: StartJob, Name: fmt.Sprint("job", i), Nodes: "n001"}, "")
	}
	if a.JobCount() != seating.MaxSmallJobsPerNode || a.Job("job0") != nil {
		t.Errorf("one node has %d jobs", a.JobCount())
	}
	for i := 0; a.JobCount() < a.NodeCount()+spareJobs; i++ {
		a.ask(Request{Kind: StartJob, Name: fmt.Sprint(i), Nodes: fmt.Sprintf("n%03d", 2+i%511)}, "")
	}
	a.ask(Request{Kind: StartJob, Name: "one more", Nodes: "n002"}, Conflict)
	a.ask(Request{Kind: StartJob, Name: "job1", Nodes: "n002"}, "")
}

func TestAnOperatorsPriorityLastsUntilTheJobEnds(t *testing.T) {
	a := newAsked(t)
	start := Request{Kind: StartJob, Name: "climate", Nodes: "n[001-004]", Priority: power.Low}
	a.ask(Request{Kind: SetJobPriority, Name: "climate", Priority: power.High}, NotFound)
	a.ask(start, "")
	a.ask(Request{Kind: StartJob, Name: "other", Nodes: "n004"}, "")
	before := a.Job("climate")
	set := a.ask(Request{Kind: SetJobPriority, Name: "climate", Priority: power.High}, "")
	a.wantJobs(map[string]string{"climate": "n[001-004]", "other": ""})
	if a.Job("climate").Key() != before.Key() || before.Priority != power.Low || a.Enclave("e001").Jobs != set {
		t.Error("the job restarted, a reader's copy changed, or the manager would not learn of it")
	}
	a = a.restored()
	for _, notice := range []Request{
		{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "climate", Nodes: "n[001-004]", Priority: power.Low}}},
		{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "climate", Nodes: "n[001-008]"}}},
		start,
	} {
		a.ask(notice, "")
		if j := a.Node("n001").Job(); j.Priority != power.High || !j.Pinned {
			t.Errorf("after %+v the job is %+v", notice, j)
		}
	}
	a.ask(Request{Kind: EndJob, Name: "climate"}, "")
	a.ask(start, "")
	if j := a.Job("climate"); j.Priority != power.Low || j.Pinned {
		t.Errorf("a new job of the same id is %+v", j)
	}
}

func TestEntriesOfFormat1TakeNodesAsTheyDid(t *testing.T) {
	a := newAsked(t)
	apply := func(r Request) { a.Apply(a.Revision-a.Base+1, must(DecodeCommand(encode(Command{Request: &r})))) }
	apply(Request{Kind: StartJob, Name: "last", Nodes: "n001", Priority: power.High})
	apply(Request{Kind: StartJob, Name: "next", Nodes: "n001"})
	a.wantJobs(map[string]string{"next": "n001"})
	apply(Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "first", Nodes: "n001"}, {Name: "next", Nodes: "n001"}}})
	a.wantJobs(map[string]string{"next": "n001"})

	a.Apply(a.Revision-a.Base+1, must(DecodeCommand(Command{Request: &Request{Kind: StartJob, Name: "new", Nodes: "n001"}}.Encode())))
	a.wantJobs(map[string]string{"next": "", "new": "n001"})
}

func TestAJobKeepsNoListOfNodesThatItHasLost(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "old", Nodes: "n[001-512],elsewhere[1-9999]"}, "")
	for i := range seating.MaxJobsPerNode {
		a.ask(Request{Kind: StartJob, Name: fmt.Sprint(i), Nodes: "n[002-512]"}, "")
	}
	if j := a.Job("old"); j.Size() != 1 || cap(j.Named()) > 8 {
		t.Errorf("a job of %d nodes keeps room for %d", j.Size(), cap(j.Named()))
	}
}

// largestWithList returns the first entry of the largest cluster, and the longest list that names all its nodes.
func largestWithList() (genesis, list Command) {
	genesis.Genesis = &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Gigawatt, Nodes: "n[000001-250000]"}
	list.Request = &Request{Kind: ReconcileJobs, AsOf: 1}
	for first := 1; first < MaxNodes; first += 25 {
		list.Request.Jobs = append(list.Request.Jobs, ListedJob{Name: fmt.Sprint(first), Nodes: fmt.Sprintf("n[%06d-%06d]", first, first+24)})
	}
	return genesis, list
}

// Bytes stand for work here, since they do not depend on how busy the machine is. BenchmarkReconcile has the time.
func TestTheLongestListAllocatesAFractionOfTheFirstEntry(t *testing.T) {
	s := New()
	genesis, list := largestWithList()
	creating := allocated.By(func() { s.Apply(1, genesis) })
	reconciling := allocated.By(func() { s.Apply(2, list) })
	if s.JobCount() != len(list.Request.Jobs) || reconciling > creating/4 {
		t.Errorf("the list left %d jobs and took %d bytes, and the first entry %d", s.JobCount(), reconciling, creating)
	}
}

// BenchmarkReconcile is what a scheduler's list for the largest cluster costs every root's loop.
// A leader that is silent for a quarter of a second is replaced.
func BenchmarkReconcile(b *testing.B) {
	genesis, list := largestWithList()
	b.Run("new jobs", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			s := New()
			s.Apply(1, genesis)
			b.StartTimer()
			s.Apply(2, list)
		}
	})
	b.Run("same jobs", func(b *testing.B) {
		s := New()
		s.Apply(1, genesis)
		for b.Loop() {
			s.Apply(s.Revision+1, list)
		}
	})
}

// BenchmarkLongestList is the most that one change costs the loops of Halcyon's roots.
func BenchmarkLongestList(b *testing.B) {
	const nodes = 9600
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Gigawatt, Nodes: "n[0001-9600]"}})
	lists := [2]Request{{Kind: ReconcileJobs}, {Kind: ReconcileJobs}}
	for i := range 2 * MostJobs(nodes) {
		job := ListedJob{Name: fmt.Sprintf("%045d", i), Title: fmt.Sprintf("%049d", i), Nodes: fmt.Sprintf("n%04d", 1+i/2%nodes)}
		lists[i%2].Jobs = append(lists[i%2].Jobs, job)
	}
	for b.Loop() {
		s.Apply(s.Revision+1, must(DecodeCommand(Command{Request: &lists[s.Revision%2]}.Encode())))
	}
}

func TestAJobKeepsItsOwnerUntilAListNamesAnother(t *testing.T) {
	s := New()
	apply := func(c Command) { s.Apply(s.Revision+1, must(DecodeCommand(c.Encode()))) }
	apply(Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	ana, bo := Owner{User: "ana", Account: "climate", QOS: "long", Partition: "gpu"}, Owner{User: "bo"}
	for _, step := range []struct {
		Request
		want Owner
	}{
		{Request{Kind: StartJob, Name: "7", Nodes: "n1", Owner: ana}, ana},
		{Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, ana},
		{Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "7", Nodes: "n[1-2]"}}}, ana},
		{Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "7", Nodes: "n[1-2]", Owner: bo}}}, bo},
	} {
		apply(Command{Request: &step.Request})
		if got := must(Restore(s.Snapshot())).Job("7").Owner; got != step.want {
			t.Errorf("after %s: %+v", step.Kind, got)
		}
	}
	var line ListedJob
	if err := decoder.Unmarshal(encode([]any{"7", "title", "n1", power.Low}), &line); err != nil || line != (ListedJob{Name: "7", Title: "title", Nodes: "n1", Priority: power.Low}) {
		t.Errorf("a line of format 1: %+v, %v", line, err)
	}
}

func TestLearningAJobsQOSDoesNotRestartIt(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "1", Nodes: "n[001-002]", Owner: Owner{User: "ana"}}, "")
	key, owner := a.Job("1").Key(), Owner{User: "ana", QOS: "rush"}
	a.ask(Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "1", Nodes: "n[001-002]", Owner: owner}}}, "")
	a.wantJobs(map[string]string{"1": "n[001-002]"})
	if j := a.restored().Job("1"); j.Key() != key || j.Owner != owner {
		t.Errorf("got %+v", j)
	}
}

func TestOnlyASchedulersReconciliationIsNoted(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "slurm", Role: schedulerRole, Hash: [32]byte{7}}}, "")
	a.ask(Request{Kind: ReconcileJobs, Actor: "slurm", At: 1}, "")
	a.ask(Request{Kind: ReconcileJobs, Actor: "admin", At: 2}, "")
	if got := a.restored().Reconciled; got != (Reconciliation{"slurm", 1}) {
		t.Errorf("got %+v", got)
	}
}

func TestAListsPreviewLeavesOutAJobThatHasEndedSince(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "over", Nodes: "n001"}, "")
	list := Request{Kind: ReconcileJobs, AsOf: a.Revision, Jobs: []ListedJob{{Name: "over", Nodes: "n001"}, {Name: "new", Nodes: "n002"}}}
	a.ask(Request{Kind: EndJob, Name: "over"}, "")
	if got := a.WithoutEndedJobs(list).Jobs; len(got) != 1 || got[0].Name != "new" || list.Jobs[0].Name != "over" {
		t.Errorf("got %+v", got)
	}
}
