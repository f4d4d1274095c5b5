package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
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
	now := calendar.Period{From: 1e9, Until: 1e9 + 1}
	load := &state.Request{Kind: state.SetLoad, Name: "cooling", Watts: 1000, Terms: state.LoadTerms{TTL: new(int64(3600)), Fallback: new(power.Watts(5000))}, At: 1e12, Now: now}
	if result := s.Apply(4, state.Command{Request: load}); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	if note := Caution(s, &state.Request{Kind: state.AddLimit, Watts: 81_000}); !strings.Contains(note, "a limit of 81.8kW") {
		t.Errorf("with a load's fallback, the note is %q", note)
	}
	hasty := &state.Request{Kind: state.AddLimit, Watts: 81_000, Ramp: 1, Times: &state.Times{From: 1e9 + 86400, Until: calendar.Forever}, Now: now}
	if note := Caution(s, hasty); !strings.Contains(note, "too soon") || !strings.Contains(note, "a limit of 81.8kW") {
		t.Errorf("with two things to say, the note is %q", note)
	}
}

func TestAHastyRampsNoteGivesTheCeilingThatFollows(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 190_000, Nodes: "n[1-64]"}})
	times, now := &state.Times{From: 1e9 + 42, Until: calendar.Forever}, calendar.Period{From: 1e9, Until: 1e9 + 1}
	r := &state.Request{Kind: state.AddLimit, Name: "dr", Watts: 150_000, Ramp: 60_000, Times: times, Now: now}
	note := Caution(s, r)
	if result := s.Apply(2, state.Command{Request: r}); result.Refusal != nil || s.Ceiling() == s.Cap {
		t.Fatalf("the ceiling is %v: %v", s.Ceiling(), result.Refusal)
	}
	if !strings.Contains(note, "from 190kW to "+s.Ceiling().String()) {
		t.Errorf("the ceiling fell to %v, and the note was %q", s.Ceiling(), note)
	}
}
