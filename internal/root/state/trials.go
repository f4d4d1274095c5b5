package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/power"
)

// A device that has been overdrawn is on trial until it is seen to hold its node back, and its manager keeps its range
// from other nodes meanwhile. The trial is on record because a new manager cannot learn of it from an agent that is silent,
// and because no floor and no job's minimum may take those watts.

// Trial says that a node's trial has begun or ended.
type Trial struct {
	Node string
	On   bool
}

// OnTrial yields the nodes that are on trial, in no fixed order.
func (s *State) OnTrial() iter.Seq[*Node] { return maps.Values(s.onTrial) }

// Untested returns the headroom that the node's manager must keep from others for its trial. It reaches to the
// device's highest setting, since a lower registered one does not hold it. The roots set that of an overdrawn node aside themselves.
func (n *Node) Untested() power.Watts { return n.untestedAbove(n.Published) }

func (n *Node) untestedAbove(floor power.Watts) power.Watts {
	if !n.OnTrial || n.Overdraw != 0 || n.Hardware == nil {
		return 0
	}
	return max(n.Hardware.Max-floor, 0)
}

func (s *State) recordTrials(trials []Trial) {
	for _, t := range trials {
		if n := s.nodes[t.Node]; n != nil && n.OnTrial != t.On {
			s.setTrial(n, t.On)
			s.touch(n)
		}
	}
}

func (s *State) setTrial(n *Node, on bool) {
	if n.OnTrial = on; on {
		s.onTrial[n.Name] = n
	} else {
		delete(s.onTrial, n.Name)
	}
	s.setOverdraw(n, n.Overdraw) // to keep the totals
}
