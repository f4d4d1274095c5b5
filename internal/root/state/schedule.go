package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// Schedule is what lowers the ceiling under the cap: named limits and other loads. Its lists
// are replaced whole, so a reader may keep them.
type Schedule struct {
	Limits []NamedLimit `cbor:",omitempty"` // by name
	Loads  []Load       `cbor:",omitempty"` // by name
	Ramp   power.Rate   `cbor:",omitempty"` // how fast the machine's draw may rise; 0 for no bound
	Band   power.Watts  `cbor:",omitempty"` // by how much it may rise beyond that, in any period
	Ended  []NamedLimit `cbor:",omitempty"` // oldest first, and never changed in place; see spells.go

	// Now holds the true time at which the last entry that told it was proposed. Window begins just
	// before it, and ends after any lease that is renewed by then has run out and settled. Whatever
	// holds anywhere in Window holds now. Both are zero until the schedule is first used.
	Now, Window calendar.Period `cbor:",omitzero"`

	Lowest  power.Watts `cbor:",omitempty"` // of the limits in Window; 0 for none
	Binding string      `cbor:",omitempty"` // that limit
	Loaded  power.Watts `cbor:",omitempty"` // the most that the loads take in Window

	Promises []Promise `cbor:",omitempty" format:"7"` // by limit

	Outcomes ReadingOutcomes `cbor:",omitempty"`
}

// Active reports whether the state needs to know the time.
func (sc *Schedule) Active() bool { return len(sc.Limits)+len(sc.Loads) > 0 || sc.Ramp != 0 }

// Used reports whether it ever has.
func (sc *Schedule) Used() bool { return sc.Now.Until != 0 }

// Ceiling returns what the machine is held under: the lowest of the cap and the limits, less the loads.
func (m *Machine) Ceiling() power.Watts { return max(m.Gross()-m.Schedule.Loaded, 0) }

// Gross returns the ceiling before the loads are taken off.
func (m *Machine) Gross() power.Watts { return min(m.Cap, cmp.Or(m.Schedule.Lowest, m.Cap)) }

// BindingLimit returns the limit that is under the cap and all others, or "".
func (m *Machine) BindingLimit() string {
	if m.Gross() < m.Cap {
		return m.Schedule.Binding
	}
	return ""
}

// updateCeiling follows every change of the limits, the loads or the window.
func (s *State) updateCeiling() {
	s.applySchedule()
	s.markReplaced(s.Schedule.hasLifted)
}

func (s *State) applySchedule() {
	sc := &s.Schedule
	ramp, found := sc.Limit(CapRamp)
	arrived := found && ramp.fallsToCap() && ramp.From <= sc.Window.Until
	if arrived {
		s.Cap, sc.Limits = ramp.Watts, without(sc.Limits, CapRamp)
		for i, p := range s.Pending {
			if p.Limit == CapRamp && p.Arrived == 0 && s.Format() >= Format5 {
				s.Pending[i].Arrived = sc.Now.Until
			}
		}
	}
	s.raiseTops()
	over := func(l NamedLimit) bool { return s.spent(l) && l.Lowest(sc.Window) >= l.Top }
	if slices.ContainsFunc(sc.Limits, over) {
		for _, l := range sc.Limits {
			if over(l) {
				s.endSpell(l)
			}
		}
		sc.Limits = slices.DeleteFunc(slices.Clone(sc.Limits), over)
	}
	sc.sum()
	for _, c := range s.limitCircuits() {
		s.touchCircuit(c)
	}
	s.followRisingRamps()
	s.startComingWaits()
	sc.endPromises()
}

// spent reports whether a limit has ended, and risen past the present cap.
func (s *State) spent(l NamedLimit) bool {
	return l.Ended(s.Schedule.Window) && l.Lowest(s.Schedule.Window) >= cmp.Or(s.Cap, s.Feed)
}

// raiseTops keeps a rise going under a cap that is lowered, as that cap may be put back at any time.
func (s *State) raiseTops() {
	for _, l := range s.Schedule.Limits {
		if s.Format() >= Format5 && l.Ramp != 0 && l.Name != CapRamp && l.Top < s.Cap {
			l.Top = s.Cap
			s.Schedule.Limits = with(s.Schedule.Limits, l)
		}
	}
}

