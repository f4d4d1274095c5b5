package overview

import (
	"strings"
	"testing"

	"wattlease/internal/root/state"
)

// A denied request has passed no limit on its size, and Caution runs on the loop that renews leases.
func TestADeniedRequestIsNotLookedInto(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 1, Limits: state.Limits{Min: 100, Max: 300}, Cap: 20_000, Nodes: "n[01-64]"}})
	for _, r := range []state.Request{
		{Kind: state.RemoveNodes, Nodes: "n[01-64]"},
		{Kind: state.AddCircuit, Name: "rack", Nodes: "n[01-64]", Watts: 1e6},
	} {
		if Caution(s, &r) == "" {
			t.Errorf("%s: its nodes were not looked at even though it is allowed", r.Kind)
		}
		r.Denied = "the token has the role viewer"
		if note := Caution(s, &r); note != "" {
			t.Errorf("%s: its nodes were looked at: %s", r.Kind, note)
		}
	}
}

func TestARepeatedRevocationSaysWhichNamesAreUnknown(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	s.Doubts |= state.DoubtKeys
	if note := Caution(s, &state.Request{Kind: state.RevokeKeys, Nodes: "n1,rack7"}); !strings.Contains(note, "named rack7,") {
		t.Errorf("the note is %q", note)
	}
}

func TestARevocationThatAwaitsItsCircuitIsNamedUntilItIsFinished(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	revoke := &state.Request{Kind: state.RevokeKeys, Nodes: "rack7"}
	s.Doubts = state.DoubtKeys
	s.Apply(2, state.Command{Request: revoke})
	s.Doubts = 0
	for _, r := range []*state.Request{revoke, {Kind: state.AddCircuit, Name: "rack7", Nodes: "n[1-8]", Watts: 30_000}} {
		if note := Caution(s, r); !strings.Contains(note, "rack7") || !strings.Contains(note, "keys") {
			t.Errorf("the note of %v is %q", r.Kind, note)
		}
	}
}
