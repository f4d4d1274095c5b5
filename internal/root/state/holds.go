package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The state only records holds. The two lease kernels obey them, and so does every change that waits for a manager to release a node.
//
//	                                   Sheet.Hold  FormerHold  Hold()
//	a node keeps its setting           keep        0           keep
//	a change to 30 s is saved          30 s        keep        keep      grants have deadlines again
//	the node acknowledges one          30 s        0           30 s
//	an operator says that it is off    30 s        0           0

// Hold returns the hold that the kernels must allow for.
func (n *Node) Hold() datasheet.Hold {
	if n.Down || n.WasDown || n.Covered || n.Hardware == nil { // a machine that was never heard was never served
		return 0
	}
	return max(n.givenHold(), n.FormerHold)
}

// givenHold returns the registered hold. A real node has one though none was registered, and even if it is registered as simulated.
func (n *Node) givenHold() datasheet.Hold {
	hold := n.Sheet.Mode.Hold(n.Sheet.Hold)
	if n.Hardware != nil {
		return n.Hardware.Mode.Hold(hold)
	}
	return hold
}

// Keeps reports whether the node's new grants have no deadline.
func (n *Node) Keeps() bool { return n.Hold() != 0 && n.Sheet.Hold == datasheet.KeepSetting }

// Widest returns the most headroom that a node with a hold can have from a grant which nobody remembers.
func (n *Node) Widest() power.Watts {
	switch {
	case n.Hold() == 0 || n.Unheard(): // a recovery reserves its highest setting as a floor
		return 0
	case n.Unconfirmed: // its floor may have been lower, or its range wider
		return n.Hardware.Span()
	}
	return max(n.Range().Max-n.Published, 0)
}

// SuccessorKey is for a node with a hold whose lease is passing on. It returns the key of another machine
// that has been heard at the node's own address, as after a reboot, or 0.
func (s *State) SuccessorKey(n *Node) uint32 {
	if n.Hold() == 0 || n.Successor == nil {
		return 0
	}
	for _, other := range append([]Stray{*n.Successor}, s.strays[n.Name]...) {
		if other.Addr == n.Addr && other.Hardware != nil {
			return other.Hardware.Key()
		}
	}
	return 0
}

// HoldsUpSuccessor reports whether the node's lease waits for its hold, to pass to a machine at another address.
// That ends once the first machine is covered, or an operator says that it is down.
func (s *State) HoldsUpSuccessor(n *Node) bool {
	return s.Format() >= Format5 && n != nil && n.Hold() != 0 && n.Successor != nil && s.SuccessorKey(n) == 0
}

// holdsUpRemoval reports whether the node's removal waits for the hold of a machine that can never answer, as its key has ended.
func (s *State) holdsUpRemoval(n *Node) bool {
	return s.Format() >= Format5 && n != nil && n.Hold() != 0 && n.Stage() == BeingRemoved && s.KeyIsUnused(n.Name)
}

// endHold takes an operator's word that the machine which is losing the node's lease is powered down.
func (s *State) endHold(n *Node) {
	n.Down, n.WasDown = n.Target == "", n.Target != ""
	s.touchHold(n)
}

// LongestHold returns the most cautious hold of the enclave's members. It changes only with Roster.
func (e *Enclave) LongestHold() (longest datasheet.Hold) {
	if e.Hall != nil {
		return e.Hall.Terms.Linger.Hold
	}
	for _, n := range e.Members {
		longest = max(longest, n.Hold())
	}
	return longest
}

// HasLease reports whether a ledger counts what an announcement's machine has been granted. If none does, a
// setting that it keeps must be reserved as its floor.
func (s *State) HasLease(a *Announcement) bool {
	n := s.nodes[a.Node]
	return s.Speaker(a) == OwnMachine && n.Hardware != nil && !n.Down && !n.WasDown
}

func (n *Node) hasHoldOnRecord() bool { return n.givenHold() != 0 || n.FormerHold != 0 }

// touchHold follows a change that managers need to learn only for a node with a hold.
func (s *State) touchHold(n *Node) {
	if n.hasHoldOnRecord() {
		s.touch(n)
	}
}

func anyHold(types []NodeType) bool {
	return slices.ContainsFunc(types, func(t NodeType) bool { return t.Mode.Hold(t.Hold) != 0 })
}

// HasHolds reports whether the cluster needs format 4 from its first entry.
func (g *Genesis) HasHolds() bool { return g.Hold != 0 || anyHold(g.Types) }

// Overstay is the most that some nodes can have above their floors once their deadlines have passed.
type Overstay struct {
	Held power.Watts // those with any hold
	Kept power.Watts // those that keep their settings
}

// Overstays returns one for each of the enclave's parts, and one for wire.Whole.
func (e *Enclave) Overstays() map[uint32]Overstay {
	if e.Hall != nil { // a site knows nothing of a hall's nodes, so they may have the whole loan
		whole := Overstay{Held: power.Max}
		if e.LongestHold() == datasheet.KeepSetting {
			whole.Kept = cmp.Or(e.Hall.Terms.Linger.Few, power.Max)
		}
		return map[uint32]Overstay{wire.Whole: whole}
	}
	sums := map[uint32]Overstay{}
	for _, n := range e.Members {
		own := Overstay{Held: n.Widest()}
		if n.Keeps() {
			own.Kept = own.Held
		}
		add := func(part uint32) { sums[part] = Overstay{sums[part].Held + own.Held, sums[part].Kept + own.Kept} }
		add(wire.Whole)
		for c := range n.Circuit.Outward() {
			add(e.Part(c).ID)
		}
	}
	return sums
}
