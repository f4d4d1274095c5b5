package state

import (
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
)

// expand returns each node of a hostlist once.
func expand(nodes string) ([]string, *Refusal) {
	names, err := hostlist.Expand(nodes)
	return withoutRepeats(names, strings.Compare), checkHostlist(len(names), err)
}

// checkHostlist takes the outcome of reading a hostlist.
func checkHostlist(names int, err error) *Refusal {
	if err != nil {
		return refuse(Invalid, "%v", err)
	}
	if names == 0 {
		return refuse(Invalid, "the hostlist names no node")
	}
	return nil
}

// withoutRepeats keeps the first of each item.
func withoutRepeats[T comparable](items []T, compare func(a, b T) int) []T {
	if slices.IsSortedFunc(items, compare) { // as most are, which saves a large map on the root's loop
		return slices.Compact(items)
	}
	seen := make(map[T]bool, len(items))
	return slices.DeleteFunc(items, func(item T) (repeated bool) {
		repeated, seen[item] = seen[item], true
		return repeated
	})
}

// NodeNames returns the registered nodes, in no fixed order.
func (s *State) NodeNames() []string {
	names := make([]string, 0, len(s.nodes))
	for name := range s.nodes {
		names = append(names, name)
	}
	return names
}

// Unnamed returns about how many nodes r would visit that its hostlists do not name.
func (s *State) Unnamed(r *Request) (nodes int) {
	const glancesPerVisit = 10 // whether a change still waits for a node is quickly seen
	if r.Denied != "" {
		return 0
	}
	if slices.Contains(bounded, r.Kind) {
		nodes = s.listed() / glancesPerVisit
	}
	switch r.Kind {
	case StartJob, EndJob, SetJobPriority:
		if j := s.jobs[r.Name]; j != nil {
			nodes += j.has
		}
	case ReconcileJobs, SplitEnclave, MergeEnclaves, EndEnclave:
		nodes += len(s.nodes)
	case RemoveCircuit, SetLimit:
		if c := s.Circuit(r.Name); c != nil && (r.Kind == RemoveCircuit || r.Watts > c.Limit) { // a raise is compared with its nodes
			nodes += c.Size
		}
	case ImportCircuits:
		nodes += len(s.nodes) / glancesPerVisit // those of the circuits that it removes
	default:
	}
	return nodes
}

// TextSize returns about how many bytes of text r has.
func (r *Request) TextSize() int {
	size := len(r.Reason) + len(r.Nodes) + len(r.Name) + len(r.Title) + r.Owner.textSize()
	for _, j := range r.Jobs {
		size += len(j.Name) + len(j.Title) + len(j.Nodes) + j.Owner.textSize()
	}
	for _, c := range r.Circuits {
		size += len(c.Name) + len(c.Nodes)
	}
	for _, c := range r.Cells {
		size += len(c.Nodes)
	}
	return size
}
