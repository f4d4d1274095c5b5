package state

import (
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
)

// The cap and each circuit's limit obey the same rules, which are in this file.

// floorSums are the floors of some machines.
type floorSums struct {
	reserved power.Watts // the highest that their devices may have
	needed   power.Watts // what a limit must leave for them: reserved, or asked for if that is more
	asked    power.Watts // what operators have asked for; strays have none
	found    power.Watts // what strays are known to have, without a recovery's guesses, and what Dormant adds to asked
	unmade   power.Watts // the part of needed that is raises which their devices are known not to have
	putOff   power.Watts // the part of that for which no room is made yet; see hung.go
	lowered  power.Watts // the part of reserved that ends once their devices have taken their lower floors
	capacity power.Watts // the most that their devices can be set to

	overdrawn int         // how many of the machines were last seen to draw more than they were granted
	aside     power.Watts // what those can draw beyond needed; see overdraws.go
	untested  power.Watts // the same for those in quarantine; see quarantine.go
	unkept    power.Watts // the part of untested that may be in no lease; see reserves.go
	unheld    power.Watts // what both kinds can draw between reserved and needed

	watched  int         // how many of the machines are only watched
	uncapped power.Watts // what those can draw beyond reserved and aside; see watching.go

	wasWatched int // how many are as Node.WasWatched says
}

// lasting returns what the floors will need once every device that has power has answered.
func (f floorSums) lasting() power.Watts { return f.asked + f.found }

func (f *floorSums) add(more floorSums) {
	*f = floorSums{
		f.reserved + more.reserved, f.needed + more.needed, f.asked + more.asked, f.found + more.found, f.unmade + more.unmade, f.putOff + more.putOff,
		f.lowered + more.lowered, f.capacity + more.capacity,
		f.overdrawn + more.overdrawn, f.aside + more.aside, f.untested + more.untested, f.unkept + more.unkept, f.unheld + more.unheld,
		f.watched + more.watched, f.uncapped + more.uncapped, f.wasWatched + more.wasWatched,
	}
}

func (f floorSums) negated() floorSums {
	return floorSums{-f.reserved, -f.needed, -f.asked, -f.found, -f.unmade, -f.putOff, -f.lowered, -f.capacity, -f.overdrawn, -f.aside, -f.untested, -f.unkept, -f.unheld, -f.watched, -f.uncapped, -f.wasWatched}
}

// budget is a limit, the floors under it, and the most that is held above those.
type budget struct {
	limit power.Watts
	floorSums
	held    power.Watts
	joining power.Watts // what a site's joining halls may have beyond that
}

func (s *State) capBudget() budget {
	b := budget{s.Ceiling(), s.floors, s.Held(), s.joining()}
	b.unkept += s.unkeptByHalls()
	return b
}

func (c *Circuit) budget() budget { return budget{c.Ceiling(), c.floors, c.held, 0} }

// committed returns the most that the nodes may be set to.
func (b budget) committed() power.Watts { return b.reserved + b.held + b.joining }

// countFloors adds to the floors of the machine, of a circuit, and of those around that.
func (s *State) countFloors(innermost *Circuit, change floorSums) {
	s.floors.add(change)
	for c := range innermost.Outward() {
		c.floors.add(change)
	}
	s.touchCircuits(innermost)
}

// frozen reports whether nothing may be leased and no floor may rise. A node that was added
// after a backup may be drawing any of the headroom, and a circuit's limit or the ceiling may have been lower.
func (s *State) frozen() bool {
	return s.Recovering || s.Doubts.Has(DoubtsThatFreeze)
}

// headroom returns what may be leased under a limit. What is set aside for trials does not take the ranges that managers keep
// for them, or no device could be tested. Managers give those watts to no other node.
func (s *State) headroom(limit power.Watts, floors floorSums) power.Watts {
	room := s.roomBeside(limit, floors)
	if floors.untested > room && floors.overdrawn == 0 {
		floors.aside = 0
		return min(s.roomBeside(limit, floors), floors.untested)
	}
	return room
}

