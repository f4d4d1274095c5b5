// Package estimate works out what nodes want from what their sensors show. A mistake
// here wastes watts but cannot break the cap.
//
// A node's demand is taken to be a level with noise about it. The level changes when the
// job changes phase, and a fall that is expected to be undone is a dip. Each agent's Gauge
// learns these for its own node. A manager's Job lets the nodes of one job profit from
// what the first of them have seen, and its Patience learns what no single node lives to see.
package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Gauge estimates one node's want.
type Gauge struct {
	sheet    datasheet.Sheet
	belief   wire.Belief
	idleSeen bool // belief.Idle was measured
	phases   phases
	since    clock.Time // readings from before this are of another job
	last     reading

	pinnedFor time.Duration // at the level, since a margin last showed that it had not risen
	watched   int           // readings in a row that were taken with a margin
}

// NewGauge returns the gauge of a node that has not been measured.
func NewGauge(now clock.Time, sheet datasheet.Sheet) Gauge {
	// Readings whose windows mostly overlap would show a step as a slow slope, so some are skipped.
	sheet.Sample = max((sheet.Window / 2).Truncate(sheet.Sample), sheet.Sample)
	return Gauge{
		sheet: sheet, phases: newPhases(sheet, float64(sheet.Max)), since: now,
		belief: wire.Belief{Want: sheet.Max, Peak: sheet.Max, Idle: sheet.Min},
	}
}

// Belief returns the estimate.
func (g *Gauge) Belief() wire.Belief { return g.belief }

// News reports whether a manager that has heard of that want should be told the new one.
// A node with watts to spare lets small changes wait for its next renewal.
func (g *Gauge) News(heard, setting power.Watts) bool {
	want := g.belief.Want
	return max(want-heard, heard-want) > max((setting-max(want, heard))/4, 0)
}

// SetJob starts afresh if the node's job has changed.
func (g *Gauge) SetJob(now clock.Time, job uint32) {
	if job == g.belief.Job {
		return
	}
	g.belief, g.since, g.pinnedFor = Assume(g.belief, job, g.sheet.Range), now, 0
	g.phases = newPhases(g.sheet, float64(g.belief.Want))
}

// Assume returns what to believe of a node whose job has changed, until it is measured.
func Assume(old wire.Belief, job uint32, r datasheet.Range) wire.Belief {
	if job == 0 {
		return wire.Belief{Want: old.Idle, Peak: old.Idle, Idle: old.Idle}
	}
	return wire.Belief{Job: job, Want: r.Max, Peak: r.Max, Idle: old.Idle}
}

// Observe takes in a sample.
func (g *Gauge) Observe(s Sample) {
	if s.At.Add(-g.sheet.Window) < g.since || s.At.Sub(g.last.at).Abs() < g.sheet.Window*2/5 {
		return
	}
	s.Draw = min(max(s.Draw, (g.sheet.Min+1)/2), 2*g.sheet.Max) // whatever a broken sensor says
	r := read(s, g.sheet.Sensor)
	// A want that is less than worthTelling out of date still counts as the margin.
	watching := r.setting >= math.Floor(g.ceiling()-worthTelling*g.phases.amplitude())
	g.countPinned(r, watching)
	// A margin that is long in coming may be too small for the sharing to notice.
	outgrown := r.pinned && s.Lowest < g.sheet.Max && (watching || g.pinnedFor > g.probeGap()+g.probeDelay()-probeAfter/2)
	if outgrown {
		g.pinnedFor = 0
	}
	g.phases.observe(r, g.last, outgrown)
	g.last = r
	if draw := max(power.Watts(r.watts), g.sheet.Min); g.belief.Job == 0 && !r.pinned && (!g.idleSeen || draw < g.belief.Idle) {
		g.belief.Idle, g.idleSeen = draw, true
	}
	g.publish(r)
}

// ceiling returns the setting that the node stays under unless its level rises.
func (g *Gauge) ceiling() float64 { return g.phases.level.mean + g.margin() }

