package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

// A node may reach its floor in two ways here: its lease runs out, or its manager gives up on it and grants it no more.
// A second away is promised. The rest is slack for a busy machine.
func TestRepeatedRestartsOfAllAgentsTakeNoSlowNodeToItsFloor(t *testing.T) {
	const nodes = 64
	bmc, err := datasheet.Named("bmc")
	if err != nil {
		t.Fatal(err)
	}
	for away := 900 * time.Millisecond; away <= 1800*time.Millisecond; away += 300 * time.Millisecond {
		t.Run(away.String(), func(t *testing.T) {
			l := tinyLayout("n", 3, 1, 1, nodes, 190_000)
			l.genesis.Device, l.sheets = bmc, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: bmc}}, len(l.nodes))
			s := newScriptIn(t, l)
			registered := s.world.nodes[:nodes]
			for _, n := range registered {
				s.setDemand(n, 2500)
				n.setDrift(0)
			}
			s.wait(10 * time.Second)
			for round := range 30 {
				for _, n := range registered {
					s.lasting(away, n.down())
					n.device.Abandon()
				}
				fell := s.await(away+2*time.Second+time.Duration(round)*100*time.Millisecond, func() bool {
					return slices.ContainsFunc(registered, func(n *node) bool { return n.limit() == lowest })
				})
				if s.verdict(); fell {
					t.Fatalf("a node is at its floor in round %d", round)
				}
			}
		})
	}
}

func TestTheRestartOfIdleNodesAgentsCostsBusyNodesNothing(t *testing.T) {
	onNamedDevices(t, func(t *testing.T, name string) {
		device, err := datasheet.Named(name)
		if err != nil {
			t.Fatal(err)
		}
		s := newScriptOn(t, device, 3, 3000)
		s.demand(100, 100, 1900, 1900)
		s.wait(30 * time.Second)
		s.demandSteady(200, func() {
			for _, n := range s.world.nodes[:2] {
				s.restart(&n.process)
			}
		}, 3, 4)
	})
}
