package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/ranges"
)

// Bills name a job's nodes by ranges of their numbers. One start can take a few nodes from each of
// thirty wide jobs, so a job keeps its ranges, and a change costs by the nodes that it takes.

// numbered is a job's nodes as ranges. It is worked out when first needed, so no snapshot has it.
type numbered struct {
	set  ranges.Set // nil until then
	lost []uint32   // those of set that the job no longer has
}

func (n *numbered) lose(numbers []uint32) {
	if n.set != nil {
		n.lost = append(n.lost, numbers...)
	}
}

// numbers returns those of the job's nodes.
func (j *Job) numbers() ranges.Set {
	switch n := &j.numbered; {
	case n.set == nil:
		all := make([]uint32, 0, j.has)
		for node := range j.AllNodes() {
			all = append(all, node.Number)
		}
		n.set = ranges.Of(all...)
	case len(n.lost) > 0:
		n.set, n.lost = n.set.Without(ranges.Of(n.lost...)), nil
	}
	return j.numbered.set
}

// presentHostlist is Hostlist for the nodes that the job has now. A replica that started from a snapshot does not know those that it has lost.
func (j *Job) presentHostlist() func() string {
	written, named, has, numbers := j.written, j.named, j.has, j.numbers()
	return func() string {
		if list, names := hostlist.Tidy(written); names == has {
			return list
		}
		lost := func(n *Node) bool { return has < len(named) && !numbers.Meets(ranges.Set{n.Number, n.Number + 1}) }
		return (&Job{named: slices.DeleteFunc(slices.Clone(named), lost)}).Hostlist()()
	}
}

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
