package state

import (
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// A later limit that has room for all holds is called enforced at once, and is then promised. Requests that would take that room are
// refused. But nobody can refuse a load, or a hall's new hold. So until the limit starts, the enclaves that have nodes with holds
// are leased no more than those nodes could keep under it. Package offers sees to that.

// Promise is the room that a limit has been promised for each of its starts.
type Promise struct {
	Limit string
	Watts power.Watts // a change may have lowered the limit's since
	Taken uint64      `cbor:",omitempty"` // the revision of a load whose rise the leases have yet to follow
}

func (p Promise) name() string { return p.Limit }

// promise comes before a limit is saved, and at each start of a daily one. No change ends a promise. One that is lowered beyond
// its room keeps the old promise, so that no change begins to hold nodes back outside its hours. If they are held back already,
// the promise of a daily limit follows the lowering once that is applied.
func (s *State) promise(l *NamedLimit) {
	sc, ahead := &s.Schedule, s.prospects()
	p, found := find(sc.Promises, l.Name)
	follows := found && l.touches(sc.Window) && l.comesAgain(sc.Window)
	switch {
	case s.Format() < Format7:
	case !ahead.mayBeBroken(l), follows && ahead.mayBeBroken(&NamedLimit{Circuit: l.Circuit, Watts: p.Watts}):
		sc.Promises = with(sc.Promises, Promise{l.Name, l.Watts, p.Taken})
	case found:
		sc.Promises = with(sc.Promises, Promise{l.Name, max(l.Watts, p.Watts), p.Taken})
	}
}

// promiseStarted follows a new window, and takes the last.
func (s *State) promiseStarted(before calendar.Period) {
	sc := &s.Schedule
	for i := range sc.Limits {
		if l := &sc.Limits[i]; l.touches(sc.Window) && !l.touches(before) && l.comesAgain(sc.Window) {
			s.promise(l)
		}
	}
}

// findPromises gives Promises its first value. A limit that has no room gets none, or the upgrade itself would cut nodes.
func (s *State) findPromises() {
	sc, ahead := &s.Schedule, s.prospects()
	for i := range sc.Limits {
		if l := &sc.Limits[i]; l.Name != CapRamp && !ahead.mayBeBroken(l) {
			sc.Promises = with(sc.Promises, Promise{Limit: l.Name, Watts: l.Watts})
		}
	}
	sc.endPromises()
}

// endPromises drops those of limits that have ended, or were removed.
func (sc *Schedule) endPromises() {
	for _, p := range sc.Promises {
		if l, found := sc.Limit(p.Limit); !found || l.Ended(sc.Window) {
			sc.Promises = without(sc.Promises, p.Limit)
		}
	}
}

// promised returns the watts under which a request must leave a later limit its room for holds, if any.
func (p *prospects) promised(l *NamedLimit) (watts power.Watts, found bool) {
	if !p.mayBeBroken(l) {
		return l.Watts, true
	}
	promise, found := find(p.s.Schedule.Promises, l.Name)
	return promise.Watts, found
}

// Shortfall is a promised limit that has less room than the nodes with holds under it could keep.
type Shortfall struct {
	Limit   string
	Circuit *Circuit    // nil for the machine
	Room    power.Watts // above the floors
	Keepers []Keeper
}

// Keeper is a line that has nodes with holds, and the most that those can have above their floors.
type Keeper struct {
	Enclave *Enclave
	Line    *Line
	Most    power.Watts
}

// Shortfalls takes the most that all nodes with holds can keep, as far as the caller knows. If a promised limit leaves less, it costs a step for each node.
func (s *State) Shortfalls(keptAtMost power.Watts) (all []Shortfall) {
	for _, p := range s.lowestPromises() {
		if short := s.roomOf(p); short.Room < keptAtMost && s.findKeepers(&short) {
			all = append(all, short)
		}
	}
	return all
}

// lowestPromises returns the lowest that is still to come for each circuit, and for the machine.
func (s *State) lowestPromises() (lowest []Promise) {
	sc := &s.Schedule
	var circuits []string // in the same order
	for _, p := range sc.Promises {
		place, found := placeOf(sc.Limits, p.Limit)
		if !found {
			continue
		}
		l := &sc.Limits[place]
		switch i := slices.Index(circuits, l.Circuit); {
		case i >= 0 && lowest[i].Watts <= p.Watts || !s.isToCome(l):
		case i >= 0:
			lowest[i] = p
		default:
			lowest, circuits = append(lowest, p), append(circuits, l.Circuit)
		}
	}
	return lowest
}

// roomOf returns a Shortfall without its Keepers.
func (s *State) roomOf(p Promise) Shortfall {
	l, _ := s.Schedule.Limit(p.Limit)
	c := s.Circuit(l.Circuit)
	return Shortfall{Limit: l.Name, Circuit: c, Room: max(s.prospects().roomAhead(c, p.Watts)-s.distrustedAboveFloors(c), 0)}
}

// findKeepers completes a Shortfall, and reports whether it is one.
func (s *State) findKeepers(short *Shortfall) bool {
	if b := s.budgetOf(short.Circuit); short.Room >= b.capacity-b.needed {
		return false
	}
	var most power.Watts
	for _, e := range s.Enclaves {
		if k := e.keeper(short.Circuit); k.Most > 0 {
			short.Keepers, most = append(short.Keepers, k), most+k.Most
		}
	}
	return most > short.Room
}

// keeper describes the enclave's line under a circuit, or under the cap if c is nil.
func (e *Enclave) keeper(c *Circuit) Keeper {
	k := Keeper{Enclave: e, Line: &e.Line}
	switch h := e.Hall; {
	case h != nil && h.Terms.Linger.Hold != 0:
		if k.Most = h.Terms.Capacity - h.Floors(); h.Terms.Linger.WholeHold() == 0 {
			k.Most = min(k.Most, h.Terms.Linger.Few)
		}
	case c != nil && e.Part(c) == nil:
		return k
	case c != nil:
		k.Line = &e.Part(c).Line
	}
	for _, n := range e.Members {
		if n.Hold() != 0 && (c == nil || n.Circuit.within(c.Name)) {
			k.Most += max(n.Range().Max-n.counted.needed-n.counted.aside-n.counted.untested, 0)
		}
	}
	return k
}

// awaitPromises follows a reading, and takes the schedule from before it. A rise is not enforced until the leases leave each promised limit its room.
func (s *State) awaitPromises(before *Schedule) {
	sc := &s.Schedule
	for _, p := range s.lowestPromises() {
		if l, _ := sc.Limit(p.Limit); p.Taken == 0 && sc.worstLoadsOn(l.Circuit) > before.worstLoadsOn(l.Circuit) {
			p.Taken = s.Revision
			sc.Promises = with(sc.Promises, p)
		}
	}
}

// worstLoadsOn returns what the loads take of a circuit's limits, or of the machine's if circuit is empty, at their fallbacks.
func (sc *Schedule) worstLoadsOn(circuit string) power.Watts {
	if circuit == "" {
		return max(sc.Loaded, sc.allTake(Worst))
	}
	return sc.CircuitRoom(circuit, power.Max, Worst).Loads
}

// prunePromises ends those waits that are over, and returns the revision from which readings still wait, or 0.
func (s *State) prunePromises() (first uint64) {
	for _, p := range s.Schedule.Promises {
		if p.Taken == 0 {
			continue
		}
		l, _ := s.Schedule.Limit(p.Limit)
		short := s.roomOf(p)
		b := s.budgetOf(short.Circuit)
		if isMet := !s.isToCome(&l) && s.holds(b.limit, b); isMet || !s.findKeepers(&short) || s.kept(short) <= short.Room {
			p.Taken = 0
			s.Schedule.Promises = with(s.Schedule.Promises, p)
		} else if first == 0 || p.Taken < first {
			first = p.Taken
		}
	}
	return first
}

// AwaitsPromises reports whether the leases have yet to follow some load that has taken a promised limit's room.
func (s *State) AwaitsPromises() bool {
	return slices.ContainsFunc(s.Schedule.Promises, func(p Promise) bool { return p.Taken != 0 })
}

// keepsPromises reports whether the leases leave every promised limit its room.
func (s *State) keepsPromises() bool {
	return !slices.ContainsFunc(s.Shortfalls(power.Max), func(short Shortfall) bool { return s.kept(short) > short.Room })
}

// kept returns what the nodes with holds may have now. A line's reserve is for its quarantined devices alone, which the room allows for.
func (s *State) kept(short Shortfall) (sum power.Watts) {
	reserves := s.Reserves()
	for _, k := range short.Keepers {
		sum += min(max(k.Line.Held-reserves[k.Line].Watts-k.Enclave.Hall.Untested(), 0), k.Most)
	}
	return sum
}
