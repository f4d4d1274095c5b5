package model

import (
	"math"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// Demand returns what a node would draw at a time if nothing limited it, and a later
// time before which that does not change. It is asked about the recent past too.
type Demand func(at clock.Time) (demand power.Watts, until clock.Time)

// Steady returns a demand that never changes.
func Steady(demand power.Watts) Demand {
	return func(clock.Time) (power.Watts, clock.Time) { return demand, clock.Never }
}

type demandSpan struct {
	from, until clock.Time
	watts       power.Watts
}

// SetDemand replaces the demand from now on.
func (d *Device) SetDemand(now clock.Time, demand Demand) {
	before := d.config.Demand
	d.demand = demandSpan{}
	d.config.Demand = func(at clock.Time) (power.Watts, clock.Time) {
		if at >= now {
			return demand(at)
		}
		watts, until := before(at)
		return watts, min(until, now)
	}
}

// Demand returns what the node would draw if nothing limited it.
func (d *Device) Demand(at clock.Time) power.Watts {
	if span := &d.demand; at < span.from || at >= span.until {
		span.from = at
		span.watts, span.until = d.config.Demand(at)
	}
	return d.demand.watts
}

// Sample returns what the sensor read at an instant, which is no more than the
// sheet's Sample before the last write landed. Asking again gives the same.
func (d *Device) Sample(at clock.Time) device.Reading {
	var counted float64
	if d.config.Window < d.config.Sample {
		counted, _ = d.meanDraw(at, d.config.Sample)
	}
	mean, throttled := d.meanDraw(at, d.config.Window)
	gain := 1.0
	if d.config.Error > 0 || d.bias != 0 {
		gain = 1 + d.bias + float64(d.config.Error*uniform(d.config.Seed, at))
	}
	return device.Reading{
		Draw: power.Watts(math.Round(mean * gain)), Counted: power.Watts(math.Round(counted * gain)),
		Throttled: throttled && d.config.Flag, At: d.config.Dial.Reading(at),
	}
}

// SteadyUntil returns a time before which, with no other write, hang or hold, an exact sensor of instants reads the same as at an instant.
func (d *Device) SteadyUntil(at clock.Time) clock.Time {
	if _, exact := d.config.Dial.(Exact); !exact || !d.config.ReadsExactly() {
		return at
	}
	d.Demand(at)
	_, until := d.bound(at)
	return min(until, d.demand.until)
}

// meanDraw also reports whether demand was above the bound at any time in the window.
func (d *Device) meanDraw(end clock.Time, window time.Duration) (mean float64, throttled bool) {
	if window == 0 {
		demand, bound := d.Demand(end), d.Bound(end)
		return float64(min(demand, bound)), demand > bound
	}
	var energy int64 // in nanojoules
	for at := end.Add(-window); at < end; {
		demand := d.Demand(at)
		bound, until := d.bound(at)
		until = min(until, d.demand.until, end)
		energy += int64(min(demand, bound)) * int64(until-at)
		throttled, at = throttled || demand > bound, until
	}
	return float64(energy) / float64(window), throttled
}

// uniform maps a seed and an instant to [-1, 1).
func uniform(seed uint64, at clock.Time) float64 {
	var source rand.PCG
	source.Seed(seed, uint64(at))
	return float64(source.Uint64()>>11)/(1<<52) - 1
}
