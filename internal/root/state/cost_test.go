package state

import (
	"fmt"
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestSwitchingANodeOnIsChargedForTheJobsThatWaitForNodes(t *testing.T) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 2_000_000, Nodes: "n[1-1000]"}})
	s.Apply(2, Command{Request: &Request{Kind: NodesOff, Nodes: "n[1-1000]"}})
	var released Update
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			released.Progress = append(released.Progress, Progress{Fence: e.Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving}})
		}
	}
	s.Apply(s.Revision+1, Command{Update: &released})
	for job := range 100 {
		s.Apply(s.Revision+1, Command{Request: &Request{Kind: StartJob, Name: fmt.Sprint(job), Nodes: fmt.Sprintf("n[%d-%d]", 10*job+1, 10*job+10)}})
	}
	if visits := s.Unnamed(&Request{Kind: NodesOn, Nodes: "n1"}); visits < 1000 {
		t.Errorf("it is charged for %d nodes, though it looks up those of %d jobs", visits, len(s.Runs.Deferred))
	}
}
