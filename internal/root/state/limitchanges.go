package state

import (
	"cmp"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// maxWaitsPerLimit is how many changes of one limit may wait at once. A system that keeps changing a
// limit which cannot be met would otherwise fill the list of pending changes.
const maxWaitsPerLimit = 4

// Rise is where the ramp of a limit stood when the limit was last changed. The ceiling climbs from there at the ramp's rate.
type Rise struct {
	Watts power.Watts
	Since int64

	// Whole is set if it stands for all that came before Since, as it does from format 5 on. The rise after
	// an earlier period is then not worked out again from the limit's new watts, hours and rate.
	Whole bool `cbor:",omitempty"`
}

func (r Rise) at(t int64, ramp power.Rate) power.Watts {
	if r.Watts == 0 || ramp == 0 {
		return power.Max
	}
	return min(r.Watts+ramp.Over(max(t-r.Since, 0)), power.Max)
}

// covers reports whether r stands for the rise after a period.
func (r Rise) covers(p calendar.Period) bool { return r.Whole && p.Until <= r.Since }

// LimitAfter returns the limit that a request adds or changes, as the request would leave it.
func (sc *Schedule) LimitAfter(r *Request) (l NamedLimit, found bool) {
	if r.Kind == AddLimit {
		return r.NewLimit(), true
	}
	l, found = sc.Limit(r.Name)
	if r.Kind != ChangeLimit || !found {
		return NamedLimit{}, false
	}
	if r.Watts != 0 {
		l.Watts, l.Share = r.Watts, r.Share
	}
	l.Ramp, l.Reason = cmp.Or(r.Ramp, l.Ramp), cmp.Or(r.Reason, l.Reason)
	if t := r.Times; t != nil {
		l.Times = l.amended(t)
		if t.Until != 0 || t.For != 0 {
			l.Left = 0
		}
	}
	return l, true
}

// amended returns the times with the parts that a change gives. In a change, hours that last all day give only their days.
func (t Times) amended(change *Times) Times {
	t.From, t.Until = cmp.Or(change.From, t.From), cmp.Or(change.Until, t.Until)
	if change.For != 0 {
		t.Until = t.From + change.For
	}
	if change.Daily != nil {
		hours, old := *change.Daily, cmp.Or(t.Daily, &calendar.Hours{})
		if hours.Days = cmp.Or(hours.Days, old.Days); hours.AllDay() {
			hours.Start, hours.End = old.Start, old.End
		}
		t.Daily = &hours
	}
	if change.Zone != "" {
		t.Zone, t.Offsets = change.Zone, change.Offsets
	}
	if t.Daily == nil {
		t.Offsets = nil
	}
	return t
}

// Simplified drops hours that leave out no time.
func (t Times) Simplified() Times {
	if t.Daily == nil || t.Daily.AllDay() && t.Daily.Days == calendar.EveryDay {
		t.Daily, t.Offsets = nil, nil
	}
	return t
}

// planChangeLimit asks whether the floors fit only if the limit is lowered. An event can then be
// prolonged although other loads have risen since it began.
func (s *State) planChangeLimit(r *Request) (func(), *Refusal) {
	sc := &s.Schedule
	old, refusal := s.limitToChange(r)
	l, _ := sc.LimitAfter(r)
	if s.Format() < Format5 && r.Times != nil {
		l.Times = l.Simplified()
	}
	switch {
	case refusal != nil:
	case old.Ended(sc.Window):
		refusal = refuse(Conflict, "limit %s has ended; add a new one under another name", l.Name)
	case l.Until <= l.From:
		refusal = refuse(Invalid, "limit %s would end no later than it starts; give both of its times", l.Name)
	case l.Ended(r.Now):
		refusal = refuse(Invalid, "by the roots' clocks, limit %s would be over already; to end it now, use `wattlease limit remove`", l.Name)
	case l.Watts < old.Watts:
		refusal = cmp.Or(l.check(r.Now), s.checkFloorsFit(&l))
	default:
		refusal = l.check(r.Now)
	}
	return func() {
		rise := Rise{Watts: old.Lowest(sc.Window), Since: sc.Window.From, Whole: s.Format() >= Format5}
		eased := l.Ramp != 0 && l.Lowest(sc.Window) > rise.Watts
		if eased {
			// A change that still waits for less would otherwise follow this rise, and be called enforced at its top.
			s.markReplaced(func(p Pending) bool { return p.Limit == l.Name && p.Cap < l.Lowest(sc.Window) })
		}
		if eased || l.Ramp != 0 && rise.Whole {
			l.Rise = rise
		}
		if s.Format() >= Format5 && (r.Reason != "" || !sameSpell(&old, &l)) {
			l.Editor = r.Actor
		}
		s.splitSpell(old, &l)
		s.boundWaitsFor(l.Name)
		s.saveLimit(l)
	}, refusal
}

func (s *State) boundWaitsFor(limit string) {
	waits := 0
	for _, p := range s.Pending {
		if p.Limit == limit {
			waits++
		}
	}
	s.markReplaced(func(p Pending) bool { return p.Limit == limit && waits >= maxWaitsPerLimit })
}
