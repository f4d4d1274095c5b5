package state

import (
	"bytes"
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
)

// askBoth gives a request to the state and to one that starts from its snapshot, and fails if they then differ.
func askBoth(t *testing.T, s *State, r Request) {
	t.Helper()
	restored := must(Restore(s.Snapshot()))
	for _, replica := range []*State{s, restored} {
		replica.Apply(replica.Revision+1, Command{Format: Newest, Request: new(r)})
	}
	if !bytes.Equal(s.Snapshot(), restored.Snapshot()) {
		t.Error("the replica that started from a snapshot has another state")
	}
}

func TestARefusalNamesTheSameNodeWithOrWithoutASnapshot(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: StartJob, Name: "a", Nodes: "n002,n001", Ranges: map[string]power.JobRange{"a": {Min: 130}}}, "")
	a.ask(Request{Kind: StartJob, Name: "b", Nodes: "n002,n001", Ranges: map[string]power.JobRange{"b": {Max: 150}}}, "")
	askBoth(t, a.State, Request{Kind: SetJobRange, Name: "a", NewRange: RangeChange{Min: new(power.Watts(160))}})
	askBoth(t, a.State, Request{Kind: SetJobRange, Name: "b", NewRange: RangeChange{Max: new(power.Watts(120))}})
}

func TestAWatchedNodeThatAJobHasLostCountsAlikeWithOrWithoutASnapshot(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "watch"}, "")
	a.ask(Request{Kind: StartJob, Name: "old", Nodes: "n[001-003]", Ranges: map[string]power.JobRange{"old": {Max: 150}}}, "")
	for i := range seating.MaxJobsPerNode {
		a.ask(Request{Kind: StartJob, Name: fmt.Sprint(i), Nodes: "n001,n004"}, "")
	}
	if size := a.jobs["old"].Size(); size != 2 {
		t.Fatalf("the job has %d nodes", size)
	}
	if a.jobLimitsWatched(a.jobs["old"]) {
		t.Error("its maximum still counts for the node that it has lost")
	}
	askBoth(t, a.State, Request{Kind: SetJobRange, Name: "old", NewRange: RangeChange{Max: new(power.Watts(140))}})
}
