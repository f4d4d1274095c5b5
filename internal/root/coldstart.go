package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// coldStart keeps the nodes that answer first, when all are at their floors, from taking the
// watts of those that answer a moment later. A slow device would take seconds to give them back.
type coldStart struct {
	begun bool // and nothing has been leased since
	until clock.Time
	even  water.Level // at which every node has an equal part of its range; 0 until it is needed
}

// highestLevel returns how far the level may rise for now.
func (l *leader) highestLevel(now clock.Time) water.Level {
	c := &l.cold
	if l.cap.ledger.Held() > 0 {
		c.begun = false
	} else if !c.begun {
		*c = coldStart{begun: true, until: clock.Never}
	}
	if now >= c.until {
		return water.Top
	}
	var members, answering int
	var settle time.Duration
	for _, e := range l.enclaves {
		members, answering = members+len(e.Members), answering+e.answering()
		settle = max(settle, e.Settle())
	}
	if answering == 0 || l.cap.headroom == 0 {
		return water.Top
	}
	// The wait cannot count from the first lease: if only low jobs run, none is made during it.
	c.until = min(c.until, now.Add(2*settle))
	if answering >= members || settle == 0 {
		return water.Top
	}
	if c.even == 0 {
		c.even = water.TierNormal + water.Level(l.cap.headroom)/water.Level(l.spans())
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
