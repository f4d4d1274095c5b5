package child

import (
	"testing"

	"wattlease/internal/root/state"
)

func TestLimitsLoadsAndRampsAreChangesByHand(t *testing.T) {
	for i, request := range []state.Request{{Kind: state.SetCap}, {Kind: state.SetCap, Ramp: 1}, {Kind: state.AddLimit}, {Kind: state.SetLoad}} {
		s := state.State{History: []*state.Change{{Request: request}}}
		if got := movesTheCeiling(&s); got != (i > 0) {
			t.Errorf("%s with a ramp of %v: got %t", request.Kind, request.Ramp, got)
		}
	}
}
