// Package estimate works out what nodes want from what their sensors show. A mistake
// here wastes watts but cannot break the cap.
//
// A node's demand is taken to be a level with noise about it. The level changes when the
// job changes phase, and a fall that is expected to be undone is a dip. Each agent's Gauge
// learns these for its own node. A manager's Job lets the nodes of one job profit from
// what the first of them have seen, and its Patience learns what no single node lives to see.
package estimate

import (
	"cmp"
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
	peaks    peaks
	starts   starts
	since    clock.Time // readings from before this are of another job
	last     reading
	pinned   int // the job's latest readings that were pinned, in a row
	// Until wary the node probes often, since a probe has lately found it throttled.
	wary  clock.Time
	gain  gain
	cycle cycle
}

// NewGauge returns the gauge of a node that has not been measured.
func NewGauge(now clock.Time, sheet datasheet.Sheet) Gauge {
	// Readings whose windows mostly overlap would show a step as a slow slope, so some are skipped.
	sheet.Sample = max((sheet.Window / 2).Truncate(sheet.Sample), sheet.Sample)
	return Gauge{
		sheet: sheet, phases: newPhases(sheet, float64(sheet.Max)), since: now,
		peaks: newPeaks(sheet, false), gain: gain{sensor: sheet.Sensor}, cycle: newCycle(sheet.Timing),
		belief: wire.Belief{Want: sheet.Max, Peak: sheet.Max, Idle: sheet.Min},
	}
}

// Belief returns the estimate.
func (g *Gauge) Belief() wire.Belief { return g.belief }

// Throttled reports whether the last readings show the node held clearly under its demand. A want above
// the setting does not show that, since it may be a guess or have a margin. With no flag, one pinned reading
// does not either: a setting that was low for a moment of its window is enough for that.
func (g *Gauge) Throttled() bool {
	lacks := min(g.phases.level.mean, float64(g.sheet.Max)) - g.last.setting
	shown := g.pinned > 1 || g.pinned == 1 && g.sheet.Flag
	return shown && wire.Throttled(power.Watts(lacks), g.sheet.Span())
}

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
	g.belief, g.since, g.pinned = Assume(g.belief, job, g.sheet.Range), now, 0
	guess := float64(g.belief.Want)
	if job != 0 {
		g.starts.begin(now)
	}
	if job != 0 && g.belief.Want < g.sheet.Max {
		guess /= startMargin(g.sheet.Sensor)
	}
	g.phases, g.peaks = newPhases(g.sheet, guess), newPeaks(g.sheet, g.belief.Want == g.sheet.Max)
}

// SetCycle says what the root leader's clock reads now.
func (g *Gauge) SetCycle(now clock.Time, root time.Duration) {
	g.cycle.ahead = root - now.Sub(0)
}

// Assume returns what to believe of a node whose job has changed, until it is measured.
func Assume(old wire.Belief, job uint32, r datasheet.Range) wire.Belief {
	if job == 0 {
		return wire.Belief{Want: old.Idle, Peak: old.Idle, Idle: old.Idle, Start: old.Start}
	}
	return wire.Belief{Job: job, Want: min(cmp.Or(old.Start, r.Max), r.Max), Peak: r.Max, Idle: old.Idle, Start: old.Start}
}

// Observe takes in a sample.
func (g *Gauge) Observe(s Sample) {
	if s.At.Add(-g.sheet.Window) < g.since || s.At.Sub(g.last.at).Abs() < g.sheet.Window*2/5 {
		return
	}
	s.Draw = min(max(s.Draw, (g.sheet.Min+1)/2), 2*g.sheet.Max) // whatever a broken sensor says
	g.calibrate(s)
	r := read(s, g.sheet.Sensor, g.gain.least())
	hasMargin := r.setting >= math.Floor(g.clearOfNoise())
	newCycle := g.cycle.begins(r.at)
	extra := g.cycle.extraProbesBegin(r.at) && !g.seemsIdle()
	g.timeProbe(r, extra || newCycle && !g.cycle.none)
	outgrown := r.pinned && hasMargin && s.Lowest < g.sheet.Max
	before := g.phases.level
	g.phases.observe(r, g.last, outgrown)
	if before.measured && before.probe.on && g.phases.level.mean > before.mean+g.phases.step()/2 {
		g.wary = r.at.Add(waryFor)
	}
	g.peaks.observe(read(s, g.sheet.Sensor, 1-g.sheet.Bias), newCycle, g.phases.level.measured) // a gain that is too high would look like a clipped swing
	g.learnIdle(r)
	g.learnStart(r)
	g.publish(r)
	if g.last, g.pinned = r, g.pinned+1; !r.pinned {
		g.pinned = 0
	}
}

func (g *Gauge) learnIdle(r reading) {
	if g.belief.Job != 0 || r.pinned {
		return
	}
	if draw := max(power.Watts(r.watts), g.sheet.Min); !g.idleSeen || draw < g.belief.Idle {
		g.belief.Idle, g.idleSeen = draw, true
	}
}

func (g *Gauge) learnStart(r reading) {
	if g.belief.Job != 0 {
		g.starts.observe(g.phases.level, g.peaks.held)
	}
	g.belief.Start = g.starts.want(r.at, g.belief.Start, g.sheet)
}

func (g *Gauge) publish(r reading) {
	p, most := &g.phases, float64(g.sheet.Max)
	want, searching := min(g.want(r), most), g.peaks.stage != watching
	dip, watch := p.dipping && !p.ridingOut(r.at) && !searching, 0.0
	if dip && !p.strides.striding() && !p.noise.trackable(g.sheet.Device) {
		watch = max(want-g.probe(), 0)
	}
	moved := math.Abs(want-float64(g.belief.Want)) > worthTelling*p.amplitude()
	moved = moved || math.Abs(watch-float64(g.belief.Watch)) > spareMargin*p.amplitude()
	moved = moved || g.yields(r) && want < float64(g.belief.Want)
	if moved || dip != g.belief.Dip || searching || want == most {
		peak := max(max(p.high.mean, p.level.mean)+g.margin(), g.peaks.want)
		g.belief.Want, g.belief.Peak = power.Watts(want), power.Watts(min(peak, most))
		g.belief.Dip, g.belief.FirstDip = dip, dip && p.dips.count == 0
		g.belief.Watch = power.Watts(watch)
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
	case g.peaks.stage != watching:
		return g.peaks.want
	case p.ridingOut(r.at):
		return p.high.mean
	case g.yields(r):
		return g.surelyUsed(r, tracking)
	case tracking && r.pinned && !g.last.pinned && p.noise.wide(g.sheet.Sensor):
		return r.setting + firstTry*(float64(g.sheet.Max)-r.setting)
	case g.needsMargin(r, tracking):
		return max(p.level.mean+g.margin(), g.probe())
	case tracking:
		return r.watts + 2*clearance(r.watts, g.sheet.Sensor)
	default:
		return g.probe()
	}
}
