package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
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

func TestAnUngatedGuardIsKnownThoughItsWordIsLostAtTheSwitch(t *testing.T) {
	s := newSiteScript(t, "ideal", 0, func(s *siteScript) {
		n := s.east.world.nodes[0]
		s.east.upgradedAt, n.mode, n.ungated = clock.Never, datasheet.Enforce, true
	})
	n := s.east.world.nodes[0]
	east := &script{s.east.storm, t}
	lift := east.lose(traffic(n.self(), nil, wire.KindAnnounce))
	s.east.upgradedAt = 0
	s.wait(5 * time.Second)
	lift()
	if s.wait(10 * time.Second); !s.east.log.state.Node(n.name).IsUngated() {
		t.Error("the roots do not know it")
	}
	east.lose(func(from, to *process, m wire.Message) bool {
		if traffic(n.self(), nil, wire.KindAnnounce)(from, to, m) {
			t.Error("its agent goes on announcing it")
		}
		return false
	})
	s.wait(10 * time.Second)
}

func TestChangesOfTheRosterHideNoUngatedNodesSilence(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	n := s.node(1)
	n.ungated = true
	s.restart(n.self())
	s.wait(10 * time.Second)
	s.rule(&rule{match: traffic(nil, nil, wire.KindReadings), delay: 100 * time.Millisecond})
	s.powerDown(n)
	for i := range 200 {
		s.ask(state.Request{Kind: state.SetHardware, Nodes: "n2", Max: highest - power.Watts(1+i%2)})
		s.wait(40 * time.Millisecond)
	}
	if s.log.state.Node("n1").Unlimited == 0 {
		t.Error("it does not count as booting")
	}
}

func TestRoomIsMadeOnceForASilentUngatedNode(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "gpu"} {
		t.Run(device, func(t *testing.T) {
			const limit = 4*lowest + 3000
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, limit-4*lowest)
			n := s.node(1)
			n.ungated = true
			s.restart(n.self())
			s.setDemand(n, lowest)
			s.wait(20 * time.Second)
			others := func() power.Watts { return s.node(2).limit() + s.node(3).limit() + s.node(4).limit() }
			before := others()
			resume := s.isolate(n.self())
			s.watchUntil(s.seconds()+5, func() {
				if others() < limit-highest-100 {
					t.Fatalf("it counts twice for a moment: %s", s.potentials())
				}
			})
			if highest+others() > limit {
				t.Fatalf("its pods would pass the cap: %s", s.potentials())
			}
			for range 100 {
				if s.wait(100 * time.Millisecond); highest+others() > limit {
					t.Fatalf("the room has not lasted: %s", s.potentials())
				}
			}
			if others() < limit-highest-100 {
				t.Errorf("it counts twice: %s", s.potentials())
			}
			resume()
			if s.wait(20 * time.Second); others() < before-100 {
				t.Errorf("the others have not got %v back: %s", before, s.potentials())
			}
		})
	}
}

func TestUngatedNodesKeepTheirSettingsThroughACutOfTwoSeconds(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "gpu"} {
		for count := 1; count <= 4; count++ {
			t.Run(fmt.Sprint(device, count), func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, 3000)
				for _, n := range s.world.nodes[:4] {
					n.ungated = true
					s.restart(n.self())
					s.wait(130 * time.Millisecond)
				}
				s.wait(20 * time.Second)
				watch := func(length time.Duration) {
					s.watchUntil(s.seconds()+length.Seconds(), func() {
						if slices.ContainsFunc(s.world.nodes[:4], func(n *node) bool { return n.limit() < lowest+650 }) {
							t.Fatalf("a node was cut: %s", s.potentials())
						}
					})
				}
				for range 10 { // each begins at another time between two reports
					var lifts []func()
					for _, n := range s.world.nodes[:count] {
						lifts = append(lifts, s.isolate(n.self()))
					}
					watch(2 * time.Second)
					for _, lift := range lifts {
						lift()
					}
					watch(3070 * time.Millisecond)
				}
			})
		}
	}
}
