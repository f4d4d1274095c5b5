package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// coldStart keeps the nodes that answer first, when all are at their floors, from taking the watts of
// those that answer a moment later. A slow device would take seconds to give them back. So the level
// stays at an even share until all have answered, or for as long as giving them back would take.
type coldStart struct {
	cold  bool        // nothing was held at the last rebalance
	until clock.Time  // the end of the wait; Never before it has begun
	even  water.Level // at which every node has an equal part of its range; 0 until it is needed
}

// highestLevel returns how far the level may rise for now.
func (l *leader) highestLevel(now clock.Time) water.Level {
	c, cold := &l.cold, l.cap.Held() == 0
	if cold && !c.cold {
		*c = coldStart{until: clock.Never}
	}
	c.cold = cold
	if now >= c.until {
		return water.Top
	}
	answering := 0
	for _, e := range l.enclaves {
		answering += e.answering()
	}
	if answering == 0 || l.cap.Headroom() == 0 {
		return water.Top
	}
	// The wait cannot count from the first lease: if only low jobs run, none is made during it.
	c.until = min(c.until, now.Add(2*l.state.LongestSettle()))
	if answering >= l.state.NodeCount() || now >= c.until {
		return water.Top
	}
	if c.even == 0 {
		c.even = water.TierNormal + water.Level(l.headroom())/water.Level(l.spans())
	}
	return min(c.even, water.Top)
}

// spans returns the sum of all members' ranges, or 1 W if that is more.
func (l *leader) spans() (sum power.Watts) {
	for _, e := range l.enclaves {
		for _, n := range e.Members {
			sum += n.Range().Span()
		}
	}
	return max(sum, 1)
}