// hasLifted reports whether p added a limit that has since ended, or risen above what p waits for.
func (sc *Schedule) hasLifted(p Pending) bool {
	l, found := sc.Limit(p.Limit)
	return p.Kind == AddLimit && (!found || l.Lowest(sc.Window) > p.Cap)
}

// followRisingRamps is for a limit that was added while its ramp was rising, as a daily one may be after its
// hours. All that it asks for until its next start is that ramp, so the ramp's own rise does not replace it.
// A limit that still waits when it starts has to be met in full, and the rise after its end does replace it.
func (s *State) followRisingRamps() {
	for i, p := range s.Pending {
		if l, found := s.Schedule.Limit(p.Limit); found && p.Kind == AddLimit && p.Cap > l.Watts {
			lowest := l.Lowest(s.Schedule.Window)
			if s.Pending[i].Cap = max(p.Cap, lowest); lowest == l.Watts {
				s.Pending[i].Cap = l.Watts
			}
		}
	}
}

// sum works out Lowest, Binding and Loaded.
func (sc *Schedule) sum() {
	sc.Binding, sc.Lowest = sc.LowestOn("")
	sc.Loaded = sc.allTake(Now)
}

// During returns the schedule with the limits of another window. The loads stay as they are now.
func (sc Schedule) During(window calendar.Period) Schedule {
	sc.Window = window
	sc.Binding, sc.Lowest = sc.LowestOn("")
	return sc
}

// CeilingAfter returns the ceiling once a request is in full effect, if nothing else has changed by then.
func (m *Machine) CeilingAfter(r *Request) power.Watts { return m.After(r).Ceiling() }

// After returns the cap, the limits and the loads once a request is in full effect.
func (m *Machine) After(r *Request) *Machine {
	m = new(*m)
	sc := &m.Schedule
	switch r.Kind {
	case SetCap:
		m.Cap, sc.Limits = r.Watts, without(sc.Limits, CapRamp)
	case AddLimit, ChangeLimit:
		old, existed := sc.Limit(r.Name)
		if l, found := sc.LimitAfter(r); existed && old.touches(sc.Window) && !l.touches(sc.Window) {
			sc.Limits = without(sc.Limits, r.Name)
		} else if found {
			sc.Limits = with(sc.Limits, NamedLimit{Name: l.Name, Circuit: l.Circuit, Watts: l.Watts, Times: Times{Until: calendar.Forever}})
		}
	case RemoveLimit:
		sc.Limits = without(sc.Limits, r.Name)
	case SetLoad:
		sc.Loads = with(sc.Loads, Load{Name: r.Name, Watts: r.Watts, Meter: r.Meter})
	case RemoveLoad:
		sc.Loads = without(sc.Loads, r.Name)
	default:
	}
	loaded := sc.Loaded
	if sc.sum(); r.Kind != SetLoad && r.Kind != RemoveLoad { // in a later window, today's readings would have run out
		sc.Loaded = loaded
	}
	return m
}

func (s *State) planSchedule(r *Request) (func(), *Refusal) {
	switch r.Kind {
	case AddLimit:
		return s.planAddLimit(r)
	case RemoveLimit:
		return s.planRemoveLimit(r)
	case ConfirmLimits:
		return s.confirmLimits, nil
	case SetLoad:
		return s.planLoad(r, s.loadAfter(r))
	case RemoveLoad:
		return s.planRemoveLoad(r.Name)
	default:
		return func() { s.setRamp(r.Ramp, r.Band) }, cmp.Or(checkRamp(r.Ramp), checkBand(r))
	}
}

// confirmLimits takes an operator's word that a recovery has left the schedule as it should be.
func (s *State) confirmLimits() {
	s.Doubts &^= DoubtLimits
	s.touchAllCircuits()
}

func checkRamp(rate power.Rate) *Refusal {
	if rate < 0 || rate > power.MaxRate {
		return refuse(Invalid, "a ramp must be from %v to %v, not %v", power.Rate(1), power.MaxRate, rate)
	}
	return nil
}
