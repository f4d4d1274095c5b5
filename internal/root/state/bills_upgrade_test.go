package state

import (
	"bytes"
	"testing"

	"wattlease/internal/root/seating"
)

func TestAJobThatHasLostANodeIsRecordedAlikeWithOrWithoutASnapshot(t *testing.T) {
	s := New()
	s.Apply(1, Command{Format: Format3, Genesis: &Genesis{Limits: Limits{Min: 100, Max: 300}, Cap: 20_000, Nodes: "n[1-64]"}})
	start := func(name, nodes string) {
		s.Apply(s.Revision+1, Command{Format: Format3, Request: &Request{Kind: StartJob, Name: name, Nodes: nodes, At: 1_800_000_000_000}})
	}
	start("old", "n[1-3]")
	for i := range seating.MaxJobsPerNode {
		start(string(rune('A'+i)), "n1")
	}
	restored := must(Restore(s.Snapshot()))
	for _, s := range []*State{s, restored} {
		s.Apply(s.Revision+1, Command{Format: Format4, Update: &Update{}})
		if members := s.Book().RunsOf("old")[0].Members; members != "n[2-3]" {
			t.Errorf("after the switch, the job's record names %s", members)
		}
	}
	if !bytes.Equal(s.Snapshot(), restored.Snapshot()) {
		t.Error("the replica that started from a snapshot has another state")
	}
}
