package redfish

import (
	"errors"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
)

// measured returns the sum of the sensors that gave a reading, and a bit for each of them.
func (s *shape) measured(v view) (draw power.Watts, covers uint64) {
	for i, state := range v {
		if state.Draw > 0 {
			draw, covers = draw+state.Draw, covers|1<<(i%64)
		}
	}
	return draw, covers
}

// reading adds up a view. A part whose sensor has failed counts at the most that it can draw.
func (s *shape) reading(v view, sensor func(power.Watts) (most power.Watts)) device.Reading {
	r := device.Reading{Rest: s.rest}
	r.Counted, r.Covers = s.measured(v)
	r.Draw = r.Counted + s.rest
	var held bool
	var unused power.Watts
	for i, l := range s.Limits {
		limit := allows(l, v[i])
		switch {
		case v[i].Draw == 0:
			guess := max(l.Range.Max-limit, 1) // With none, the reading would pass for proof that the limit holds.
			r.Incomplete, r.Draw, r.Guessed = true, r.Draw+limit+guess, r.Guessed+guess
		case sensor(v[i].Draw) >= limit-limit/50:
			held = true
		default:
			unused += limit - v[i].Draw
		}
	}
	if held { // The limits move together, so the part that is held gets more only if the others do.
		r.Tied = unused
	}
	return r
}

// sample makes a reading of the last view. A BMC that cannot be read gives none, unless its node must be counted as uncapped.
func (d *driver) sample(at clock.Time) {
	r := device.Reading{Incomplete: true}
	if d.remote.trials == nil || d.off { // A node that boots counts as a new one.
		d.remote.trials = trials{}
	}
	if d.view != nil {
		r = d.shape.reading(d.view, d.Sheet.MostDrawn)
		if r.At = at; !d.watches() {
			d.remote.trials.follow(&r, d.shape, d.view, d.Sheet)
		}
		d.tell(&d.sensing, map[bool]error{true: errNoReading}[r.Incomplete && !d.off])
	}
	if d.watches() {
		d.pretend(&r, at)
	} else if err := d.ungoverned(at); err != nil {
		// The node goes on drawing the higher limit for a while after it is mended.
		d.ungovernedUntil = now().Add(lease.Landing(d.Sheet.Timing) + lease.Settling(d.Sheet.Settle+d.Sheet.Window) + d.Sheet.Sample)
		d.tell(&d.governing, err)
	} else if at >= d.ungovernedUntil {
		d.tell(&d.governing, nil)
	}
	if r.At, r.Ungoverned = at, at < d.ungovernedUntil; d.view != nil || r.Ungoverned {
		d.found.reading = r
	}
}

var errNoReading = errors.New("the reading is missing, null or 0 W")

// pretend takes off a watched node's reading what its setting would have withheld, as the guard does. Its energy stays the real one.
func (d *driver) pretend(r *device.Reading, at clock.Time) {
	setting := d.found.landed.At(at)
	r.Tied, r.Retiring = 0, d.remote.rack.config.Retired != nil
	if r.Incomplete {
		r.Guessed = max(r.Draw-setting, 1)
		return
	}
	r.Withheld = max(r.Draw-setting, 0)
	r.Draw -= r.Withheld
}
