package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/power"
)

// A device that draws above its grant cannot be cut, so the others are. Its node is granted only its floor, and the rest
// of its range is set aside under the cap and each of its circuits. Those watts come off the headroom as floors do, but
// refuse no request: an operator must be able to lower a cap whatever some devices do.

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
	found := false
	for _, o := range overdraws {
		if n := s.nodes[o.Node]; n != nil && !n.Guard().Shadow {
			found = found || n.Overdraw == 0 && o.Draw != 0
			s.setOverdraw(n, o.Draw)
			s.recount(n)
		}
	}
	if found && s.format >= 3 {
		s.doubtFitted()
	}
}

// recount follows a change of what may be set aside for a node.
func (s *State) recount(n *Node) {
	if s.asideFor(n) != n.SetAside() {
		s.reserve(n, n.Reserved)
		s.touch(n)
	}
}

// asideFor goes by the device's own highest setting, since a lower one that was registered binds only grants.
func (s *State) asideFor(n *Node) power.Watts {
	if n.Overdraw == 0 || s.format < 3 {
		return 0
	}
	return max(s.highestSetting(n.asStray())-n.Reserved, 0)
}

// SetAside returns what is counted above the node's reserved floor because it is overdrawn.
func (n *Node) SetAside() power.Watts { return n.counted().aside }

// SetAside returns the sum over the circuit's nodes. Unless the limit is advisory, what is Uncapped counts too.
func (c *Circuit) SetAside() power.Watts { return c.budget().setAside() }

// SetAside returns the same for the cap.
func (s *State) SetAside() power.Watts { return s.capBudget().setAside() }

func (s *State) setOverdraw(n *Node, draw power.Watts) {
	n.Overdraw = draw
	if draw == 0 {
		delete(s.overdrawn, n.Name)
	} else {
		s.overdrawn[n.Name] = n
	}
}
