package sim

import (
	"time"

	"wattlease/internal/base/power"
)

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
