package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Each hall has two enclaves of two nodes.
func TestManagersHearOfAllOfAJobsNodesInAllHalls(t *testing.T) {
	s := newSiteScript(t, "bmc", 0)
	heard := map[*world]uint32{}
	s.lose(func(from, _ *process, m wire.Message) bool {
		if answer, is := m.(*wire.WholeJobs); is {
			heard[from.w] = answer.Parts[0].Nodes
		}
		return false
	})
	expect := func(when string, east, west uint32) {
		t.Helper()
		s.wait(3 * time.Second)
		clear(heard)
		if s.wait(time.Second); heard[s.east.world] != east || heard[s.west.world] != west {
			t.Errorf("%s, the halls' managers hear of %d and %d nodes", when, heard[s.east.world], heard[s.west.world])
		}
	}
	s.east.ask(state.Request{Kind: state.StartJob, Name: "wide", Nodes: "n[1-4]"})
	s.west.ask(state.Request{Kind: state.StartJob, Name: "other", Nodes: "n[1-3]"})
	expect("with a job each", 4, 3)
	s.west.ask(state.Request{Kind: state.EndJob, Name: "other"})
	s.west.ask(state.Request{Kind: state.StartJob, Name: "wide", Nodes: "n[1-3]"})
	expect("with one job in both", 7, 7)
	s.west.ask(state.Request{Kind: state.EndJob, Name: "wide"})
	expect("once it has ended in one", 4, 0)
}
