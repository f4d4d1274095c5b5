package state

import (
	"maps"
	"slices"

	"wattlease/internal/base/power"
)

// A removed node that still runs still draws its floor. So that floor stays
// reserved until the leader has stopped hearing from the node.

// Departed returns the removed nodes whose floors are still reserved, by name.
func (s *State) Departed() []string { return slices.Sorted(maps.Keys(s.departed)) }

// DepartedFloor returns what is still reserved for a removed node.
func (s *State) DepartedFloor(name string) power.Watts { return s.departed[name] }

func (s *State) depart(n *Node) {
	floor := n.Reserved
	if s.needed > s.Cap {
		// A restore reserves the highest floor until the node confirms a lower one,
		// which this one never will. That much may not fit, so the backup's has to do.
		floor = min(floor, n.Floor)
	}
	s.setDeparted(n.Name, floor)
	s.setFloors(n, 0, 0)
}

// setDeparted changes what is reserved for a removed node, and keeps the totals.
func (s *State) setDeparted(name string, floor power.Watts) {
	s.reserved += floor - s.departed[name]
	s.needed += floor - s.departed[name]
	if s.departed[name] = floor; floor == 0 {
		delete(s.departed, name)
	}
}
