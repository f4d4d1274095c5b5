package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/ranges"
)

// numberNode gives a node that becomes a member the number by which bills name it.
func (s *State) numberNode(n *Node) {
	if n.Number == 0 && s.Format() >= Format4 {
		s.head.lastNode++
		n.Number = s.head.lastNode
	}
}

// numberAllNodes is for a state of format 3. The order of the names keeps the nodes of most jobs together.
func (s *State) numberAllNodes() {
	for _, n := range slices.SortedFunc(slices.Values(s.ordered), func(a, b *Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	}) {
		s.numberNode(n)
		n.seat.Number = n.Number
	}
	for _, e := range s.Enclaves {
		e.Roster = s.Revision // so that managers learn the numbers
	}
}

// NumbersOf returns those of a hostlist's registered nodes.
func (s *State) NumbersOf(list string) ranges.Set { return s.numbersOf(list, func(*Node) {}) }

// numbersOf visits each node before it takes its number.
func (s *State) numbersOf(list string, visit func(*Node)) ranges.Set {
	names, _ := expand(list) // a list that cannot be read names no node
	var numbers []uint32
	for _, name := range names {
		if n := s.registered(name); n != nil {
			if visit(n); n.Number != 0 {
				numbers = append(numbers, n.Number)
			}
		}
	}
	return ranges.Of(numbers...)
}
