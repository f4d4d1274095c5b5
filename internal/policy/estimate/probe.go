package estimate

import (
	"math"
	"time"
)

// probe returns the want of a node that has no margin. The longer it has had no free reading,
// the more it wants: first its level, then a little more, then a margin, and then three times as much
// after each round trip. So whatever a gauge has got wrong, its node is not held under its demand for long.
func (g *Gauge) probe() float64 {
	l := g.phases.level
	little, whole := g.probeTimes()
	switch {
	case l.pinnedFor > whole:
		rounds := (l.pinnedFor - whole) / roundTrip(g.sheet.Timing)
		// A margin of a few watts may be too small for the sharing to notice.
		return l.mean + max(g.margin(), g.phases.step())*math.Pow(3, float64(rounds))
	case l.pinnedFor > little:
		return g.halfFree()
	default:
		return g.held()
	}
}

// halfFree returns the setting under which half of the node's readings are free.
func (g *Gauge) halfFree() float64 {
	mean := g.phases.level.mean
	return mean + clearance(mean, g.sheet.Sensor) + rounding
}

// held returns the setting at which the node lacks about as many watts as it wastes, with
// what its probes waste counted in.
func (g *Gauge) held() float64 {
	l := g.phases.level
	if !l.measured {
		return l.mean
	}
	// Readings were corrected for the worst bias, and are too high by half of that on average.
	demand := l.mean * (1 - g.sheet.Bias)
	little, whole := g.probeTimes()
	probing := 1 - float64(little)/float64(whole)
	return demand - (g.halfFree()-demand)*probing/2
}

// probeTimes returns for how long the node may be pinned before it tries a little more, and before it
// tries a whole margin. That is the longer, the less it could gain and the more often it has tried in vain.
func (g *Gauge) probeTimes() (little, whole time.Duration) {
	l := g.phases.level
	room := max(float64(g.sheet.Max)-l.mean, 1) / float64(g.sheet.Span())
	first := time.Duration(float64(shortestProbeGap) / math.Sqrt(room))
	// The margin and then the rise must each wait for a handover.
	latest := max(longestProbeGap-2*handOver(g.sheet.Timing), shortestProbeGap)
	whole = min(first<<min(l.probes, 2), latest)
	return max(whole/2, whole-roundTrip(g.sheet.Timing)*3/2), whole
}

// countWait keeps the times that decide on the next margin or probe.
func (g *Gauge) countWait(r reading) {
	l := &g.phases.level
	if r.setting > g.halfFree() { // part of a margin wastes watts too
		l.watched += g.sheet.Sample
	}
	little, whole := g.probeTimes()
	if r.pinned {
		// A node that the sharing holds far under its level has no use for a higher want. But
		// it may have risen unseen, so it is ready to try a margin as soon as it has its level.
		if r.setting >= g.held()-g.phases.step() || l.pinnedFor+g.sheet.Sample <= whole {
			l.pinnedFor += g.sheet.Sample
		}
		return
	}
	// One reading that does not see all that happens could fall between two peaks every time.
	if g.last.pinned && g.sheet.Window < g.sheet.Sample {
		return
	}
	if l.pinnedFor > little {
		l.probes++
	}
	l.pinnedFor = 0
}
