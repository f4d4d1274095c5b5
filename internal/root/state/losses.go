package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// A meter sees more than the nodes' sensors do, by the loss in their supplies. A reader's load has that loss for the limit that the reader
// last heard of. Only the roots know of a raise in time, so the entry that raises a limit raises the load with it.

// Losses says how a load grows with its limit.
type Losses struct {
	PPM         int64       `cbor:"1,keyasint,omitempty"` // the millionths by which the meter sees more than the sensors
	For         power.Watts `cbor:"2,keyasint,omitempty"` // the limit whose losses the load has
	FallbackFor power.Watts `cbor:"3,keyasint,omitempty"` // and its fallback
}

func (l *Losses) lack(limit power.Watts) bool { return l.PPM != 0 && limit > min(l.For, l.FallbackFor) }

// cover raises a load and its fallback to have the losses under a limit.
func (l *Losses) cover(limit power.Watts, load, fallback *power.Watts) {
	raise := func(watts, since *power.Watts) {
		if limit > *since {
			whole := power.Watts(1_000_000 + l.PPM)
			*watts, *since = min(*watts+((limit-*since)*power.Watts(l.PPM)+whole-1)/whole, power.Max), limit
		}
	}
	raise(load, &l.For)
	raise(fallback, &l.FallbackFor)
}

// followLosses comes after each entry's own change, and before the offers are fitted to that.
func (s *State) followLosses(mayChangeCircuits bool) {
	changed := false
	for _, l := range s.Schedule.Loads {
		switch {
		case l.Meter.Losses.lack(s.Gross()):
			l.Meter.Losses.cover(s.Gross(), &l.Watts, &l.Fallback)
		case !mayChangeCircuits || !s.coverCircuits(&l):
			continue
		}
		s.Schedule.Loads, changed = with(s.Schedule.Loads, l), true
	}
	if changed {
		s.updateCeiling()
	}
}

// coverCircuits reports whether it has given the load a new table. A line has the losses under its circuit's own limit.
func (s *State) coverCircuits(l *Load) (changed bool) {
	for i := range l.Notes {
		if l.Notes[i].Losses.PPM == 0 {
			continue
		}
		if c := s.Circuit(l.Table[i].Circuit); c != nil && l.Notes[i].Losses.lack(c.Limit) {
			if !changed { // readers keep the old one
				l.Table, l.Notes, changed = slices.Clone(l.Table), slices.Clone(l.Notes), true
			}
			l.Notes[i].Losses.cover(c.Limit, &l.Table[i].Watts, &l.Table[i].Fallback)
		}
	}
	return changed
}
