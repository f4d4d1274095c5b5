package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"wattlease/internal/root/state"
)

// Shadowed reports whether a seed has nodes in shadow. It has a random stream of its own, so the other seeds keep their stories.
func Shadowed(seed uint64) bool { return rand.New(rand.NewPCG(seed, 29)).IntN(8) == 0 && !Real(seed) }

// beginInShadow puts none, some or all of the devices in shadow.
func (s *storm) beginInShadow() {
	for _, n := range pick(s.world, nil, some(s.world, s.world.nodes), s.world.nodes, s.world.nodes) {
		s.note("%s is in shadow", n)
		n.setShadow(true)
	}
}

// switchShadow restarts the agents of the nodes that are not yet in shadow, or not yet out of it.
func (s *storm) switchShadow(shadow bool, nodes ...*node) {
	for _, n := range nodes {
		if n.shadow != shadow {
			s.note("%s comes back with shadow %t", n, shadow)
			s.after(s.span(0, 100*time.Millisecond), n.down())
			n.setShadow(shadow)
		}
	}
}

// changeShadow takes a step of a pilot, or makes a mistake in one.
func (s *storm) changeShadow(n *node) {
	switch c := s.circuitAround(n); s.rng.IntN(6) {
	case 0:
		s.switchShadow(false, s.world.nodes...)
	case 1:
		s.acceptShadow(s.request)
	case 2, 3:
		for _, other := range s.world.nodes {
			if c != nil && s.circuit(c.Name).has(other.name) || c == nil && s.chance(0.5) {
				s.switchShadow(false, other)
			}
		}
	default:
		n = pick(s.world, n, s.spare())
		s.switchShadow(!n.shadow, n)
	}
}

// acceptShadow has an operator say that all the nodes which the roots have in shadow are meant to be.
func (s *storm) acceptShadow(ask func(state.Request)) {
	var names []string
	for _, name := range slices.Sorted(slices.Values(s.log.state.NodeNames())) {
		if s.log.state.Node(name).Guard().Shadow {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		ask(state.Request{Kind: state.ShadowNodes, Nodes: strings.Join(names, ",")})
	}
}

// runShadow moves nodes into and out of shadow during a storm, judges the cluster that is left, and then has all nodes enforce.
func (s *storm) runShadow() {
	for range pick(s.world, 1, 3, 8) {
		s.soon(s.span(0, 8*time.Second), func() { s.changeShadow(s.anyNode()) })
	}
	pick(s.world, s.runStorm, s.runStorm, s.runStormWithSchedule)()
	s.heal()
	s.demandMachinesFound(nil)
	for _, n := range s.world.nodes {
		if _, own := n.reserve(s.log.state); own == nil {
			s.switchShadow(false, n)
		}
	}
	s.demandEndOf(s.unknownShadow)
	s.run(loweringLimit + s.delays())
	if l := s.drawsOver(); l != nil {
		s.fail("shadow", "the draw passes %s, which is not advisory: %s", l, s.potentials())
	}

	s.acceptShadow(func(r state.Request) { s.ask(r) })
	s.demandOrder()
	s.run(s.slowest().Write*2 + time.Second) // cuts from before that may still be on their way
	for range 3 {
		s.after(s.span(0, 2*time.Second), s.lowerAdvisory)
	}
	s.demandNoCuts(4 * time.Second)

	s.switchShadow(false, s.world.nodes...)
	s.demandEndOf(s.unknownShadow)
	s.demandEndOf(s.needlesslyAdvisory)
}

// lowerAdvisory lowers a limit, if that is advisory, in any of the ways that an operator has.
func (s *storm) lowerAdvisory() {
	switch c := s.circuitAround(s.anyNode()); {
	case c != nil && c.Standing.Advisory() && s.chance(0.5):
		s.setLimit(c, s.log.state.LowestLimit(c))
	case !s.theCap().advisory:
	case s.chance(0.3):
		s.request(state.Request{Kind: state.SetCap, Watts: s.log.state.LowestCap()})
	default:
		s.changeSchedule()
	}
}
