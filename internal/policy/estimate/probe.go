package estimate

import (
	"math"
	"time"
)

// probe is a node's try of a higher setting. A node that is held at its level reads the same whether or not its
// demand has risen, so it makes one when it has had no free reading for a while. A free reading at its level ends it.
type probe struct {
	on     bool
	waited time.Duration // since the last free reading, until it began
	tried  time.Duration // since then, while the node had its level but no whole margin
}

// probe returns the want of a node that has no lasting margin. A probe tries a little more than the level, and
// then a margin. If that does not come, it wants three times as much after each round trip. So whatever a gauge
// has got wrong, its node is not held under its demand for long.
func (g *Gauge) probe() float64 {
	l := g.phases.level
	rounds := (l.probe.tried - g.cycle.firstTry) / roundTrip(g.sheet.Timing)
	switch {
	case g.mayIdleUnseen():
		return float64(g.sheet.Min)
	case g.mayFitUnseen():
		return g.lowestDemand()
	case !l.probe.on:
		return g.held()
	case l.probe.tried < g.cycle.firstTry:
		return halfFree(l.mean, g.sheet.Sensor)
	default: // a margin of a few watts may be lost in the sharing's rounding
		return l.mean + max(g.margin(), leastProbe*float64(g.sheet.Span()))*math.Pow(3, float64(rounds))
	}
}

// mayFitUnseen reports whether the node seems to want its highest setting, but may want less and have a sensor
// that reads high. No probe can tell, so it must be throttled until the gain is known.
func (g *Gauge) mayFitUnseen() bool {
	l := g.phases.level
	atTop := l.known() >= float64(g.sheet.Max)*(1-2*g.sheet.Bias)
	return atTop && !g.sheet.Flag && !g.gain.known()
}

// held returns the setting between probes.
func (g *Gauge) held() float64 {
	l := g.phases.level
	switch {
	case !l.measured:
		return l.mean
	case !g.cycle.none && l.age < learning && g.sheet.Error/math.Sqrt(3*float64(1+l.age/g.sheet.Sample)) > mostDoubt:
		// A node that a poor sensor's first readings set too low would learn nothing more until its next probe.
		return halfFree(l.mean, g.sheet.Sensor)
	case g.cycle.none && g.gain.known():
		// Probes are dear here, so the node keeps a setting that makes them rare. The more
		// often its sensor is read, the fewer of the readings need be free.
		spared := min(max(1-4*g.sheet.Sample.Seconds(), 0), 0.6) * min(g.sheet.Error, blindness(g.sheet.Sensor))
		return halfFree(l.mean, g.sheet.Sensor) - spared*l.mean
	case g.phases.poorSensor(): // the error raises the level only as readings of the held node come in
		return g.lowestDemand() * (1 - heldUnder*g.sheet.Error*min(float64(l.age/g.sheet.Sample)/raisingReadings, 1))
	default:
		return g.lowestDemand() * (1 - heldUnder*g.sheet.Error)
	}
}

// probeGap returns for how long the node may be pinned before it probes, whatever the cycle. That is the
// longer, the less it could gain, the longer a probe takes, and the more often it has tried in vain.
func (g *Gauge) probeGap() time.Duration {
	if g.wantsMargin() { // it has asked for a margin in vain
		return shortestProbeGap
	}
	if g.cycle.none && g.cycle.scarce {
		return g.scarceProbeGap()
	}
	if g.cycle.none && !g.gain.known() { // the gain shows only once the last probe has settled
		return max(shortestProbeGap, 3*g.sheet.Sample, 2*g.sheet.Settle)
	}
	if g.cycle.none {
		return max(shortestProbeGap, 3*g.sheet.Sample)
	}
	if g.last.at < g.wary {
		return min(max(shortestProbeGap, 4*roundTrip(g.sheet.Timing)), g.cycle.deadline)
	}
	l := g.phases.level
	room := max(float64(g.sheet.Max)-l.mean, 1) / float64(g.sheet.Span())
	first := max(time.Duration(float64(shortestProbeGap)/math.Sqrt(room)), 4*roundTrip(g.sheet.Timing))
	return min(first<<min(l.probes, 2), g.cycle.deadline)
}

// timeProbe starts and ends probes, and keeps the times that decide on them and on margins. together says that like devices all begin one now.
func (g *Gauge) timeProbe(r reading, together bool) {
	l, p := &g.phases.level, &g.phases.level.probe
	// Part of a margin wastes watts too, even one so small that no reading is free under it.
	if r.setting > halfFree(l.mean, g.sheet.Sensor) || r.setting > l.mean && g.wantsMargin() {
		l.watched += g.sheet.Sample
	}
	switch {
	case r.pinned && p.on:
		// A node that the sharing holds far under its level has no use for a higher want.
		if r.highest >= g.lowestDemand()-g.phases.step() && r.highest < math.Floor(g.clearOfNoise()) {
			p.tried += g.sheet.Sample
		}
	case r.pinned:
		p.waited += g.sheet.Sample
		p.on = p.waited >= g.probeGap() || together && p.waited >= min(roundTrip(g.sheet.Timing)/2, shortestProbeGap*3/4)
	case g.last.pinned && g.sheet.Window < g.sheet.Sample:
		// One reading that does not see all that happens could fall between two peaks every time.
	case p.on && l.measured && !g.phases.poorSensor() && r.watts > l.mean+clearlyOff*g.phases.amplitude():
		// The pinned readings since the last probe could not show a slow rise, so they count for less and the probe goes on.
		l.age /= 2
	default:
		if p.on {
			l.probes++
		}
		*p = probe{}
	}
}
