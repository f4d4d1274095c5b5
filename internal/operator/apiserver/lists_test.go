package apiserver

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestALongNoticeKeepsItsNodesThatAreOff(t *testing.T) {
	s := state.New()
	apply := func(c state.Command) { s.Apply(s.Revision+1, c) }
	apply(state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	apply(state.Command{Request: &state.Request{Kind: state.NodesOff, Nodes: "n1"}})
	n := s.Node("n1")
	released := state.Progress{Fence: s.Enclave(n.Enclave).Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving}}
	apply(state.Command{Update: &state.Update{Progress: []state.Progress{released}}})
	if got := keepOnly("n[1-2],other[1-99]", registryOf(s).set()); s.OffCount() != 1 || got != "n[1-2]" {
		t.Errorf("with %d nodes off, %s are kept", s.OffCount(), got)
	}
}
