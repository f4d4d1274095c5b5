package state

import (
	"slices"

	"wattlease/internal/base/datasheet"
)

// An agent that nobody has given a mode simulates, and says so: its hardware is Untold. Where all is simulated, that is
// what people mean. Beside real nodes it is more likely a real machine that nothing caps, so it then counts as Unguarded.

// Simulated reports whether the node's agent has said that its device is simulated.
func (n *Node) Simulated() bool { return n.Hardware != nil && n.Hardware.Mode == datasheet.Simulate }

// SimulatesOnPurpose reports whether the node is Simulated, and the log would record an agent that was Untold.
func (s *State) SimulatesOnPurpose(n *Node) bool {
	return n.Simulated() && !n.Hardware.Untold && s.Format() >= Format6
}

// SimulatedCount returns how many members are Simulated.
func (s *State) SimulatedCount() int { return s.simulated }

// SimulatedNames returns those members. It costs a step for each node, unless there are none.
func (s *State) SimulatedNames() (names []string) {
	for i := 0; i < len(s.ordered) && len(names) < s.simulated; i++ {
		if n := s.ordered[i]; n.Simulated() {
			names = append(names, n.Name)
		}
	}
	return names
}

func (s *State) countSimulated(n *Node, more int) {
	if n.Simulated() && s.nodes[n.Name] == n {
		s.simulated += more
	}
}

// MayBeReal reports whether the node is simulated by default, in a cluster that has real nodes.
func (n *Node) MayBeReal() bool { return n.amongReal && n.Hardware != nil && n.Hardware.Untold }

// MayBeReal is as for a Node.
func (stray Stray) MayBeReal() bool {
	return (&Node{Hardware: stray.Hardware, amongReal: stray.amongReal}).MayBeReal()
}

// MayBeRealCount returns how many machines MayBeReal. The leader records each as overdrawn, so only those are looked at.
func (s *State) MayBeRealCount() (count int) {
	for n := range s.Overdrawn() {
		if n.MayBeReal() {
			count++
		}
	}
	if len(s.overdrawn) == s.floors.overdrawn {
		return count
	}
	for _, stray := range s.storedStrays() {
		if stray.MayBeReal() {
			count++
		}
	}
	return count
}

func (n *Node) isReal() bool {
	return n.Sheet.Mode != datasheet.Simulate || n.Hardware != nil && !n.Simulated()
}

// noteReal follows each change of a node's registered or reported mode.
func (s *State) noteReal(n *Node) {
	if n.isReal() {
		s.becomeReal()
	}
}

// findReal gives HasReal its first value.
func (s *State) findReal() {
	for _, n := range slices.AppendSeq(slices.Clone(s.ordered), s.OffNodes()) {
		s.noteReal(n)
	}
}

// becomeReal sets HasReal, and counts anew the machines that this puts in doubt.
func (s *State) becomeReal() {
	if s.HasReal || s.Format() < Format6 {
		return
	}
	s.HasReal = true
	for _, n := range s.ordered {
		n.amongReal = true
	}
	for n := range s.members { // in the same order on every replica
		if n.MayBeReal() {
			s.reserve(n, n.Reserved)
		}
		if !n.appliesGrants() {
			s.followLimit(n)
		}
	}
	s.recountStrays()
}
