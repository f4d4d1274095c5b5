package state

import (
	"wattlease/internal/base/power"
)

// need is what the cap must leave for the node's floor.
func (n *Node) need() power.Watts { return max(n.Reserved, n.Floor) }

// setFloors changes a node's floors and keeps the totals.
func (s *State) setFloors(n *Node, asked, reserved power.Watts) {
	s.needed += max(asked, reserved) - n.need()
	s.reserved += reserved - n.Reserved
	n.Floor, n.Reserved = asked, reserved
}

func (s *State) planCap(limit power.Watts) (func(), *Refusal) {
	if limit < s.needed {
		return nil, s.underFloors(limit, s.needed)
	}
	return func() {
		s.Cap = limit
		s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: SetCap})
	}, nil
}

func (s *State) underFloors(limit, needed power.Watts) *Refusal {
	r := refuse(UnderFloors, "a cap of %v does not fit the floors; the lowest cap that would fit is %v", limit, needed)
	r.LowestCap = needed
	return r
}

func (s *State) planFloor(nodes []*Node, floor power.Watts) (func(), *Refusal) {
	needed := s.needed
	for _, n := range nodes {
		if r := n.Sheet.Range; floor < r.Min || floor > r.Max {
			return nil, refuse(Invalid, "a floor must be from %v to %v for %s, not %v", r.Min, r.Max, n.Name, floor)
		}
		needed += max(n.Reserved, floor) - n.need()
	}
	if needed > s.Cap {
		return nil, s.underFloors(s.Cap, needed)
	}
	return func() {
		for _, n := range nodes {
			s.askFloor(n, floor)
		}
		s.await(SetFloor, nodes)
	}, nil
}

func (s *State) askFloor(n *Node, floor power.Watts) {
	if n.FloorSince == 0 {
		n.FloorSince = s.Revision
	}
	if floor > n.Reserved && n.Floor <= n.Reserved {
		s.raising = append(s.raising, n)
	}
	s.setFloors(n, floor, n.Reserved)
	if floor <= n.Reserved {
		s.publishFloor(n)
	}
}

// reserveFloors finishes raises once their headroom has been reclaimed.
func (s *State) reserveFloors() {
	for _, n := range s.raising {
		if n.Floor > n.Reserved {
			s.setFloors(n, n.Floor, n.Floor)
			s.publishFloor(n)
		}
	}
	s.raising = nil
}

// publishFloor lets grants carry a floor that is reserved.
func (s *State) publishFloor(n *Node) {
	if n.Published != n.Floor {
		n.Published, n.FloorVersion, n.Unconfirmed = n.Floor, s.Revision, true
		s.touch(n)
	}
	if !n.Unconfirmed {
		n.FloorSince = 0
	}
}

// confirmFloor frees an older, higher floor: the device can no longer fall to it.
func (s *State) confirmFloor(n *Node) {
	if n.Unconfirmed = false; n.Published < n.Floor && n.Floor <= n.Reserved { // only after a restore
		s.raising = append(s.raising, n)
	}
	s.setFloors(n, n.Floor, n.Published)
	if n.Floor == n.Published {
		n.FloorSince = 0
	}
	s.touch(n)
}
