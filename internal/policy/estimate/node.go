// Package estimate works out what nodes want from what their sensors show. A mistake here wastes watts but cannot break the cap.
//
// A reading is a mean of the lower of demand and bound. One at its bound says only that the demand was at least that. One
// under it may be the demand, or the mean of a swing whose peaks are clipped, and only its change with the bound tells which.
// So no rule turns a reading into a want. Each agent's Gauge tells its manager of readings, which go into the node's history
// and its Job. A small trained Network turns that Evidence into a Forecast, and a want is chosen from the forecast.
package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Node is what a manager has worked out about one node's demand.
type Node struct {
	Want, Peak power.Watts // with the floor

	own    power.Watts // its want by its own forecast
	due    clock.Time  // when it next needs a forecast
	place  int         // in the enclave
	sensed bool        // its last report had a reading

	job             *Job
	rank            int     // among the job's nodes, from 0
	even            float32 // its even part of the headroom
	timing          datasheet.Timing
	span            datasheet.Range
	history         history
	taken           clock.Time // its newest reading, on the device's clock; 0 before the first
	unused          float32    // readings since the last forecast
	forecast        clock.Time // when the last one was made
	memory          Memory
	want            want
	mean, peak      float32 // of that forecast
	throttled, lack float32 // as in a Forecast, over about the last second
}

// Hear takes in a report, and returns whether the node's want may change. If so, Enclave.Update is due.
func (n *Node) Hear(now clock.Time, report *wire.Report, supply Supply) bool {
	if n.sensed = report.Sensed != (wire.Sensed{}); !n.sensed {
		before := n.Want
		n.Want, n.Peak = report.Want, report.Want
		return n.Want != before
	}
	switch n.even = 0.6; {
	case supply.Tight:
		n.even = 0.005
	case supply.Scarce:
		n.even = 0.02
	}
	if !n.read(now, report) {
		return false
	}
	n.job.due, n.job.enclave.due = now, now
	return true
}

// read takes in a report's readings, and returns whether a forecast is due.
func (n *Node) read(now clock.Time, report *wire.Report) bool {
	t, r := n.timing, n.span
	h, next, taken := &n.history, newReading(now, &report.Sensed, r), report.Clock.Add(-report.Sensed.Age)
	if taken == n.taken { // the passing of time is evidence too
		if now.Sub(n.forecast) > t.Sample/3 {
			n.due = now
		}
		return n.due <= now
	}
	if next.count == 0 || n.taken == 0 { // the report that first had it was lost, or went to another manager
		next.count, next.meanDraw, next.meanBound, next.atBound = 1, next.draw, next.bound, is(next.pinned)
	}
	if n.taken == 0 {
		h.last, h.freed, h.usual, n.want = next, now, 1, want{level: next.bound, guess: next.bound}
	}
	h.add(now, next, n.job, t)
	n.job.add(now, h, t)
	// A node that is held well under its want only draws what it is given, which says little that is new.
	if held := h.before.pinned && next.pinned && max(h.before.bound, next.bound) < n.want.level-step; !held || now.Sub(n.forecast) >= heldGap {
		n.due = now
	}
	n.taken, n.unused = taken, n.unused+next.count
	return n.due <= now
}

// beginJob says that the node's job has changed, once it has joined the new Job.
func (n *Node) beginJob(now clock.Time, hasJob bool) {
	h := &n.history
	if long := ratio(now.Sub(h.began), roundTrip(n.timing)/2); h.jobs > 0 && h.hasJob {
		n.job.habits.lasting += (long - n.job.habits.lasting) / 64 // the nodes of about one job
	} else if h.jobs > 0 && hasJob {
		n.job.learn(&n.job.habits.brief, 1-2*long)
	}
	if h.hasJob = hasJob; n.taken != 0 {
		n.job.dipping -= is(h.rhythm.dipping)
		h.restart(now)
		n.due, n.want.climb, n.throttled, n.lack = now, 0, 0, 0
	}
}

// forecast renews the want of a node that has been heard, unless it has just done so.
func (e *Enclave) forecast(now clock.Time, n *Node) {
	if n.forecast == now && n.due > now {
		return
	}
	n.gather(now, &e.evidence)
	if e.scratch == nil {
		e.scratch = new(Activations)
	}
	f := Trained().Forecast("", &e.evidence, &n.memory, e.scratch)
	n.want.choose(&f, n)
	n.own = n.watts(n.want.sum())
	if peak := f.quantile(0.95, 4) - 1.0/32; abs(peak-n.peak) > dipDepth || peak == 0 { // each change of it may cost a write
		n.peak = peak
	}

	mean, recent := f.above(0)-f.above(1), ratio(e.evidence.Covered, time.Second)
	n.job.stir += is(n.unused > 0) * (mean - n.mean)
	n.throttled, n.lack = n.throttled+recent*(f.Throttled-n.throttled), n.lack+recent*(f.Lack-n.lack)
	n.mean, n.unused, n.forecast, n.due = mean, 0, now, clock.Never
	y := &n.history.rhythm
	if _, _, until := y.foretell(now.Add(Horizon(n.timing))); until > 0 && y.period.mean > max(2*n.timing.Sample, shortestPeriod) {
		n.due = now.Add(until + time.Microsecond)
	}
}

// Guessed reports whether the node's want rests on no reading, since it has drawn all that it was given.
func (n *Node) Guessed() bool {
	h := &n.history
	return n.Want >= n.span.Max || n.sensed && h.last.pinned && (!h.seenFree || h.last.draw > h.known+fine)
}

func (n *Node) watts(part float32) power.Watts {
	return n.span.Min + power.Watts(min(part, 1)*float32(n.span.Span())+0.5)
}
