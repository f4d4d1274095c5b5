package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
)

// AwaitedLimit is a circuit's limit that a change has set.
type AwaitedLimit struct {
	_       struct{} `cbor:",toarray"`
	Circuit string
	Limit   power.Watts
}

func noSuchCircuit(name string) *Refusal {
	return refuse(NotFound, "no circuit is named %.60q; `wattlease circuit list` shows them", name)
}

func (s *State) planLimit(name string, limit power.Watts) (func(), *Refusal) {
	c := s.Circuit(name)
	if c == nil {
		return nil, noSuchCircuit(name)
	}
	return func() { s.setLimits(SetLimit, []AwaitedLimit{{Circuit: name, Limit: limit}}) }, s.checkLimit(c, limit)
}

func (s *State) checkLimit(c *Circuit, limit power.Watts) *Refusal {
	now, most := s.RoomUnder(c, Now).Loads, s.RoomUnder(c, Lasting).Loads // as for the cap, the load may go to its fallback at any time
	return cmp.Or(besideLoad(checkLimitAbove(c, limit, s.lowestInPlaceOf(c.Limit-now, c.Ceiling(), c.floors)+most), most), s.checkNewNodes(c))
}

// checkNewNodes holds a circuit that is being made to the rule for a higher floor, if it has more floors than the one of its name had.
func (s *State) checkNewNodes(c *Circuit) *Refusal {
	old, room := s.Circuit(c.Name), s.RoomUnder(c, Worst)
	if grows := old == nil || c.floors.needed > old.floors.needed; grows && room.Beside(s.Needed(c)) < 0 && s.Format() >= Format7 {
		return room.refuseFloorsIn(c, s.Needed(c))
	}
	return nil
}

func checkLimitAbove(c *Circuit, limit, lowest power.Watts) *Refusal {
	switch {
	case limit <= 0 || limit > power.Max:
		return refuse(Invalid, "the limit of circuit %s must be above 0 W and at most %v, not %v", c.Name, power.Max, limit)
	case limit < lowest:
		return circuitUnderFloors(c.Name, "", limit, lowest)
	}
	return nil
}

// undoneBy returns which earlier limits some new ones replace: the lower ones, as awaitCap does the lower caps.
func (s *State) undoneBy(limits []AwaitedLimit) func(AwaitedLimit) bool {
	next := make(map[string]power.Watts, len(limits))
	for _, l := range limits {
		next[l.Circuit] = l.Limit
	}
	return func(earlier AwaitedLimit) bool {
		limit, set := next[earlier.Circuit]
		return set && (earlier.Limit < limit || s.pendingIsFull())
	}
}

func (s *State) setLimits(kind Kind, limits []AwaitedLimit) {
	s.replaceLimits(s.undoneBy(limits))
	for _, l := range limits {
		c := s.Circuit(l.Circuit)
		c.Limit, c.LimitSet = l.Limit, s.Revision
		s.touchCircuit(c)
	}
	s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: kind, Limits: limits})
}

// replaceLimits marks the pending changes that set a limit which this entry undoes, even if that circuit fits it:
// there is then no moment at which all their limits held.
func (s *State) replaceLimits(undone func(AwaitedLimit) bool) {
	s.markReplaced(func(p Pending) bool { return p.Kind != AddLimit && slices.ContainsFunc(p.Limits, undone) }) // a named limit stays
}

func (s *State) awaitsLimit(l AwaitedLimit) bool {
	c := s.Circuit(l.Circuit)
	return c != nil && !s.holds(l.Limit-c.derating.Load, c.budget())
}

// WaitingLimits returns the limits that p still waits for.
func (s *State) WaitingLimits(p Pending) []AwaitedLimit {
	var waiting []AwaitedLimit
	for _, l := range p.Limits {
		if s.awaitsLimit(l) {
			waiting = append(waiting, l)
		}
	}
	return waiting
}

// confirmCircuits takes an operator's word that a recovery has left the circuits as they should be.
func (s *State) confirmCircuits() {
	s.Doubts &^= DoubtCircuits
	s.touchAllCircuits()
}
