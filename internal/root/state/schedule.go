package state

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// These are in seconds, as all of a Schedule's times are.
const (
	// loweringTime is how long a lease may outlast the renewal that the root last confirmed.
	loweringTime = 5
	// clockError is how far a clock that counts as right may be from the true time.
	clockError = 1
	// commitTime is how far the log's time may lag behind the clocks before leases are held up.
	commitTime = 1
)

// Schedule is what lowers the ceiling under the cap: named limits and other loads. Its lists
// are replaced whole, so a reader may keep them.
type Schedule struct {
	Limits []NamedLimit `cbor:",omitempty"` // by name
	Loads  []Load       `cbor:",omitempty"` // by name
	Ramp   power.Rate   `cbor:",omitempty"` // how fast the machine's draw may rise; 0 for no bound

	// Now holds the true time at which the last entry that told it was proposed. Window begins just
	// before it, and ends after any lease that is renewed by then has run out and settled. Whatever
	// holds anywhere in Window holds now. Both are zero until the schedule is first used.
	Now, Window calendar.Period `cbor:",omitzero"`

	Lowest  power.Watts `cbor:",omitempty"` // of the limits in Window; 0 for none
	Binding string      `cbor:",omitempty"` // that limit
	Loaded  power.Watts `cbor:",omitempty"` // the most that the loads take in Window

	Outcomes ReadingOutcomes `cbor:",omitempty"`

	InDoubt bool `cbor:",omitempty"` // a change may have been lost, so nothing is leased until an operator confirms it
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

// NeedsTime reports whether the request must carry Now.
func (r *Request) NeedsTime() bool {
	return r.Denied == "" && (r.Kind == AddLimit || r.Kind == SetLoad || r.Ramp != 0)
}

// notice returns how long before its start a limit is applied. A lease that is renewed 4 s before
// would otherwise still be drawn after the start, if the roots or its manager died in between.
func (s *State) notice() int64 {
	var settle time.Duration
	for _, e := range s.Enclaves {
		settle = max(settle, e.Settle())
	}
	return loweringTime + int64((settle+time.Second-1)/time.Second) + clockError + commitTime
}

func (s *State) windowAt(now calendar.Period) calendar.Period {
	return calendar.Period{From: now.From - clockError, Until: now.Until + s.notice()}
}

// Covers reports whether a lease that is renewed now, under the present ceiling, breaks no coming limit or fallback.
func (s *State) Covers(now calendar.Period) bool {
	sc := &s.Schedule
	if now.Until <= sc.Now.Until+commitTime {
		return true
	}
	// Each counts by itself: one that a lower limit hides would show as soon as that was removed.
	ahead := calendar.Period{From: sc.Window.From, Until: s.windowAt(now).Until}
	falls := func(l NamedLimit) bool { return l.Lowest(ahead) < min(l.Lowest(sc.Window), s.Feed) }
	rises := func(l Load) bool { return l.Most(ahead) > l.Most(sc.Window) }
	return !slices.ContainsFunc(sc.Limits, falls) && !slices.ContainsFunc(sc.Loads, rises)
}

// After returns what Now would be after an entry with that time. Bounds that only waver do not take it
// back, or limits would flicker. Those that contradict it do, as when wrong clocks have been put right.
func (sc *Schedule) After(now calendar.Period) calendar.Period {
	const waver = 2
	if sc.Now.From <= now.Until+waver {
		now.From = max(now.From, sc.Now.From)
	}
	if sc.Now.Until <= now.Until+waver {
		now.Until = max(now.Until, sc.Now.Until)
	}
	return now
}

// tellTime comes before the rest of its entry. A zero time says nothing.
func (s *State) tellTime(now calendar.Period) {
	if now.Until == 0 {
		return
	}
	sc := &s.Schedule
	sc.Now = sc.After(now)
	if window := s.windowAt(sc.Now); window != sc.Window {
		sc.Window = window
		s.reckon()
	}
}

// reckon follows every change of the limits, the loads or the window.
func (s *State) reckon() {
	sc := &s.Schedule
	if ramp, found := sc.Limit(CapRamp); found && ramp.Until == calendar.Forever && ramp.From <= sc.Window.Until {
		s.Cap, sc.Limits = ramp.Watts, without(sc.Limits, CapRamp)
	}
	over := func(l NamedLimit) bool { return l.Ended(sc.Window) && l.Lowest(sc.Window) >= cmp.Or(s.Cap, s.Feed) }
	if slices.ContainsFunc(sc.Limits, over) {
		sc.Limits = slices.DeleteFunc(slices.Clone(sc.Limits), over)
	}
	sc.sum()
	s.markReplaced(func(p Pending) bool {
		l, found := sc.Limit(p.Limit)
		return p.Kind == AddLimit && (!found || l.Lowest(sc.Window) > p.Cap)
	})
}

// sum works out Lowest, Binding and Loaded.
func (sc *Schedule) sum() {
	sc.Lowest, sc.Binding, sc.Loaded = 0, "", 0
	for _, l := range sc.Limits {
		if watts := l.Lowest(sc.Window); watts < cmp.Or(sc.Lowest, power.Max) {
			sc.Lowest, sc.Binding = watts, l.Name
		}
	}
	for _, l := range sc.Loads {
		sc.Loaded += l.Most(sc.Window)
	}
}

// CeilingAfter returns the ceiling once a request is in full effect, if nothing else has changed by then.
func (m *Machine) CeilingAfter(r *Request) power.Watts {
	m = new(*m)
	sc := &m.Schedule
	switch r.Kind {
	case SetCap:
		m.Cap, sc.Limits = r.Watts, without(sc.Limits, CapRamp)
	case AddLimit:
		m.Cap = min(m.Cap, r.Watts)
	case RemoveLimit:
		sc.Limits = without(sc.Limits, r.Name)
	case SetLoad:
		sc.Loads = with(sc.Loads, Load{Name: r.Name, Watts: r.Watts})
	case RemoveLoad:
		sc.Loads = without(sc.Loads, r.Name)
	default:
	}
	sc.sum()
	return m.Ceiling()
}

// Tightest returns the lowest limit that is or will be in effect, or "" and the cap, and what the loads take if every meter is silent.
func (m *Machine) Tightest() (name string, limit, loads power.Watts) {
	name, limit = m.BindingLimit(), m.Gross()
	for _, l := range m.Schedule.Limits {
		if l.Watts < limit && !l.Ended(m.Schedule.Window) {
			name, limit = l.Name, l.Watts
		}
	}
	for _, l := range m.Schedule.Loads {
		loads += l.WhenSilent()
	}
	return name, limit, loads
}

func (s *State) planSchedule(r *Request) (func(), *Refusal) {
	switch r.Kind {
	case AddLimit:
		return s.planAddLimit(r)
	case RemoveLimit:
		return s.planRemoveLimit(r.Name)
	case ConfirmLimits:
		return s.confirmLimits, nil
	case SetLoad:
		return s.planLoad(r)
	case RemoveLoad:
		return s.planRemoveLoad(r.Name)
	default:
		return func() { s.Schedule.Ramp = r.Ramp }, checkRamp(r.Ramp)
	}
}

// confirmLimits takes an operator's word that a recovery has left the schedule as it should be.
func (s *State) confirmLimits() {
	s.Schedule.InDoubt = false
	s.touchAllCircuits()
}

func checkRamp(rate power.Rate) *Refusal {
	if rate < 0 || rate > power.MaxRate {
		return refuse(Invalid, "a ramp must be from %v to %v, not %v", power.Rate(1), power.MaxRate, rate)
	}
	return nil
}

// named is an item of a Schedule's lists.
type named interface{ name() string }

func find[T named](list []T, name string) (item T, found bool) {
	i := slices.IndexFunc(list, func(item T) bool { return item.name() == name })
	if i < 0 {
		return item, false
	}
	return list[i], true
}

func without[T named](list []T, name string) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return item.name() == name })
}

func with[T named](list []T, item T) []T {
	list = append(without(list, item.name()), item)
	slices.SortFunc(list, func(a, b T) int { return cmp.Compare(a.name(), b.name()) })
	return list
}
