// Package estimate works out what nodes want from what their sensors show. A mistake here wastes watts but cannot break the cap.
//
// A reading is a mean of the lower of demand and bound. One at its bound says only that the demand was at least that. One
// under it may be the demand, or the mean of a swing whose peaks are clipped, and only its change with the bound tells which.
// So no rule turns a reading into a want. Each agent's Gauge tells its manager of readings, which go into the node's history
// and its Job. A small trained Network turns that Evidence into a Forecast, and a want is chosen from the forecast.
package estimate

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Node is what a manager has worked out about one node's demand.
type Node struct {
	Want, Level, Peak power.Watts // Level is the Want with no cushion or climb
	Due               clock.Time  // when it next needs a forecast

	job             *Job
	rank            int     // among the job's nodes, from 0
	even            float32 // as in Habits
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

// Hear takes in a report's readings, and returns whether a forecast is due.
func (n *Node) Hear(now clock.Time, report *wire.Report, r datasheet.Range, t datasheet.Timing) bool {
	n.timing, n.span = t, r
	h, next, taken := &n.history, newReading(now, &report.Sensed, r), report.Clock.Add(-report.Sensed.Age)
	if taken == n.taken { // the passing of time is evidence too
		if now.Sub(n.forecast) > t.Sample/3 {
			n.Due = now
		}
		return n.Due <= now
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
		n.Due = now
	}
	n.taken, n.unused = taken, n.unused+next.count
	return n.Due <= now
}

// SetJob says that the node's job has changed, once it has joined the new Job.
func (n *Node) SetJob(now clock.Time, hasJob bool) {
	h := &n.history
	if long := ratio(now.Sub(h.began), roundTrip(n.timing)/2); h.jobs > 0 && h.hasJob {
		n.job.habits.lasting += (long - n.job.habits.lasting) / 64 // the nodes of about one job
	} else if h.jobs > 0 && hasJob {
		n.job.learn(&n.job.habits.brief, 1-2*long)
	}
	if h.hasJob = hasJob; n.taken != 0 {
		n.job.dipping -= is(h.rhythm.dipping)
		h.restart(now)
		n.Due, n.want.climb, n.throttled, n.lack = now, 0, 0, 0
	}
}

// Estimator makes the forecasts of one manager.
type Estimator struct {
	Forecaster
	evidence Evidence
	scratch  *Activations
}

// Update renews the want of a node that has been heard, unless it has just done so.
func (e *Estimator) Update(now clock.Time, name string, n *Node) {
	if n.forecast == now && n.Due > now {
		return
	}
	n.even = float32(cmp.Or(n.job.habits.Even, n.span.Max)) / float32(max(n.span.Span(), 1))
	n.gather(now, &e.evidence)
	if e.scratch == nil {
		e.scratch = new(Activations)
	}
	f := e.Forecast(name, &e.evidence, &n.memory, e.scratch)
	n.want.choose(&f, n)
	n.Want, n.Level = n.watts(n.want.sum()), n.watts(max(n.want.level, 0))
	if peak := f.quantile(0.95, 4) - 1.0/32; abs(peak-n.peak) > dipDepth || peak == 0 { // each change of it may cost a write
		n.peak = peak
	}
	n.Peak = max(n.Want, n.watts(n.peak))

	mean, recent := f.above(0)-f.above(1), ratio(e.evidence.Covered, time.Second)
	n.job.stir += is(n.unused > 0) * (mean - n.mean)
	n.throttled, n.lack = n.throttled+recent*(f.Throttled-n.throttled), n.lack+recent*(f.Lack-n.lack)
	n.mean, n.unused, n.forecast, n.Due = mean, 0, now, clock.Never
	y := &n.history.rhythm
	if _, _, until := y.foretell(now.Add(Horizon(n.timing))); until > 0 && y.period.mean > max(2*n.timing.Sample, shortestPeriod) {
		n.Due = now.Add(until + time.Microsecond)
	}
}

// Pinned reports whether the newest reading was at its bound.
func (n *Node) Pinned() bool { return n.history.last.pinned }

// Throttling returns what the node's bound has lately cost it.
func (n *Node) Throttling() wire.Throttling {
	return wire.Throttling{Permille: uint32(1000*n.throttled + 0.5), Lack: n.watts(n.lack) - n.span.Min}
}

func (n *Node) watts(part float32) power.Watts {
	return n.span.Min + power.Watts(min(part, 1)*float32(n.span.Span())+0.5)
}