// margin covers the demand's own noise with room to spare, since that is only estimated. It
// also covers the sensor's error, and what that leaves unknown of the level.
func (g *Gauge) margin() float64 {
	p := &g.phases
	sensed, all := g.sheet.Error*p.level.mean, p.amplitude()
	own := math.Sqrt(max(all*all-sensed*sensed, 0))
	readings := float64(1 + p.level.age/g.sheet.Sample)
	margin := max(watchMargin*own, 2*sensed/math.Sqrt(readings)) + sensed*(1-own/all)
	if g.sheet.Flag {
		return margin
	}
	// The highest reading that the sensor's error allows must not pass for a pinned one, even if
	// the level is a little low and the want out of date. Both readings and wants are whole watts.
	least := sensed + sensed/math.Sqrt(readings) + worthTelling*all + 2
	return max(margin, least) + clearance(p.level.mean, g.sheet.Sensor)
}

func (g *Gauge) countPinned(r reading, watching bool) {
	if watching {
		g.phases.level.watched += g.sheet.Sample
		// One reading that does not see all that happens could fall between two peaks every time.
		g.watched++
		if g.pinnedFor > 0 && (g.watched >= 2 || g.sheet.Window >= g.sheet.Sample) {
			g.pinnedFor = 0
			g.phases.level.probes++
		}
		return
	}
	g.watched = 0
	if r.pinned && r.setting >= g.held()-g.phases.amplitude() {
		g.pinnedFor += g.sheet.Sample
	}
}

func (g *Gauge) publish(r reading) {
	p, most := &g.phases, float64(g.sheet.Max)
	want := min(g.want(r), most)
	moved := math.Abs(want-float64(g.belief.Want)) > worthTelling*p.amplitude()
	if moved || p.dipping != g.belief.Dip || want == most {
		peak := max(p.high.mean, p.level.mean) + g.margin()
		g.belief.Want, g.belief.Peak, g.belief.Dip = power.Watts(want), power.Watts(min(peak, most)), p.dipping
		g.belief.FirstDip = p.dipping && p.dips.count == 0
	}
}

// want chooses between the node's level, its latest reading and a margin above them.
//
// A watt that sits unused costs as much as one that a node lacks, so a margin is dear. But
// only a node that has one can show that it has risen.
func (g *Gauge) want(r reading) float64 {
	p := &g.phases
	tracking := p.noise.trackable(g.sheet.Device)
	switch {
	case p.dipping && p.dips.ending(r.at.Sub(p.fell), p.high.mean-p.level.mean, g.sheet.Timing):
		return p.high.mean
	case tracking && (r.pinned || g.worthWatching(r.at, g.sheet.Sample)):
		return g.ceiling()
	case tracking:
		return r.watts + 2*clearance(r.watts, g.sheet.Sensor)
	case g.pinnedFor > g.probeGap():
		return g.ceiling()
	case p.level.watched < longestWatch+2*handOver(g.sheet.Timing) && g.worthWatching(r.at, g.probeDelay()):
		return g.ceiling()
	default:
		return g.held()
	}
}

// held returns the setting at which the node lacks about as many watts as it wastes, with
// what its probes waste counted in.
func (g *Gauge) held() float64 {
	l := g.phases.level
	if !l.measured {
		return l.mean
	}
	// Readings were corrected for the worst bias, and are too high by half of that on average.
	return l.mean*(1-g.sheet.Bias) - holdUnder*g.phases.amplitude()
}

// worthWatching reports whether a margin would pay, if without one a rise would be seen
// that much later.
func (g *Gauge) worthWatching(now clock.Time, delay time.Duration) bool {
	p := &g.phases
	pays := func(riseTo float64, wait time.Duration) bool {
		return (riseTo-p.level.mean)*delay.Seconds() > g.margin()*wait.Seconds()
	}
	if age := now.Sub(p.fell); p.dipping && !p.dips.early(age, g.sheet.Timing) && pays(p.high.mean, max(p.dips.length, age)) {
		return true
	}
	return pays(float64(g.sheet.Max), usualPhase)
}

// probeDelay returns how long a rise stays hidden from a node that has no margin.
func (g *Gauge) probeDelay() time.Duration {
	return probeAfter + 2*g.sheet.Sample + handOver(g.sheet.Timing)
}

// probeGap returns for how long the node may be pinned before it tries a margin. That is the
// longer, the less it could gain and the more often it has tried in vain.
func (g *Gauge) probeGap() time.Duration {
	l := g.phases.level
	room := max(float64(g.sheet.Max)-l.mean, 1) / float64(g.sheet.Span())
	first := time.Duration(float64(probeAfter) / math.Sqrt(room))
	return max(first, min(first<<min(l.probes, 2), longestProbeGap-2*handOver(g.sheet.Timing)))
}
