package state

import (
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
)

// region is the names of a cell that lie in the same circuits of the state.
type region struct {
	lines   []int      // of the list
	before  *Circuit   // the innermost, or nil
	after   []*Circuit // all that it will lie in, the outermost first
	nodes   []*Node
	vacant  []string // names that no registered node has
	floors  floorSums
	members []partShare
}

func (r *region) size() int { return len(r.nodes) + len(r.vacant) }

func (r *region) names() []string {
	names := slices.Clone(r.vacant)
	for _, n := range r.nodes {
		names = append(names, n.Name)
	}
	return names
}

// regions looks up each name of some cells.
func (s *State) regions(cells []Cell) (all []*region) {
	find := finder{state: s}
	for _, c := range cells {
		found := map[*Circuit]*region{}
		var r *region
		_ = hostlist.Each(c.Nodes, func(text []byte) { // divide wrote it
			n, name := find.registered(text)
			before := s.circuitOf(n, name)
			if r == nil || r.before != before {
				r = found[before]
			}
			if r == nil {
				r = &region{lines: c.Lines, before: before}
				found[before], all = r, append(all, r)
			}
			s.addToRegion(r, name, n)
		})
	}
	return all
}

// registered returns the node with a name, whether it is on or off, or nil. It copies the name only if it is no member's.
func (f *finder) registered(text []byte) (_ *Node, name string) {
	if n := f.member(string(text)); n != nil {
		return n, n.Name
	}
	return f.state.off[string(text)], string(text)
}

func (s *State) addToRegion(r *region, name string, n *Node) {
	for _, stray := range s.strays[name] {
		r.floors.add(stray.sums())
	}
	if n == nil {
		r.vacant = append(r.vacant, name)
		return
	}
	r.nodes = append(r.nodes, n)
	if !n.member() {
		return
	}
	r.floors.add(n.counted)
	if len(r.members) == 0 || r.members[len(r.members)-1].enclave.Name != n.Enclave {
		r.members = append(r.members, partShare{enclave: s.Enclave(n.Enclave)})
	}
	last := &r.members[len(r.members)-1]
	last.nodes, last.span = last.nodes+1, last.span+n.Range().Span()
}

// nest finds the parent of each circuit that has a region. Circuits are nested or disjoint
// exactly if, for each of them, the next larger one is the same at all of its names.
func (w *rewiring) nest() *Refusal {
	seen := map[*Circuit]int{} // names
	for _, r := range w.regions {
		if len(r.after) > MaxDepth {
			return tooDeep(r.names()[0], circuitNames(r.after))
		}
		var outer *Circuit
		for _, c := range r.after {
			if seen[c] > 0 && w.parents[c] != outer {
				return w.overlap(c, inner(outer, w.parents[c]))
			}
			w.parents[c], seen[c], outer = outer, seen[c]+r.size(), c
		}
	}
	for _, r := range w.regions {
		for _, c := range r.after {
			if seen[c] < c.Size && w.added[w.parents[c]] { // which has none of its other names
				return w.overlap(c, w.parents[c])
			}
		}
	}
	return nil
}

// inner returns the smaller of two circuits, where nil is the whole machine.
func inner(a, b *Circuit) *Circuit {
	if a == nil || b != nil && outerFirst(a, b) < 0 {
		return b
	}
	return a
}

func (w *rewiring) overlap(a, b *Circuit) *Refusal {
	var shared []string
	for _, r := range w.regions {
		if slices.Contains(r.after, a) && slices.Contains(r.after, b) {
			shared = append(shared, r.names()...)
		}
	}
	return refuse(Overlap, "circuits %s and %s partly overlap: they share %s, but neither lies within the other",
		min(a.Name, b.Name), max(a.Name, b.Name), hostlist.Brief(shared))
}

func tooDeep(node string, circuits []string) *Refusal {
	return refuse(Invalid, "circuits nest at most %d deep, but node %s would lie in %s", MaxDepth, node, strings.Join(circuits, ", "))
}

func circuitNames(circuits []*Circuit) (names []string) {
	for _, c := range circuits {
		names = append(names, c.Name)
	}
	return names
}
