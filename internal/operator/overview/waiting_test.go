package overview

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestACapThatTheLedgerFitsWaitsOnlyForDevicesThatIgnoreTheirGrants(t *testing.T) {
	s := stateAfter(t)
	apply := func(c state.Command) uint64 { return s.Apply(s.Revision-s.Base+1, c).Revision }
	hold := func(held power.Watts) {
		leases := []state.Lease{{Enclave: s.Enclaves[0].Name, Offer: 1000, Held: held}}
		apply(state.Command{Update: &state.Update{Leases: leases, Overdraws: []state.Overdraw{{Node: "n1", Draw: 3100}}}})
	}
	hold(70_000)
	lowering := apply(state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 150_000}})
	if waiting := CaptureWaiting(s, lowering); !slices.Contains(waiting, "n2") {
		t.Fatalf("before the cuts it waits for %v", waiting)
	}
	hold(20_000)
	if waiting := CaptureWaiting(s, lowering); !slices.Equal(waiting, []string{"n1"}) {
		t.Errorf("after them it waits for %v", waiting)
	}
}

func TestASitesCapWaitsForTheHallWhoseDeviceDisobeys(t *testing.T) {
	s := state.New()
	apply := func(c state.Command) uint64 { return s.Apply(s.Revision+1, c).Revision }
	apply(state.Command{Genesis: &state.Genesis{IsSite: true, Cap: 10_000}})
	for overdrawn, name := range []string{"a", "b"} {
		apply(state.Command{Request: &state.Request{Kind: state.AddHall, Name: name, Watts: 3000}})
		h := s.Enclave(name).Hall
		terms := wire.HallTerms{Base: h.Published, Settled: true, Floors: 1000, Overdrawn: uint32(overdrawn)}
		report := state.HallReport{HallID: wire.HallID{Hall: name, Serial: h.Serial}, Leader: wire.Session{Manager: 7, Run: 5}, Terms: terms}
		apply(state.Command{Update: &state.Update{Halls: []state.HallReport{report}}})
	}
	lowering := apply(state.Command{Request: &state.Request{Kind: state.SetCap, Watts: 9000}})
	if waiting := CaptureWaiting(s, lowering); !slices.Equal(waiting, []string{"b"}) {
		t.Errorf("it waits for %v", waiting)
	}
}
