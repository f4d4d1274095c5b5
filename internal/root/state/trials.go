package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// A device that has been overdrawn is on trial until it is seen to hold its node back, and its manager keeps its range
// from other nodes meanwhile. The trial is on record because a new manager cannot learn of it from an agent that is silent or has restarted,
// and because no floor and no job's minimum may take those watts.

// Trial says that a node's trial has begun or ended.
type Trial struct {
	Node  string
	On    bool
	Stray uint64 `cbor:",omitempty"` // the machine's ID, if it gets no lease
}

// OnTrial yields the nodes that are on trial, in no fixed order.
func (s *State) OnTrial() iter.Seq[*Node] { return maps.Values(s.onTrial) }

// Untested returns the headroom that is kept from others for the node's trial. It reaches to the
// device's highest setting, since a lower registered one does not hold it. An overdrawn node has its range set aside instead.
func (n *Node) Untested() power.Watts { return n.untestedAbove(n.Published) }

func (n *Node) untestedAbove(floor power.Watts) power.Watts {
	if !n.OnTrial || n.Overdraw != 0 || n.Hardware == nil {
		return 0
	}
	return max(n.Hardware.Max-floor, 0)
}

// Untested is as for a node.
func (stray Stray) Untested() power.Watts {
	return (&Node{OnTrial: stray.OnTrial, Overdraw: stray.Overdraw, Hardware: stray.Hardware}).untestedAbove(stray.Floor)
}

// withTrial completes a node's sums, after withOverdraw. Its manager keeps only the registered range, so the roots set the rest aside.
func (f floorSums) withTrial(n *Node) floorSums {
	all := n.untestedAbove(f.needed)
	if all > 0 {
		f.untested = min(all, max(n.Range().Max-f.needed, 0))
	}
	f.aside += all - f.untested
	if n.OnTrial || n.Overdraw != 0 {
		f.unheld = f.needed - f.reserved
	}
	return f
}

func (s *State) recordTrials(trials []Trial) {
	for _, t := range trials {
		if t.Stray != 0 {
			s.recordStrayTrial(t)
		} else if n := s.nodes[t.Node]; n != nil && n.OnTrial != t.On {
			s.setTrial(n, t.On)
			s.touch(n)
		}
	}
}

func (s *State) recordStrayTrial(t Trial) {
	if i := s.strayWithID(t.Node, t.Stray); i >= 0 {
		stray := s.dropStray(t.Node, i)
		stray.OnTrial = t.On
		s.addStray(stray)
	}
}

// triesSame reports whether the stray is on trial, and is that machine with no reboot in between. A trial ends with a reboot.
func (stray Stray) triesSame(h *datasheet.Hardware) bool {
	return stray.OnTrial && stray.Hardware != nil && stray.Hardware.ID == h.ID
}

func (s *State) setTrial(n *Node, on bool) {
	if n.OnTrial = on; on {
		s.onTrial[n.Name] = n
	} else {
		delete(s.onTrial, n.Name)
	}
	s.setOverdraw(n, n.Overdraw) // to keep the totals
}
