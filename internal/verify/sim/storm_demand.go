package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/generate"
)

// drawsShape has a random stream of its own, so the other seeds keep their stories.
func drawsShape(seed uint64) bool { return rand.New(rand.NewPCG(seed, 19)).IntN(4) == 0 }

// drawShape draws the shape of demand that some of the nodes will follow. It is never one that is held out of tuning.
func (s *storm) drawShape() {
	var err error
	if s.shape, err = generate.Shape(pick(s.world, generate.Shapes()...), s.rng.Uint64N(1e6), ""); err != nil {
		panic(err)
	}
}

func (s *storm) drawDemands() {
	for _, n := range s.world.nodes {
		if s.shape != nil && s.chance(0.6) {
			s.followShape(n)
		} else {
			s.setDemand(n, pick(s.world, lowest, highest, highest, s.watts(lowest, highest)))
		}
	}
}

// followShape gives a node the demand of a node of one of the shape's jobs, over and over.
func (s *storm) followShape(n *node) {
	model := pick(s.world, pick(s.world, s.shape.Jobs[:len(s.shape.Jobs)-1]...).Nodes...) // the last job only wants the most
	trace, length, limits := s.shape.Traces(model, model)[0], s.shape.Duration, n.sheet.Range
	s.note("%s demands what node %d of %s does, every %v", n, model, s.shape.Name, length)
	n.setDemand(func(at clock.Time) (power.Watts, clock.Time) {
		round := at.Add(-time.Duration(at) % length)
		demand, until := trace.DemandAt(round, at)
		return rescale(demand, limits), min(until, round.Add(length))
	})
}

// varyDemands changes demands on a healed cluster, at times that find its controller in any state.
func (s *storm) varyDemands() {
	for range 3 {
		s.run(s.span(0, reuseLimit))
		s.drawDemands()
		s.demandRecovery()
	}
}