// roomBeside returns what a limit leaves beside the floors and all that is set aside.
func (s *State) roomBeside(limit power.Watts, floors floorSums) power.Watts {
	if s.frozen() {
		return 0
	}
	kept := floors.needed
	quarantined := floors.untested > 0 && s.Format() >= Format7                   // its test must not wait for floors that wait for it
	if kept > limit || quarantined && kept+floors.aside+floors.untested > limit { // the floors that wait cannot be reserved, so no watt is kept for those that no device can have yet
		kept -= floors.unmade
		if s.Format() >= Format5 { // but a device that ignores its grants may draw them already
			kept += min(floors.unheld, floors.unmade)
		}
	} else {
		kept -= floors.putOff
	}
	return max(limit-kept-floors.aside, 0)
}

// lowestLimit returns the lowest limit that a request may set: one that fits all floors,
// reserved or asked for. Checked against the reserved ones alone, a cap could be saved while a raised floor
// still waited for room, and the two would never fit. Just after a restore the reserves are guesses, and are left out.
func (s *State) lowestLimit(floors floorSums) power.Watts {
	if s.Recovering {
		return floors.lasting()
	}
	return floors.needed
}

// lowestBeside is lowestLimit for floors under a ceiling. If that has no room for their
// raises, those already wait for other floors to fall. A new limit need then only fit the floors before that, and after it.
// A reserve for a machine that has not been heard may never fall.
func (s *State) lowestBeside(ceiling power.Watts, floors floorSums) power.Watts {
	lowest := s.lowestLimit(floors)
	if s.Format() >= Format5 && lowest > ceiling && !s.CapUnnamed() {
		return min(lowest, floors.staged())
	}
	return lowest
}

// lowestInPlaceOf is lowestBeside for a request that replaces the cap, or a circuit's own limit. Raises that fit that one
// wait only for a named limit to end, and must not come to wait for good on a silent node's floor.
func (s *State) lowestInPlaceOf(own, ceiling power.Watts, floors floorSums) power.Watts {
	if s.Format() < Format6 {
		own = ceiling
	}
	return s.lowestBeside(own, floors)
}

// staged returns the most that the floors need if their raises wait for the others to fall.
func (f floorSums) staged() power.Watts { return max(f.needed-f.unmade, f.needed-f.lowered) }

// Line is a line of a ledger: an enclave's under the cap, or a part's under a circuit's limit.
type Line struct {
	Offer power.Watts // no lease sent from now on carries more
	Held  power.Watts // the most that its nodes may still have above their floors
}

type leased interface{ line() *Line }

func (l *Line) line() *Line { return l }

// fitOffers lowers all offers in proportion if they exceed the headroom.
func fitOffers[L leased](lines []L, headroom power.Watts) {
	ledger.ScaleAll(lines, func(l L) *power.Watts { return &l.line().Offer }, headroom)
}

// underFloors refuses a named limit, or the cap if name is empty.
func (s *State) underFloors(name string, limit, floors, loads power.Watts) *Refusal {
	subject, noun, besides := fmt.Sprintf("a cap of %v", limit), "cap", ""
	if name != "" && name != CapRamp {
		subject, noun = fmt.Sprintf("limit %s, of %v,", name, limit), "limit"
	}
	if loads != 0 {
		besides = fmt.Sprintf(" and other loads of %v", loads)
	}
	reserves := "the floors"
	if s.IsSite {
		reserves = "the halls' bases"
	}
	r := refuse(UnderFloors, "%s does not fit %s%s; the lowest %s that would fit is %v", subject, reserves, besides, noun, floors+loads)
	r.LowestCap = floors + loads
	return r
}

// circuitUnderFloors refuses a named limit on a circuit, or the circuit's own limit if name is empty.
func circuitUnderFloors(circuit, name string, limit, needed power.Watts) *Refusal {
	subject := fmt.Sprintf("a limit of %v", limit)
	if name != "" {
		subject = fmt.Sprintf("limit %s, of %v,", name, limit)
	}
	r := refuse(UnderFloors, "%s does not fit the floors in circuit %s; the lowest limit that would fit is %v", subject, circuit, needed)
	r.Circuit, r.LowestLimit = circuit, needed
	return r
}
