package state

import (
	"wattlease/internal/base/power"
)

// A floor rises in a device only after it is reserved, and stays reserved until the device has dropped it.
// For a node whose floor is changed between 1.2 kW and 2 kW:
//
//	                                   Floor  Reserved  Published
//	a raise is saved                   2 kW   1.2 kW    1.2 kW     the headroom shrinks by 800 W at once
//	enclaves have given that much up   2 kW   2 kW      2 kW       grants carry it
//	a lowering is saved                1.2 kW 2 kW      1.2 kW     the device may still have 2 kW
//	the node acknowledges it           1.2 kW 1.2 kW    1.2 kW     the headroom grows by 800 W

// TargetFloor returns the floor that was asked for, as near as the node's range allows.
func (n *Node) TargetFloor() power.Watts { return clamp(n.Floor, n.Range()) }

// reserveGoal returns what must be reserved for the node once there is room.
func (n *Node) reserveGoal() power.Watts { return max(n.TargetFloor(), n.Dormant) }

// reserve sets what is reserved for a node. It keeps the totals, so it also follows
// every change of the node's floors or range.
func (s *State) reserve(n *Node, reserved power.Watts) {
	needed := n.counted.needed
	s.unreserve(n)
	n.Reserved = reserved
	n.RaiseSince = s.turnAfter(n, needed)
	s.count(n)
}

// count adds a node to the totals.
func (s *State) count(n *Node) {
	n.counted, s.reserves = n.sums(), knownReserves{}
	s.countFloors(n.Circuit, n.counted)
	if n.waitsForRoom() {
		s.joinTurn(n)
	}
}

// sums returns a member's share of the totals.
func (n *Node) sums() floorSums {
	sums := floorSums{reserved: n.Reserved, needed: max(n.Reserved, n.reserveGoal()), asked: n.TargetFloor(), capacity: n.Sheet.Max}
	sums.found = n.reserveGoal() - n.TargetFloor()
	if !n.Clamped {
		sums.needed = max(sums.needed, n.Floor)
	}
	// Any other machine may be powered and out of reach, with the floor that was asked for.
	if n.Hardware != nil && !n.Entering && !n.Guessed {
		sums.unmade = sums.needed - sums.reserved
	}
	if n.Hardware != nil {
		sums.lowered = max(n.Reserved-n.reserveGoal(), 0)
	}
	if n.WasWatched {
		sums.wasWatched = 1
	}
	if n.raiseIsPutOff() {
		sums.putOff = min(sums.unmade, max(n.HungAt-n.Reserved, 0))
	}
	return sums.withOverdraw(n.Overdraw, n.Hardware).withTrial(n).withUnlimited(n.UnlimitedDraw()).watchedIf(n.watched())
}

// floorShift says which ways a request moves the floors of members.
type floorShift struct{ up, down bool }

// raises is also true of a request that moves none, as it may repeat a raise whose room is still in doubt.
func (f floorShift) raises() bool { return f.up || !f.down }

// countAmended counts a member that is about to get the floor and sheet of amended, which is a copy of it.
func (g *growth) countAmended(n, amended *Node) {
	more := amended.sums()
	more.add(n.counted.negated())
	r := rise{more: more, freed: min(more.needed, max(more.asked, 0)) - more.asked, byHolds: moreByHolds(n, amended)}
	if n.Hardware == nil { // no device would acknowledge it
		r.freed = min(r.freed, 0)
	}
	g.add(n.Circuit, r)
	g.shift = floorShift{g.shift.up || more.asked > 0, g.shift.down || more.asked < 0}
}

// unreserve takes a node out of the totals. Its floors stay as they are.
func (s *State) unreserve(n *Node) {
	s.countFloors(n.Circuit, n.counted.negated())
	s.leaveTurn(n)
	n.counted, s.reserves = floorSums{}, knownReserves{}
}

func (s *State) planFloor(nodes []*Node, r *Request) (func(), *Refusal) {
	floor := r.Watts
	var growth growth
	for _, n := range nodes {
		if refusal := n.refuseFloor(floor); refusal != nil {
			return nil, refusal
		}
		if n.Stage() == BeingRemoved {
			return nil, refuseRemoved(n)
		}
		if n.member() {
			amended := *n
			amended.Floor = floor
			growth.countAmended(n, &amended)
		}
	}
	return s.pursue(Pending{Kind: SetFloor, RaisesFloor: growth.shift.raises()}, namesOf(nodes), func() {
		for _, n := range nodes {
			n.Floor, n.HiddenFloor = floor, 0
			if floor == n.Sheet.Min {
				n.HiddenFloor = floor
			}
			s.floorAsked(n)
		}
	}), s.checkGrowth(growth)
}

