package estimate

import (
	"cmp"
	"math"
	"time"

	"wattlease/internal/base/clock"
)

// clearOfNoise returns the lowest setting under which every reading is free, unless the level has risen.
func (g *Gauge) clearOfNoise() float64 {
	l := g.phases.level
	doubt := g.sheet.Error * l.mean / math.Sqrt(float64(1+l.age/g.sheet.Sample)) // of the level itself
	return halfFree(l.mean, g.sheet.Sensor) + doubt + g.phases.amplitude()
}

// wantsMargin reports whether the node has asked for that setting, or more.
func (g *Gauge) wantsMargin() bool { return float64(g.belief.Want) >= math.Floor(g.clearOfNoise()) }

// wander returns how far a dip's level may move before that is taken for its end. The
// deeper the dip and the slower the device, the more such a mistake costs.
func (g *Gauge) wander() float64 {
	if !g.phases.dipping || !g.marginsMayLast() || g.phases.level.watched > longestWander {
		return 0
	}
	return wanderPerSecond * g.phases.depth() * roundTrip(g.sheet.Timing).Seconds()
}

// margin returns what to ask for above the level. It is more than clears the noise, since a
// share may fall a little short of a want.
func (g *Gauge) margin() float64 {
	return g.clearOfNoise() - g.phases.level.mean + spareMargin*g.phases.amplitude() + g.wander()
}

// marginsMayLast reports whether the promise of reuse leaves room for wide and lasting margins. It allows
// more on a slow device, but not the margins that a poor sensor needs.
func (g *Gauge) marginsMayLast() bool {
	return g.sheet.Settle >= slowSettle && g.sheet.Error < usualNoise/2
}

// watchLimit returns for how long the node may have a margin at one level, outside its probes.
func (g *Gauge) watchLimit() time.Duration {
	limit := longestWatch
	switch {
	case g.marginsMayLast():
		limit *= 2
	case g.phases.poorSensor() && g.last.at < g.wary: // it has lost much of the promise's time already, and probes often
		return 0
	case g.phases.poorSensor():
		limit = longestWideWatch
	}
	if !g.phases.dipping {
		limit /= 2
	}
	return limit
}

// needsMargin reports whether the node should have a margin now, and not only try one in a probe.
func (g *Gauge) needsMargin(r reading, tracking bool) bool {
	// A level that is guessed under the highest setting can be found wrong only with a margin.
	l := g.phases.level
	if g.phases.strides.striding() || g.belief.Job != 0 && !l.measured && l.mean < float64(g.sheet.Max) {
		return true
	}
	if tracking {
		return r.pinned || g.worthWatching(r.at, g.sheet.Sample)
	}
	hidden := shortestProbeGap + 2*g.sheet.Sample + handOver(g.sheet.Timing)
	// The end of a short, deep dip is too dear to miss.
	dear := g.phases.dipping && l.watched <= usualDip && g.phases.depth() > deepDip*float64(g.sheet.Span())
	mayWatch := l.watched < g.watchLimit() && (dear || !g.cycle.resting(r.at))
	return g.phases.remembered || mayWatch && g.worthWatching(r.at, hidden)
}

// worthWatching reports whether a margin would pay, if without one a rise would be seen
// that much later.
func (g *Gauge) worthWatching(now clock.Time, delay time.Duration) bool {
	p := &g.phases
	pays := func(riseTo float64, wait time.Duration) bool {
		return (riseTo-p.level.mean)*delay.Seconds() > g.margin()*wait.Seconds()
	}
	age := now.Sub(p.fell)
	mayEnd := p.dipping && age >= p.dips.mean*2/3-p.dips.scatter-3*g.sheet.Sample
	if mayEnd && pays(p.high.mean, max(cmp.Or(p.dips.mean, usualDip), age)) {
		return true
	}
	// On a slow device a light job's margins would follow the excess of its start with no pause.
	idle := (g.belief.Job == 0 || !p.slow()) && p.level.mean < float64(g.sheet.Min)+idlePart*float64(g.sheet.Span())
	return (p.dipping || idle) && pays(float64(g.sheet.Max), usualPhase)
}
