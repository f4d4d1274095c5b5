package draws

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestABaseCountsAsUnmeasuredOnlyOnceAClusterHasJoined(t *testing.T) {
	var d Draws
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{IsSite: true, Cap: 10_000}})
	s.Apply(2, state.Command{Request: &state.Request{Kind: state.AddHall, Name: "a", Watts: 3000}})
	before := d.Second(s, 1).Sums[""].Unmeasured
	joining := state.HallReport{HallID: wire.HallID{Hall: "a", Serial: 2}, Leader: wire.Session{Manager: 1, Run: 1}}
	s.Apply(3, state.Command{Update: &state.Update{Halls: []state.HallReport{joining}}})
	if after := d.Second(s, 2).Sums[""].Unmeasured; before != 0 || after != 3000 {
		t.Errorf("%v are unmeasured before the joining, and %v after it", before, after)
	}
}
