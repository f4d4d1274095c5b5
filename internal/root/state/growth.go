package state

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/power"
)

// rise is what a request would do to the floors under one limit.
type rise struct {
	more      floorSums
	freed     power.Watts // reserves that end once devices have taken the floors that it lowers
	asksFloor bool        // it asks for the floor of a node that has none

	// A node with a hold counts at its highest setting under a later limit. This is what that adds to the rise of its floor, or takes from it.
	byHolds power.Watts
}

func (r rise) with(other rise) rise {
	r.more.add(other.more)
	return rise{r.more, r.freed + other.freed, r.asksFloor || other.asksFloor, r.byHolds + other.byHolds}
}

// growth is what a request would do to the floors under all limits.
type growth struct {
	total    rise
	circuits map[*Circuit]rise // by the nodes' innermost
	shift    floorShift
}

func (g *growth) add(innermost *Circuit, r rise) {
	g.total = g.total.with(r)
	if innermost == nil {
		return
	}
	if g.circuits == nil {
		g.circuits = map[*Circuit]rise{}
	}
	g.circuits[innermost] = g.circuits[innermost].with(r)
}

// checkGrowth refuses a request that makes the floors need more than the ceiling of the machine or of a circuit, now or to come.
func (s *State) checkGrowth(g growth) *Refusal {
	room := s.CapRoom(Worst)
	if s.CapUnnamed() { // no cap that is named later can be above the feed
		highest := s.Machine
		highest.Cap = s.Feed
		room = highest.CapRoom(Worst)
	}
	if need := s.unmetNeed(budget{limit: room.Beside(0), floorSums: s.floors}, g.total); need != 0 {
		return s.underFloors(room.Name, room.Limit, need, room.Loads)
	}
	if refusal := s.checkBaseGrowth(g.total); refusal != nil {
		return refusal
	}
	all := map[*Circuit]rise{}
	for innermost, r := range g.circuits {
		for c := range innermost.Outward() {
			all[c] = all[c].with(r)
		}
	}
	if refusal := s.checkLaterLimits(g.total, all); refusal != nil {
		return refusal
	}
	maps.DeleteFunc(all, func(c *Circuit, r rise) bool { return s.checkRiseIn(c, r) == nil })
	if len(all) == 0 {
		return nil
	}
	c := slices.MinFunc(slices.Collect(maps.Keys(all)), func(a, b *Circuit) int { return cmp.Or(a.Size-b.Size, byName(a, b)) })
	return s.checkRiseIn(c, all[c])
}

func (s *State) checkRiseIn(c *Circuit, r rise) *Refusal {
	room := s.RoomUnder(c, Worst)
	if need := s.unmetNeed(budget{limit: room.Beside(0), floorSums: c.floors}, r); need != 0 {
		return room.refuseFloorsIn(c, need)
	}
	return nil
}

// refuseFloorsIn takes a circuit's room, and floors that do not fit it.
func (r Room) refuseFloorsIn(c *Circuit, floors power.Watts) *Refusal {
	if r.Gross() < r.Limit {
		return besideLoad(refuse(UnderFloors, "circuit %s would need %v for its floors, and either of its feeds carries only %v alone", c.Name, floors+r.Loads, r.Alone), r.Loads)
	}
	return besideLoad(circuitUnderFloors(c.Name, r.Name, r.Limit, floors+r.Loads), r.Loads)
}

// unmetNeed returns the lowest limit that would allow a rise, or 0 if b's does. A request
// that asks for no more always passes: it may be the operator's way out of an excess.
//
// Two sums must fit. One is of the reserves, unless those are a recovery's guesses. The other is of the floors that will
// last. A stray's reserve or a guess is made whether or not it has room, so a floor that stays within one may still not fit.
func (s *State) unmetNeed(b budget, r rise) power.Watts {
	after := b.floorSums
	after.add(r.more)
	if s.Format() >= Format5 { // its raises wait for that room
		after.needed -= max(r.freed, 0)
	}
	guessed := s.Recovering || s.CapUnnamed()
	reservesMustFit := r.more.needed > 0 && !guessed
	lastingMustFit := r.more.asked > 0 || r.asksFloor
	switch {
	case reservesMustFit && after.needed > b.limit:
		return after.needed
	case lastingMustFit && after.lasting() > b.limit:
		return after.lasting()
	}
	return 0
}
