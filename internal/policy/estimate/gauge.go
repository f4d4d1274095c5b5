// Package estimate works out what nodes want from what their sensors show. A mistake
// here wastes watts but cannot break the cap.
package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// These are fractions of a node's range.
const (
	// margin is left above a reading, so that noise does not look like a rise.
	margin = 0.01
	// probe is added for a node that looks throttled.
	probe = 0.2
)

// Sample is a reading, with the settings that it was taken under.
type Sample struct {
	At        clock.Time
	Draw      power.Watts
	Throttled bool        // as the sensor says, if it has a flag
	Lowest    power.Watts // setting in its window
	Highest   power.Watts // bound in its window
}

// Gauge estimates one node's want: its reading plus a margin, or a large probe if it
// looks throttled.
type Gauge struct {
	sheet  datasheet.Sheet
	belief wire.Belief
	since  clock.Time // readings from before this are of another job
}

// NewGauge returns the gauge of a node that has not been measured.
func NewGauge(now clock.Time, sheet datasheet.Sheet) Gauge {
	return Gauge{sheet: sheet, belief: wire.Belief{Want: sheet.Max, Idle: sheet.Min}, since: now}
}

// Belief returns the estimate.
func (g *Gauge) Belief() wire.Belief { return g.belief }

// SetJob starts afresh if the node's job has changed.
func (g *Gauge) SetJob(now clock.Time, job uint32) {
	if job != g.belief.Job {
		g.belief, g.since = Assume(g.belief, job, g.sheet.Range), now
	}
}

// Observe takes in a sample.
func (g *Gauge) Observe(s Sample) {
	if s.At.Add(-g.sheet.Window) < g.since {
		return
	}
	switch pinned := s.Throttled || !g.sheet.Flag && s.Draw >= s.Lowest-g.doubt(s.Lowest); {
	case !pinned:
		g.belief.Want = min(s.Draw+g.margin(s.Draw), g.sheet.Max)
	case s.Lowest >= g.belief.Want-g.doubt(s.Lowest)-g.part(margin):
		g.belief.Want = min(s.Lowest+g.part(probe), g.sheet.Max)
	}
}

// News reports whether a manager that has heard of that want should be told the new one.
func (g *Gauge) News(heard, setting power.Watts) bool {
	want := g.belief.Want
	return max(want-heard, heard-want) > max(g.doubt(want), g.part(margin)/2, (setting-max(want, heard))/4)
}

func (g *Gauge) margin(draw power.Watts) power.Watts {
	if g.sheet.Flag {
		return g.doubt(draw)
	}
	return 2*g.doubt(draw) + g.part(margin)
}

func (g *Gauge) doubt(w power.Watts) power.Watts {
	return power.Watts(float64(w) * (g.sheet.Error + g.sheet.Bias))
}

func (g *Gauge) part(fraction float64) power.Watts {
	return power.Watts(float64(g.sheet.Span()) * fraction)
}

// Assume returns what to believe of a node whose job has changed, until it is measured.
func Assume(old wire.Belief, job uint32, r datasheet.Range) wire.Belief {
	if job == 0 {
		return wire.Belief{Want: old.Idle, Idle: old.Idle}
	}
	return wire.Belief{Job: job, Want: r.Max, Idle: old.Idle}
}
