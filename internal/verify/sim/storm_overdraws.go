package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/root/state"
)

// drawsOverdraw has a random stream of its own, so the other seeds keep their stories.
func drawsOverdraw(seed uint64) bool { return rand.New(rand.NewPCG(seed, 37)).IntN(12) == 0 }

// holdDevice has another controller set a node's limit for a while.
func (s *storm) holdDevice(n *node) { s.holdFor(s.duration(), n) }

func (s *storm) holdFor(d time.Duration, n *node) {
	s.suspects[n.name] = true
	n.holdAt(pick(s.world, n.sheet.Max, s.watts(n.sheet.Min, n.sheet.Max)))
	s.lasting(d, func() { n.holdAt(0) })
}

// runOverdraw holds some devices of a cluster that is in order, and then has one failure or a move strike.
func (s *storm) runOverdraw() {
	s.demandOrder()
	s.run(s.span(0, 2*time.Second))
	n := s.anyNode()
	for _, held := range append(some(s.world, s.world.nodes[:len(s.nodes)-1]), n) {
		s.holdFor(forGood, held)
	}
	s.soon(s.span(0, 8*time.Second), func() {
		if s.chance(0.3) || len(s.managers) == 1 {
			s.ask(state.Request{Kind: state.MoveNodes, Nodes: n.name, To: pick(s.world, s.state.Enclaves...).Name})
		} else {
			pick(s.world, singleFailures...).strike(s, n)
		}
	})
	high := s.watchOverdraw(2*probation + s.delays())
	s.heal()
	s.watchProbation(high)
}
