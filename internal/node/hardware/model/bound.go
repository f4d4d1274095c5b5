package model

import (
	"math"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// longAgo is before any true time, with room to subtract from it.
const longAgo = clock.Time(math.MinInt64 / 2)

// Step is a setting, which lasts until the next step or the device's deadline.
type Step struct {
	From    clock.Time
	Setting power.Watts
}

// WarmSensor fetches from memory what a sample needs, besides the recent settings.
func (d *Device) WarmSensor() { cache.Warm(&d.sensor) }

// Warm fetches the recent settings from memory.
func (d *Device) Warm() { cache.WarmAll(d.steps) }

func (d *Device) record(from clock.Time, setting power.Watts) {
	if d.steps[len(d.steps)-1].Setting != setting {
		d.steps = append(d.steps, Step{from, setting})
	}
}

// forget drops the steps that not even the latest sample can show.
func (d *Device) forget(now clock.Time) {
	horizon := now.Add(-d.config.Sample - max(d.config.Window, d.config.Sample) - d.config.Settle)
	old := 0
	for old+1 < len(d.steps) && d.steps[old+1].From <= horizon {
		old++
	}
	d.steps = d.steps[:copy(d.steps, d.steps[old:])]
}

// Setting returns the setting in force now.
func (d *Device) Setting(now clock.Time) power.Watts {
	if now < d.expires {
		return d.landed.Cap
	}
	return d.landed.Floor
}

// Bound returns the most that the node can draw now: its highest setting in the
// last Settle.
func (d *Device) Bound(now clock.Time) power.Watts {
	bound, _ := d.bound(now)
	return bound
}

// BoundSpan returns the bound now, and when it may next change if nothing is written.
func (d *Device) BoundSpan(now clock.Time) (power.Watts, clock.Time) { return d.bound(now) }

// BoundLasts returns how long the bound is sure not to fall, whatever is written next.
func (d *Device) BoundLasts(now clock.Time) time.Duration {
	present, at := d.bound(now)
	for at < now.Add(d.config.Settle) {
		bound, until := d.bound(at)
		if bound < present {
			return at.Sub(now)
		}
		at = until
	}
	return d.config.Settle
}

// Hold makes the node obey a limit from outside in place of its settings, or obey them
// again if that is 0. Writes still land and are read back, so only the sensor shows it.
func (d *Device) Hold(limit power.Watts) { d.hold = limit }

// bound returns the bound at a recent time, and when it may next change.
func (d *Device) bound(at clock.Time) (bound power.Watts, until clock.Time) {
	if d.hold > 0 {
		return d.hold, clock.Never
	}
	until = clock.Never
	if at < d.expires {
		until = d.expires
	} else {
		bound = d.landed.Floor
	}
	end := d.expires // of the step in hand
	for i := len(d.steps) - 1; i >= 0 && end > at.Add(-d.config.Settle); i-- {
		step := d.steps[i]
		if step.From > at {
			until = min(until, step.From)
		} else {
			bound = max(bound, step.Setting)
			until = min(until, settled(end, d.config.Settle))
		}
		end = step.From
	}
	return bound, until
}

// settled returns when a setting that ends at some time, or never, stops counting.
func settled(end clock.Time, settle time.Duration) clock.Time {
	return min(end, clock.Never.Add(-settle)).Add(settle)
}
