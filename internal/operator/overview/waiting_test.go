package overview

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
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
