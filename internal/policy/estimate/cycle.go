package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

// cycle times the probes of all like devices in a machine by one clock, the root leader's. Probes at times
// of their own would keep some watts unused at every moment. Made together, they leave the cap whole in between.
type cycle struct {
	period time.Duration
	// No node has a margin for rest before the probes, when the last are surely over, nor from probing after
	// their start until the cycle ends, when they have just found what had risen. They start early before that end.
	rest, probing, early time.Duration
	firstTry             time.Duration // for which a probe tries less than a whole margin; 0 if there is no time for that
	deadline             time.Duration // the longest that a node may go with no free reading and no probe
	quick                bool          // two more rounds of probes fit between the rests
	none                 bool          // the device is so slow that a probe would last from one cycle to the next

	ahead         time.Duration // the leader's clock, less the device's
	scarce, tight bool          // as in wire.Grant
	turn          float64       // from 0 to 1: how seldom this node probes on a tight machine
	number        time.Duration // of the cycle that the last reading was in
	round         int           // of probes in that cycle, from 0
}

func newCycle(t datasheet.Timing) cycle {
	// After the deadline a probe must show the rise, a second try must measure it, and the excess must be given
	// back. The promise of reuse allows for one of each of the device's delays. A reading comes up to a sample late.
	deadline := riseServed - 3*handOver(t) - t.Window - 2*t.Sample + t.Write + t.Settle
	untilFree := handOver(t) + t.Window // from a probe's start, at the soonest
	spare := deadline + untilFree - (roundTrip(t)+handOver(t))*6/5
	c := cycle{none: spare < 0 && t.Settle >= slowSettle}
	if spare >= 3*roundTrip(t) {
		c.firstTry = roundTrip(t)
	}
	c.deadline = max(deadline-c.firstTry, shortestProbeGap)
	if !c.none { // probes that come sooner than this leave no moment at which all are over
		c.deadline = max(c.deadline, min(c.deadline+deadlineSlack, roomyDeadline))
	}
	// The period is a little short, so that a probe of one cycle does not reach its deadline before the next.
	c.period = (c.deadline + untilFree) * 19 / 20
	if rest := handOver(t) + t.Sample + 6*wire.RootTick; rest < c.period/2 && !c.none {
		c.rest, c.probing = rest, min(roundTrip(t)*7/2, c.period-rest)
		c.early = min(c.probing+2*rest, c.period)
		c.quick = c.probing+rest <= (c.period-c.early)/2
	}
	return c
}

// begins reports whether the time for a cycle's probes has come since it was last called.
func (c *cycle) begins(now clock.Time) bool {
	before := c.number
	c.number = (now.Sub(0) + c.ahead + c.early) / c.period
	return c.number != before
}

// extraProbesBegin reports whether the time for more probes within a cycle has come since it was last called. Each rise is owed
// until a probe finds it, and the promise of reuse adds up those of all jobs. So a device that has time for them probes three times.
func (c *cycle) extraProbesBegin(now clock.Time) bool {
	at, before := c.position(now), c.round
	switch {
	case at >= (c.early+c.period)/2:
		c.round = 2
	case at >= c.early:
		c.round = 1
	default:
		c.round = 0
	}
	return c.round > before && c.quick && !c.scarce
}

// position returns the time since the cycle's first probes began.
func (c *cycle) position(now clock.Time) time.Duration {
	return (now.Sub(0) + c.ahead + c.early) % c.period
}

func (c *cycle) resting(now clock.Time) bool {
	at := c.position(now)
	return at >= c.period-c.rest || c.probing <= at && at < c.early
}
