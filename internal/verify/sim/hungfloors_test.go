package sim

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestSwitchingAHungNodeOnReservesOnlyAFloorAboveItsSetting(t *testing.T) {
	for floor, want := range map[power.Watts]power.Watts{lowest + 900: lowest, lowest + 1200: lowest + 1200} {
		t.Run(floor.String(), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
			reconnect := s.isolate(s.node(1).self())
			s.wait(longWait)
			raise := s.save(floorOf("n1", floor))
			s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n[1-4]"})
			if got := s.log.state.Node("n1").Reserved; got != want {
				t.Errorf("%v is reserved beside its lease: %s", got, s.potentials())
			}
			reconnect()
			s.untilEnforced(raise)
			s.finish()
		})
	}
}
