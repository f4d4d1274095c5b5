package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/power"
)

// Overdraw says that a node draws more than it was granted, or, with a Draw of 0, that it no
// longer does. It is replicated so that it outlives the agent, the manager and the leader that
// saw it: none of their restarts or silences changes what the device draws.
type Overdraw struct {
	_    struct{} `cbor:",toarray"`
	Node string
	Draw power.Watts
}

// Overdrawn yields the nodes that were last seen to draw more than they were granted, in no fixed order.
func (s *State) Overdrawn() iter.Seq[*Node] { return maps.Values(s.overdrawn) }

// AnyOverdrawn reports whether there is such a node.
func (s *State) AnyOverdrawn() bool { return len(s.overdrawn) > 0 }

func (s *State) recordOverdraws(overdraws []Overdraw) {
	for _, o := range overdraws {
		if n := s.nodes[o.Node]; n != nil {
			s.setOverdraw(n, o.Draw)
		}
	}
}

func (s *State) setOverdraw(n *Node, draw power.Watts) {
	n.Overdraw = draw
	s.recountOverdraw(n)
	if draw == 0 {
		delete(s.overdrawn, n.Name)
	} else {
		s.overdrawn[n.Name] = n
	}
}
