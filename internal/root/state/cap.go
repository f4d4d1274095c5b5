package state

import (
	"cmp"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

func (s *State) planCap(r *Request) (func(), *Refusal) {
	limit := r.Watts
	if limit > s.Feed {
		return nil, aboveFeed(limit, s.Feed)
	}
	if highest := s.highestCap(); limit > highest {
		return nil, refuse(Conflict, "this cluster is leaving its site, which reserves only %v for it; wait until it has left", highest)
	}
	loads := s.CapRoom(Lasting).Loads
	lowest := max(s.lowestInPlaceOf(s.Cap-s.Schedule.Loaded, s.Ceiling(), s.floors)+loads, 1) // 0 stands for a cap that nobody has named
	if limit < lowest {
		return nil, s.underFloors("", limit, lowest-loads, loads)
	}
	if r.Ramp != 0 && s.CapUnnamed() && s.frozen() { // the ramp would run out meanwhile
		return nil, refuse(Conflict, "a ramp cannot begin while a recovery holds the nodes at their floors; `wattlease status` says what that waits for")
	}
	if r.Ramp != 0 {
		return func() { s.rampCap(r) }, cmp.Or(checkRamp(r.Ramp), s.checkFallEnds(r))
	}
	return func() { s.setCap(SetCap, limit) }, nil
}

// checkFallEnds refuses a ramp of the cap whose end the calendar cannot name.
func (s *State) checkFallEnds(r *Request) *Refusal {
	if s.Format() >= Format5 && r.Now.Until+r.Ramp.Seconds(s.CapNow()-r.Watts) > calendar.Last {
		return refuse(Invalid, "at %v the cap would not fall from %v to %v before the year 2100; give a faster ramp", r.Ramp, s.CapNow(), r.Watts)
	}
	return nil
}

func (s *State) setCap(kind Kind, limit power.Watts) {
	s.awaitCap(Pending{Kind: kind, Cap: limit})
	s.endCapRamp(limit)
	s.Cap = limit
	// A backup from before a lowering of the feed would otherwise let the next cap pass the true one.
	if s.Doubts.Has(DoubtFeed) && limit != 0 {
		s.Feed, s.Doubts = limit, s.Doubts&^DoubtFeed
	}
}

// awaitCap makes a new cap pending, in the place of the lower ones that still are. A lowering that a raise
// has overtaken would otherwise be called enforced whenever the draw next happened to fit it.
func (s *State) awaitCap(next Pending) {
	s.markReplaced(func(p Pending) bool {
		undone := p.Cap != 0 && p.Cap < next.Cap
		return p.Kind.setsCap() && (undone || s.pendingIsFull())
	})
	next.Revision = s.Revision
	s.Pending = append(s.Pending, next)
}

// awaitsCap reports whether p set a cap or a named limit that is not yet in force. machine is the cap's budget.
func (s *State) awaitsCap(p Pending, machine budget) bool {
	if !p.Kind.setsCap() && p.Kind != AddLimit || p.Circuit != "" {
		return false
	}
	if s.OnItsRamp(p) || s.Recovering {
		return true
	}
	return p.Cap != 0 && !s.meet(s.ceilingOf(p), machine) // a cap of 0, which nobody has named, holds once a recovery is over
}

// AwaitsCuts reports whether the ledger has yet to fit the cap, the named limit or the ramp that p set, beside what distrusted devices may draw.
func (s *State) AwaitsCuts(p Pending) bool {
	if isRamp(p) {
		return !p.Ramped
	}
	ceiling := s.ceilingOf(p)
	return s.mayDraw(s.capBudget()).Now+s.raisesAbove(ceiling) > ceiling
}

// ceilingOf returns what the cap or the named limit that p set leaves for the machine.
func (s *State) ceilingOf(p Pending) power.Watts { return p.Cap - s.Schedule.Loaded + p.Risen }

// OnItsRamp reports whether p set a cap that its ramp has yet to reach.
func (m *Machine) OnItsRamp(p Pending) bool { return p.Limit == CapRamp && m.Cap > p.Cap }

// changesWaiting leaves out caps and ramps. A script may repeat one for as long as it waits, and pendingIsFull bounds those.
func (s *State) changesWaiting() (count int) {
	for _, p := range s.Pending {
		if p.countsTowardsBounds() && !p.Kind.setsCap() && !isRamp(p) {
			count++
		}
	}
	return count
}

// CapNow returns where the cap has got to. While it is on a ramp, Cap is the higher of the ramp's two ends.
func (m *Machine) CapNow() power.Watts { return m.underCapRamp(m.Cap) }

func (m *Machine) underCapRamp(watts power.Watts) power.Watts {
	if ramp, found := m.Schedule.Limit(CapRamp); found {
		return min(watts, ramp.Lowest(m.Schedule.Window))
	}
	return watts
}

func (k Kind) setsCap() bool { return k == SetCap || k == Restored }

func aboveFeed(limit, feed power.Watts) *Refusal {
	return refuse(AboveFeed, "a cap of %v is above the feed of %v; if the building delivers more, an admin can say so with `wattlease feed set`", limit, feed)
}

func (s *State) planFeed(feed power.Watts) (func(), *Refusal) {
	switch {
	case feed <= 0 || feed > power.Max:
		return nil, refuse(Invalid, "a feed must be above 0 W and at most %v, not %v", power.Max, feed)
	case feed < s.Cap:
		return nil, refuse(AboveFeed, "a feed of %v is under the cap of %v; lower the cap first", feed, s.Cap)
	}
	return func() { s.Feed, s.Doubts = feed, s.Doubts&^DoubtFeed }, nil
}

// LowestCap returns the lowest cap or named limit that a request may set.
func (s *State) LowestCap() power.Watts { return s.Needed(nil) + s.CapRoom(Now).Loads }

// Floors returns the sum of all reserved floors.
func (s *State) Floors() power.Watts { return s.floors.reserved }

// Excess returns by how much the reserved floors pass the ceiling. No operator makes them;
// a machine that is heard does, a load, or a restore.
func (s *State) Excess() power.Watts { return max(s.floors.reserved-s.Ceiling(), 0) }

// Headroom returns what the root may lease out.
func (s *State) Headroom() power.Watts { return s.headroom(s.Ceiling(), s.floors) }

// Held returns the most that all nodes may still have above their floors.
func (s *State) Held() power.Watts {
	var held power.Watts
	for _, e := range s.Enclaves {
		held += e.Held
	}
	return held
}
