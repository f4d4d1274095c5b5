package sim

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// quarantineActs take a quarantine's reserve from one enclave to another, or give a stuck device a load that may pass for obedience.
var quarantineActs = []act{(*storm).moveStuck, (*storm).moveStuck, (*storm).reshape, (*storm).testStuck}

// catchIdleDevices begins a storm with some stuck devices in quarantine. Their jobs have ended, so their managers keep their reserves.
func (s *storm) catchIdleDevices() {
	for range 1 + s.rng.IntN(2) {
		n := s.anyNode()
		if n.disobeys || n.unpowered {
			continue
		}
		s.lasting(forGood, s.disobey(n))
		s.ask(state.Request{Kind: state.TestDevices, Nodes: n.name})
		s.run(s.roomLimit())
		s.setDemand(n, lowest)
	}
	s.await(2*s.delays()+forgivingLimit, func() bool { return !s.log.state.AnyOverdrawn() })
}

func (s *storm) anyStuck(otherwise *node) *node {
	for _, i := range s.rng.Perm(len(s.nodes)) {
		if n := s.world.nodes[i]; n.disobeys {
			return n
		}
	}
	return otherwise
}

func (s *storm) moveStuck(n *node) {
	pick(s.world, s.move, s.shuttle, s.addOrRemove)(s.anyStuck(n))
}

func (s *storm) testStuck(n *node) {
	n = s.anyStuck(n)
	s.request(state.Request{Kind: state.TestDevices, Nodes: n.name})
	s.sweepDemand(n, s.span(time.Second, featureTime))
}

// sweepDemand has a node's load warm up or wind down over some time, through the settings of a test.
func (s *storm) sweepDemand(n *node, length time.Duration) {
	const steps = 100
	from, to := lowest, s.watts(lowest+200, lowest+800)
	if s.chance(0.3) {
		from, to = to, from
	}
	for i := range power.Watts(steps + 1) {
		s.soon(length*time.Duration(i)/steps, func() { s.setDemand(n, from+(to-from)*i/steps) })
	}
}
