package sim

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The checker's rule for ceilings: once one is called enforced, by the outcome of a reading or a
// limit or by the status, the ledger never passes it again unless the ceiling has risen or floors are found.

// metCeiling is what the checker knows of the ceilings that have been called enforced.
type metCeiling struct {
	lowest  power.Watts // 0 for none
	awaited []awaitedCeiling
	floors  power.Watts // reserved after the last entry, or found since
	until   int64       // the end of the schedule's window after the last entry
	wasFast bool        // some root's wall clock has been ahead
}

// awaitedCeiling is the highest that a reading or a named limit has left the machine since it was saved.
type awaitedCeiling struct {
	revision uint64
	watts    power.Watts
	limit    power.Watts // 0 for a reading
	name     string      // of that limit
}

func (m *metCeiling) excuse(found power.Watts) { m.lowest, m.floors = m.lowest+found, m.floors+found }

// fastClockIsOutvoted reports whether the last entry took the schedule's time back from a wall clock that was ahead.
func (c *checker) fastClockIsOutvoted() bool {
	m, before := &c.met, c.met.until
	m.wasFast = m.wasFast || slices.ContainsFunc(c.roots, func(r *rootProcess) bool { return r.clockError > 0 })
	m.until = c.state.Schedule.Window.Until
	return m.wasFast && m.until < before
}

// checkMetCeilings is called after each entry, with its request if that took effect.
func (c *checker) checkMetCeilings(r *state.Request) {
	s, m := c.state, &c.met
	switch {
	case r == nil:
	case r.Kind == state.SetLoad:
		m.awaited = append(m.awaited, awaitedCeiling{revision: s.Revision})
	case r.Kind == state.AddLimit, r.Kind == state.ChangeLimit:
		l, _ := s.Schedule.LimitAfter(r)
		if l.Rise = (state.Rise{}); l.Circuit == "" {
			m.awaited = append(m.awaited, awaitedCeiling{revision: s.Revision, name: r.Name, limit: l.Lowest(s.Schedule.Window)})
		}
	}
	meet := func(watts power.Watts) { m.lowest = max(min(cmp.Or(m.lowest, power.Max), watts), s.Ceiling()) }
	meet(power.Max)
	outvoted := c.fastClockIsOutvoted()
	for i := range m.awaited {
		a := &m.awaited[i]
		if s.Floors() > s.Ceiling() { // an earlier ceiling is no excuse for one that cannot be met
			a.watts = 0
		}
		if l, found := s.Schedule.Limit(a.name); found && outvoted && l.From > s.Schedule.Window.Until { // its ramp recedes
			a.limit = max(a.limit, l.Lowest(s.Schedule.Window))
		}
		a.watts = max(a.watts, s.Ceiling(), a.limit-s.Schedule.Loaded)
	}
	m.awaited = slices.DeleteFunc(m.awaited, func(a awaitedCeiling) bool {
		outcome := s.Outcome(a.revision)
		if outcome.Enforced {
			meet(a.watts)
		}
		return outcome != state.Outcome{}
	})
	if aside := s.Overdraws().SetAside; aside > 0 && s.Floors() > m.floors && s.Floors()+aside > s.Ceiling() && !s.Recovering {
		c.fail("cap", "floors rose to %d W beside overdraws of %d W, under a ceiling of %d W", s.Floors(), aside, s.Ceiling())
	}
	m.floors = s.Floors()
	committed := s.Floors() + s.Held()
	if committed+s.Promised() <= s.Ceiling() {
		meet(s.Ceiling())
	}
	if committed > m.lowest {
		c.fail("cap_change", "the ledger holds %d W, after a ceiling of %d W was called enforced", committed, m.lowest)
	}
}
