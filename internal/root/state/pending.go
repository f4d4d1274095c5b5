package state

import "slices"

// thoroughEvery spaces the entries at which prunePending looks at every node.
const thoroughEvery = 1024

// Pending is a change that is saved but not yet enforced.
type Pending struct {
	Revision uint64
	Kind     Kind
	Nodes    []string // may include some that are done; Waiting leaves those out
}

func (s *State) await(kind Kind, nodes []*Node) {
	p := Pending{Revision: s.Revision, Kind: kind}
	for _, n := range nodes {
		if s.waitsFor(p, n.Name) {
			p.Nodes = append(p.Nodes, n.Name)
		}
	}
	s.Pending = append(s.Pending, p)
}

func (s *State) waitsFor(p Pending, name string) bool {
	n := s.nodes[name]
	if n == nil {
		return false
	}
	since := n.MoveSince
	if p.Kind == SetFloor || p.Kind == AddNodes {
		since = n.FloorSince
	}
	return since != 0 && since <= p.Revision
}

// prunePending looks at each change only as far as its first waiting node, so
// that an entry's cost does not grow with the changes' sizes. Now and then it looks
// at all, or one dead node would keep a long list for good.
func (s *State) prunePending(capFits bool) {
	kept := s.Pending[:0]
	for _, p := range s.Pending {
		if s.Revision%thoroughEvery == 0 {
			p.Nodes = s.Waiting(p)
		}
		for len(p.Nodes) > 0 && !s.waitsFor(p, p.Nodes[0]) {
			p.Nodes = p.Nodes[1:]
		}
		if len(p.Nodes) > 0 || p.Kind == SetCap && !capFits {
			kept = append(kept, p)
		}
	}
	clear(s.Pending[len(kept):])
	s.Pending = kept
}

// Enforced reports whether the change saved at revision is in force on every
// node concerned, or has been replaced by a later one that is.
func (s *State) Enforced(revision uint64) bool {
	return revision <= s.Revision && !slices.ContainsFunc(s.Pending, func(p Pending) bool { return p.Revision == revision })
}

// Waiting returns the nodes that p still waits for. A cap waits instead for the
// enclaves whose Held is above their Offer.
func (s *State) Waiting(p Pending) []string {
	var waiting []string
	for _, name := range p.Nodes {
		if s.waitsFor(p, name) {
			waiting = append(waiting, name)
		}
	}
	return waiting
}
