package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
)

// Floors are reserved in the order in which they were asked for. If each waited until there
// was room for all, none would be reserved for as long as a scheduler went on switching nodes on.

// turn is the nodes whose floors have waited for room since one revision.
type turn struct {
	since uint64
	nodes map[string]*Node
	watts power.Watts // what they need beyond their reserves
}

func (n *Node) waitsForRoom() bool {
	return n.Reserved < n.reserveGoal() && !n.raiseIsPutOff() || n.Entering
}

// raise returns what the node needs beyond its reserve.
func (n *Node) raise() power.Watts { return n.counted.needed - n.counted.reserved }

func (s *State) findTurn(since uint64) (int, bool) {
	return slices.BinarySearchFunc(s.turns, since, func(t *turn, since uint64) int { return cmp.Compare(t.since, since) })
}

// turnAfter returns a node's RaiseSince once its needs have changed. One that needs more than before goes to the back.
func (s *State) turnAfter(n *Node, neededBefore power.Watts) uint64 {
	switch {
	case !n.waitsForRoom():
		return 0
	case n.RaiseSince == 0 || n.sums().needed > neededBefore:
		return s.Revision
	}
	return n.RaiseSince
}

func (s *State) joinTurn(n *Node) {
	i, found := s.findTurn(n.RaiseSince)
	if !found {
		s.turns = slices.Insert(s.turns, i, &turn{since: n.RaiseSince, nodes: map[string]*Node{}})
	}
	s.turns[i].nodes[n.Name] = n
	s.turns[i].watts += n.raise()
}

func (s *State) leaveTurn(n *Node) {
	i, found := s.findTurn(n.RaiseSince)
	if !found || s.turns[i].nodes[n.Name] == nil {
		return
	}
	t := s.turns[i]
	delete(t.nodes, n.Name)
	if t.watts -= n.raise(); len(t.nodes) == 0 {
		s.turns = slices.Delete(s.turns, i, i+1)
	}
}

// reserveFloors finishes raises once their headroom has been reclaimed, under the cap and in each
// of the node's circuits. Any sooner, a floor would rise in a rack whose other nodes still have those watts.
func (s *State) reserveFloors() {
	due := s.turnsWithRoom()
	if len(due) == 0 || !s.baseHasRoom() {
		return
	}
	later := map[*Circuit]power.Watts{} // what the turns after the one at hand need
	if len(s.Circuits) > 0 {
		for _, t := range s.turns {
			t.addTo(later, 1)
		}
	}
	for _, t := range due {
		t.addTo(later, -1)
		for _, n := range t.nodes { // in any order, as each changes only its own node
			if s.circuitsHaveRoom(n, later) {
				s.reserveRaise(n)
			}
		}
	}
}

// turnsWithRoom returns the first turns, as far as the machine has room for them.
func (s *State) turnsWithRoom() []*turn {
	machine := s.capBudget()
	if s.passesLaterLimit(s.floors, s.CapRoom(Worst).Beside(0)) {
		return nil
	}
	var later power.Watts
	for i, t := range slices.Backward(s.turns) {
		if s.hasRoom(machine, s.ceilingFor(t.since), later) {
			return slices.Clone(s.turns[:i+1])
		}
		later += t.watts
	}
	return nil
}

func (t *turn) addTo(circuits map[*Circuit]power.Watts, sign power.Watts) {
	for _, n := range t.nodes {
		for c := range n.Circuit.Outward() {
			circuits[c] += sign * n.raise()
		}
	}
}

func (s *State) circuitsHaveRoom(n *Node, later map[*Circuit]power.Watts) bool {
	for c := range n.Circuit.Outward() {
		if !s.hasRoom(c.budget(), c.Ceiling(), later[c]) {
			return false
		}
		room := s.RoomUnder(c, Worst)
		if s.Format() < Format7 {
			room.Loads = 0
		}
		if s.passesLaterLimit(c.floors, room.Beside(0)) {
			return false
		}
	}
	return true
}

// passesLaterLimit reports whether raises pass a limit, which may be a later one. They then wait for other floors to fall, or for its end.
func (s *State) passesLaterLimit(floors floorSums, limit power.Watts) bool {
	return floors.needed > limit && (s.Format() >= Format7 || s.Format() >= Format5 && floors.lowered > 0)
}

// hasRoom reports whether the floors that were asked for, less the later ones, can be reserved now under
// a limit, which is b's or an earlier one. All of them must fit b's once the cuts are made, beside the devices that may ignore theirs.
func (s *State) hasRoom(b budget, limit, later power.Watts) bool {
	return b.mayDraw().OnceRaised <= b.limit && b.withoutQuarantine().mayDraw().OnceRaised-b.putOff-later+b.held+s.unkept(b) <= limit
}
