package sim

import (
	"slices"
	"time"

	"wattlease/internal/root/state"
)

// runTakeoverWithLateAgents kills a manager while some agents answer late, and while watts are on the move.
// Demands and limits stay so high that the floor is never right for a node that began well above it.
func (s *storm) runTakeoverWithLateAgents() {
	for _, n := range s.world.nodes {
		s.setDemand(n, highest)
	}
	s.demandOrder()
	s.run(s.span(0, 2*time.Second))
	due := slices.DeleteFunc(slices.Clone(s.world.nodes), func(n *node) bool {
		floor := s.lowestFloor(n.number)
		return n.limit() < floor+max((n.sheet.Max-floor)/2, 1)
	})
	late := processesOf(some(s.world, s.world.nodes))
	s.spoil(forGood, &rule{match: s.between(late, nil, false), delay: s.millis(5, 25, 50)}, "some agents answer late")
	for range s.rng.IntN(4) {
		s.soon(s.span(0, 2*time.Second), func() { s.setDemand(s.anyNode(), pick(s.world, highest, (lowest+highest)/2)) })
	}
	if s.chance(0.7) {
		s.soon(s.span(0, 2*time.Second), s.lowerAnyLimit)
	}
	s.soon(s.span(0, 2*time.Second), func() { s.crashManager(s.anyNode()) })
	s.keepOffFloors(7*time.Second, due)
}

// lowerAnyLimit takes up to two thirds of the headroom of the cap or of a circuit.
func (s *storm) lowerAnyLimit() {
	l := pick(s.world, s.limits...)
	b := l.ledger(s.log.state)
	r := state.Request{Kind: state.SetCap, Watts: s.watts(b.floors+(b.limit-b.floors)/3, b.limit)}
	if l.circuit != "" {
		r.Kind, r.Name = state.SetLimit, l.circuit
	}
	s.request(r)
}

// keepOffFloors lets time pass, and fails the run if one of these nodes is set to its floor or its lease runs out.
func (s *storm) keepOffFloors(d time.Duration, nodes []*node) {
	s.await(d, func() bool {
		for _, n := range nodes {
			if n.lapsed() {
				s.fail("floor_drops", "the lease of %s ran out: %s", n, s.potentials())
			} else if n.setting.Cap == n.setting.Floor {
				s.fail("floor_writes", "%s was set to its floor while its lease was live: %s", n, s.potentials())
			}
		}
		return false
	})
}
