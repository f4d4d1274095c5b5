package state

import (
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

// presentHostlist names no node that the job has lost, unlike Hostlist. A replica that started from a snapshot does not know those.
func (j *Job) presentHostlist() string {
	if list, names := hostlist.Tidy(j.written); names == j.has {
		return list
	}
	return (&Job{named: slices.Collect(j.AllNodes())}).Hostlist()()
}
