package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// A machine that ignores its grants may draw anything in its range, so all of that is set aside: it comes off the
// headroom of the cap and of each of its circuits. Unlike a floor it refuses no request, since a cap must be
// lowerable whatever devices do. The node is granted only its floor meanwhile, so no watt counts twice.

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

// Overdraws sums up the machines under a limit that were last seen to draw more than they were granted, strays included.
type Overdraws struct {
	Machines int
	SetAside power.Watts // what they can draw above their floors
}

// Overdraws returns those under the cap.
func (s *State) Overdraws() Overdraws { return Overdraws{s.floors.overdrawn, s.floors.aside} }

// Overdraws returns those in the circuit.
func (c *Circuit) Overdraws() Overdraws { return Overdraws{c.floors.overdrawn, c.floors.aside} }

// SetAside returns what the node can draw above its floor if it is overdrawn, or else 0.
func (n *Node) SetAside() power.Watts { return n.counted.aside }

// withOverdraw completes one machine's sums. It counts at its device's highest setting, since a lower registered one does not hold it.
func (f floorSums) withOverdraw(draw power.Watts, h *datasheet.Hardware) floorSums {
	highest := draw
	if h != nil {
		highest, f.capacity = h.Max, h.Max
	}
	f.capacity = max(f.capacity, f.needed, highest)
	if draw != 0 {
		f.overdrawn, f.aside = 1, max(highest-f.needed, 0)
	}
	return f
}

// roomIsTaken reports whether distrusted devices or joining halls leave no room under one of the limits of a node that was switched
// on at that revision. The cuts that made room for its floor may be the ones that found them out.
func (s *State) roomIsTaken(n *Node, revision uint64) bool {
	if s.floors.overdrawn == 0 && (s.Format() < Format6 || !s.floors.distrusts()) {
		return false
	}
	isClear := func(b budget) bool { return !s.crowdedOut(b) }
	return s.crowdedOut(budget{s.ceilingFor(revision), s.floors, s.Held(), 0}) || !allCircuits(n.Circuit, isClear)
}

func (s *State) recordOverdraws(overdraws []Overdraw) {
	for _, o := range overdraws {
		if n := s.nodes[o.Node]; n != nil {
			changed := (n.Overdraw == 0) != (o.Draw == 0)
			n.Unlimited = max(n.Unlimited, s.drawnPastRange(o.Draw, n.Hardware))
			s.setOverdraw(n, o.Draw)
			if changed {
				s.touch(n)
			}
			if changed && o.Draw == 0 {
				s.followLimit(n)
			}
			if changed && n.ManagersReserve() > 0 && s.Format() == Format6 { // as followReserves does since
				s.Enclave(n.Enclave).Wired = s.Revision
			}
		}
	}
}

// StrayOverdraw is like Overdraw, for one of the machines under a name that get no lease. A Draw of 0 also confirms its limit.
type StrayOverdraw struct {
	_    struct{} `cbor:",toarray"`
	Node string
	ID   uint64
	Draw power.Watts
}

func (s *State) recordStrayOverdraws(overdraws []StrayOverdraw) {
	for _, o := range overdraws {
		if i := s.strayWithID(o.Node, o.ID); i >= 0 {
			stray := s.dropStray(o.Node, i)
			stray.Unlimited = max(stray.Unlimited, s.drawnPastRange(o.Draw, stray.Hardware))
			if stray.amongReal, stray.Overdraw = s.HasReal, o.Draw; o.Draw == 0 && s.StrayProvesLimit(stray) {
				stray.Unlimited = 0
			}
			s.addStray(stray)
		}
	}
}

// setOverdraw keeps the totals, and touches nothing.
func (s *State) setOverdraw(n *Node, draw power.Watts) {
	n.Overdraw, s.reserves = draw, knownReserves{}
	sums := n.sums()
	more := floorSums{capacity: sums.capacity - n.counted.capacity, overdrawn: sums.overdrawn - n.counted.overdrawn, aside: sums.aside - n.counted.aside}
	more.uncapped, more.untested = sums.uncapped-n.counted.uncapped, sums.untested-n.counted.untested
	more.unheld, more.unkept = sums.unheld-n.counted.unheld, sums.unkept-n.counted.unkept
	n.counted.add(more)
	s.floors.add(more)
	for c := range n.Circuit.Outward() {
		c.floors.add(more)
	}
	if draw == 0 {
		delete(s.overdrawn, n.Name)
	} else {
		s.overdrawn[n.Name] = n
	}
}
