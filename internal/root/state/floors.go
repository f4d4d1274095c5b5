package state

import (
	"wattlease/internal/base/power"
)

// TargetFloor returns the floor that was asked for, as near as the node's range allows.
func (n *Node) TargetFloor() power.Watts { return clamp(n.Floor, n.Range()) }

// due returns what must be reserved for the node once there is room.
func (n *Node) due() power.Watts { return max(n.TargetFloor(), n.Dormant) }

// reserve sets what is reserved for a node. It keeps the totals, so it also follows
// every change of the node's floors or range.
func (s *State) reserve(n *Node, reserved power.Watts) {
	need := max(reserved, n.Floor, n.due())
	s.reserved += reserved - n.Reserved
	s.needed += need - n.need
	n.Reserved, n.need = reserved, need
	if reserved < n.due() {
		s.raising[n.Name] = n
	} else {
		delete(s.raising, n.Name)
	}
}

// unreserve takes a node out of the totals. Its fields stay as they are.
func (s *State) unreserve(n *Node) {
	s.reserved -= n.Reserved
	s.needed -= n.need
	delete(s.raising, n.Name)
}

// checkGrowth refuses a request that makes the floors need more than the cap. One that
// needs no more always passes: it may be the operator's way out of an excess. So does
// any while the roots count floors that they do not know, since it is only reserved
// once it fits.
func (s *State) checkGrowth(growth power.Watts) *Refusal {
	fits := s.needed+growth <= s.Cap
	harmless := growth <= 0 || s.Recovering || s.CapUnnamed()
	if fits || harmless && !s.format1 {
		return nil
	}
	return underFloors(s.Cap, s.needed+growth)
}

func underFloors(limit, needed power.Watts) *Refusal {
	r := refuse(UnderFloors, "a cap of %v does not fit the floors; the lowest cap that would fit is %v", limit, needed)
	r.LowestCap = needed
	return r
}

func (s *State) planFloor(nodes []*Node, floor power.Watts) (func(), *Refusal) {
	var growth power.Watts
	for _, n := range nodes {
		if r := n.Range(); floor < r.Min || floor > r.Max {
			return nil, refuse(Invalid, "a floor must be from %v to %v for %s, not %v", r.Min, r.Max, n.Name, floor)
		}
		if n.member() {
			growth += max(n.Reserved, n.Dormant, floor) - n.need
		}
	}
	return func() {
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != floor })
		for _, n := range nodes {
			n.Floor = floor
			s.askFloor(n)
		}
		s.await(SetFloor, nodes)
	}, s.checkGrowth(growth)
}

// askFloor follows an operator's change of a node's floor or range.
func (s *State) askFloor(n *Node) {
	if !n.member() {
		return // it applies when the node is switched on
	}
	if n.FloorSince == 0 {
		n.FloorSince = s.Revision
	}
	if n.Hardware == nil && !n.Unconfirmed && !s.format1 { // nobody knows yet what floor its device has
		s.awaitConfirmation(n)
	}
	s.pursueFloor(n)
}

// pursueFloor publishes the node's floor if that needs no more room. Otherwise
// reserveFloors does so later.
func (s *State) pursueFloor(n *Node) {
	s.reserve(n, n.Reserved)
	if target := n.TargetFloor(); target <= n.Published || target <= n.Reserved && s.roomIsKnown() {
		s.publishFloor(n, target)
	}
}

// roomIsKnown reports whether a reserve is also room under the cap. After a restore it is
// a guess, and a backup's floor that went out under it could undo a lost lowering.
func (s *State) roomIsKnown() bool { return s.needed <= s.Cap && !s.Recovering }

// reserveFloors finishes raises once their headroom has been reclaimed.
func (s *State) reserveFloors() {
	for _, n := range s.raising { // in any order, as each changes only its own node
		due := n.due()
		n.Dormant = 0
		s.reserve(n, due)
		s.publishFloor(n, n.TargetFloor())
		if n.Reserved > n.Published {
			s.awaitConfirmation(n)
		}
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
	s.reserve(n, min(n.Reserved, n.Published)) // a new node's floor still waits for room
	n.noteFloorDone()
	s.touch(n)
}

func (n *Node) noteFloorDone() {
	if !n.Unconfirmed && n.Published == n.TargetFloor() && n.Reserved == n.Published {
		n.FloorSince = 0
	}
}
