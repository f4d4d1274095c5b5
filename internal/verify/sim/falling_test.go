package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestANodeIsSwitchedOnWhileItsRoomKeepsShrinking(t *testing.T) {
	for name, fall := range map[string]func(*storm, power.Watts, time.Duration){
		"a meter": (*storm).climbMeter, "a ramp": (*storm).rampDown, "caps": (*storm).stepCapDown, "floors": (*storm).stepFloorUp,
	} {
		t.Run(name, func(t *testing.T) {
			bmc, _ := datasheet.Named("bmc")
			s := newScriptOn(t, bmc, 3, 4000)
			s.powerDown(s.node(4))
			s.wait(7 * time.Second)
			s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n4"})
			s.wait(10 * time.Second)
			fall(s.storm, 1800, time.Second)
			s.wait(2 * time.Second)
			revision := s.save(state.Request{Kind: state.NodesOn, Nodes: "n4"})
			if !s.await(loweringLimit, func() bool { return s.log.state.Enforced(revision) }) {
				t.Error("it still waits")
			}
			s.powerUp(s.node(4))
			s.wait(5 * time.Second)
		})
	}
}
