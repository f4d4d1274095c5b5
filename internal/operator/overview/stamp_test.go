package overview

import (
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestACaptureFromBeforeAReadingIsNotReused(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	read := func(watts power.Watts) Stamp {
		s.Apply(s.Revision+1, state.Command{Request: &state.Request{Kind: state.SetLoad, Name: "cooling", Watts: watts, Now: calendar.Period{From: 100, Until: 100}}})
		return CaptureStamp(s)
	}
	before, after := read(10_000), read(80_000)
	if before.Covers(after) {
		t.Error("a capture from before the reading will do for a call made after it")
	}
	s.Apply(s.Revision+1, state.Command{Update: &state.Update{}})
	if !after.Covers(CaptureStamp(s)) {
		t.Error("an entry that changes nothing needs a new capture")
	}
}