func (n *Node) refuseFloor(floor power.Watts) *Refusal {
	if r := n.Range(); floor < r.Min || floor > r.Max {
		return refuse(Invalid, "a floor must be from %v to %v for %s, not %v", r.Min, r.Max, n.Name, floor)
	}
	return nil
}

// floorAsked follows an operator's change of a node's floor or range.
func (s *State) floorAsked(n *Node) {
	if !n.member() {
		return // it applies when the node is switched on
	}
	if n.FloorSince == 0 {
		n.FloorSince = s.Revision
	}
	if n.Hardware == nil && !n.Unconfirmed { // nobody knows yet what floor its device has
		s.awaitConfirmation(n)
	}
	s.publishIfReserved(n)
}

// publishIfReserved publishes the node's floor if that needs no more room. Otherwise
// reserveFloors does so later.
func (s *State) publishIfReserved(n *Node) {
	s.reserve(n, n.Reserved) // to count the new floor as needed
	target := n.TargetFloor()
	hasRoom := target <= n.Published || target <= n.Reserved && s.roomIsKnown(n)
	if hasRoom {
		s.publishFloor(n, target)
	}
}

// roomIsKnown reports whether a reserve is also room under the cap and the node's circuits.
// After a restore it is a guess, and a backup's floor that went out under it could undo a lost lowering.
func (s *State) roomIsKnown(n *Node) bool {
	fits := func(b budget) bool { return b.needed <= b.limit }
	return !s.frozen() && s.floors.needed <= s.Ceiling() && s.floorsFitBase() && allCircuits(n.Circuit, fits)
}

// mayBePowered reports whether the floor that a node draws as soon as it has power is reserved, and has room.
// A reserve alone shows nothing: that of a stray, or a recovery's guess, is made whether or not it fits.
func (s *State) mayBePowered(n *Node) bool {
	return (n.Reserved >= n.reserveGoal() || n.holdCoversRaise()) && !n.Entering && s.roomIsKnown(n)
}

// reserveRaise takes a waiting node whose floor now has room.
func (s *State) reserveRaise(n *Node) {
	goal := n.reserveGoal()
	n.Entering = false
	if n.Reserved >= goal { // it took over a stray's reserve, and only waited for that to have room
		s.reserve(n, n.Reserved)
		return
	}
	n.Dormant = 0
	s.reserve(n, goal)
	s.publishFloor(n, n.TargetFloor())
	if n.Reserved > n.Published {
		s.awaitConfirmation(n)
	}
}

// publishFloor lets grants carry a floor that is reserved.
func (s *State) publishFloor(n *Node, floor power.Watts) {
	if n.Published != floor {
		n.Published = floor
		s.awaitConfirmation(n)
	}
	n.noteFloorDone()
}

// awaitConfirmation keeps the node's reserve until it acknowledges a grant that is
// made from now on. An earlier acknowledgement may be of a floor that it no longer has.
func (s *State) awaitConfirmation(n *Node) {
	n.FloorVersion, n.Unconfirmed = s.Revision, true
	s.touch(n)
}

// confirmFloor frees an older, higher floor: the node has settled under the published one.
func (s *State) confirmFloor(n *Node) {
	n.Unconfirmed, n.Guessed, n.FoundFloor, n.Dormant = false, false, 0, 0
	n.FormerHold, n.FloorOnly, n.WasWatched = 0, 0, false
	if n.appliesGrants() && !n.OnTrial {
		n.Unlimited = 0
	}
	s.reserve(n, min(n.Reserved, n.Published)) // a new node's floor still waits for room
	n.noteFloorDone()
	s.touch(n)
}

// confirmFloorOnly is for an agent of 0.3.0. A change to `keep` goes on waiting for it, and changes of its floor do not.
func (s *State) confirmFloorOnly(n *Node) {
	s.confirmFloor(n)
	n.Unconfirmed, n.FloorOnly = true, n.FloorVersion
}

func (n *Node) noteFloorDone() {
	confirmed := !n.Unconfirmed || n.FloorOnly != 0 && n.FloorOnly == n.FloorVersion
	if confirmed && n.Published == n.TargetFloor() && n.Reserved == n.Published {
		n.FloorSince = 0
	}
}
