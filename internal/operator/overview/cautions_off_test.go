package overview

import (
	"strings"
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestALimitThatKeepsNodesOffSaysSo(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.NodesOff, Nodes: "n1"}})
	s.Apply(3, state.Command{Update: &state.Update{Progress: []state.Progress{{Step: wire.Step{Node: "n1", Released: 2}}}}})
	if note := Caution(s, &state.Request{Kind: state.AddLimit, Watts: 76_799}); !strings.Contains(note, "a limit of 76.8kW") {
		t.Errorf("the note is %q", note)
	}
	if note := Caution(s, &state.Request{Kind: state.AddLimit, Watts: 76_800}); note != "" {
		t.Errorf("a limit that all floors fit gets the note %q", note)
	}
}
