package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestRoomIsMadeForAnUngatedNodeThatMayBeBooting(t *testing.T) {
	for name, meanwhile := range map[string][]state.Request{
		"it just reboots":       nil,
		"it is switched off":    {{Kind: state.NodesOff, Nodes: "n1"}, {Kind: state.NodesOn, Nodes: "n1"}},
		"it was removed before": {{Kind: state.RemoveNodes, Nodes: "n1"}},
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 4*lowest + 3000
			s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
			s.enforce(state.Request{Kind: state.SetCap, Watts: limit})
			n := s.node(1)
			n.ungated = true
			s.restart(n.self())
			s.setDemand(n, lowest)
			s.wait(10 * time.Second)
			others := func() int { return int(s.node(2).bound() + s.node(3).bound() + s.node(4).bound()) }
			before := others()
			if s.restart(s.managerFor(n)); s.await(10*time.Second, func() bool { return s.log.state.Overdraws().SetAside > 0 }) {
				t.Fatal("a takeover has passed for a reboot")
			}
			removed := len(meanwhile) == 1
			if removed {
				s.enforce(meanwhile[0])
			}
			s.powerDown(n)
			if s.wait(10 * time.Second); len(meanwhile) == 2 {
				s.wait(reuseLimit)
				s.enforce(meanwhile[0])
				s.enforce(meanwhile[1])
			}
			if int(highest)+others() > int(limit) {
				t.Fatalf("its pods would pass the cap: %s", s.potentials())
			}
			s.powerUp(n)
			if s.wait(20 * time.Second); !removed && others() < before-100 {
				t.Errorf("once its guard runs, the others have not got %d W back: %s", before, s.potentials())
			}
		})
	}
}

func TestAnUngatedGuardIsKnownSoonAfterTheSwitchOfFormats(t *testing.T) {
	s := newSiteScript(t, "ideal", 0, func(s *siteScript) {
		n := s.east.world.nodes[0]
		s.east.upgradedAt, n.mode, n.ungated = clock.Never, datasheet.Enforce, true
	})
	saved := func() *state.Node { return s.east.log.state.Node(s.east.world.nodes[0].name) }
	if saved().IsUngated() {
		t.Fatal("the hall was upgraded")
	}
	s.east.upgradedAt = 0
	if s.wait(5 * time.Second); !saved().IsUngated() {
		t.Error("the roots do not know it")
	}
}
