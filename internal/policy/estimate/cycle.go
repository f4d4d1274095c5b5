package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// cycle times rests and probes by one clock, the root leader's. Cushions that came and went at times of their own would keep
// some watts unused at every moment. So at the end of each cycle all steady nodes rest, which is to go without, and then they probe.
type cycle struct {
	ahead, pace  time.Duration // as in Supply
	longestWrite time.Duration // in the enclave
	nextTurn     clock.Time    // when a rest next begins or ends
}

// follow takes in the leader's clock and the pace. Either can bring the next turn forward: a drifting clock by more than a whole rest.
func (c *cycle) follow(now clock.Time, s Supply, t datasheet.Timing) {
	c.ahead, c.pace = s.Ahead, min(s.Pace, cyclePeriod/4)
	c.nextTurn = min(c.nextTurn, c.turnAfter(now, t))
}

// position returns the number of the present cycle, and how much of it has passed.
func (c *cycle) position(now clock.Time) (number int, into time.Duration) {
	at := uint64(now.Sub(0) + c.ahead)
	return int(at / uint64(cyclePeriod)), time.Duration(at % uint64(cyclePeriod))
}

// restBegins returns how far into a cycle a device's rest begins, so that its watts have reached another node before the end.
func (c *cycle) restBegins(t datasheet.Timing) time.Duration {
	if isSlow(t) {
		return cyclePeriod
	}
	return cyclePeriod - (t.Write+t.Settle+c.longestWrite)*9/8 - restSpare - c.pace
}

// turnAfter returns when a device's rest next begins or ends.
func (c *cycle) turnAfter(now clock.Time, t datasheet.Timing) clock.Time {
	_, into := c.position(now)
	if begins := c.restBegins(t); into < begins {
		return now.Add(begins - into)
	}
	return now.Add(cyclePeriod - into)
}

// isSlow reports whether the promise of reuse lets a device keep a cushion at all times. Such a device has no rests.
func isSlow(t datasheet.Timing) bool { return t.Settle >= slowSettle }

// isSluggish reports whether a device needs rests, but takes so long over a probe that it has time for one only in every other cycle.
func isSluggish(t datasheet.Timing) bool { return !isSlow(t) && roundTrip(t) > cyclePeriod/4 }
