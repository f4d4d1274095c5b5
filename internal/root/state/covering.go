package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// A node with a hold that reboots at another address looks just like a machine that hangs beside a second one. So the lease can
// pass on only once the first machine is covered: its highest setting is reserved like a floor, and no enclave need hold watts for it.
// For a node of 1.2 to 3.1 kW:
//
//	                                     Dormant  Reserved  Hold()  its stray's floor
//	the second machine is to succeed     0        1.2 kW    never   1.2 kW, for the second
//	the next Handover asks for room      3.1 kW   1.2 kW    never
//	enclaves have given that much up     0        3.1 kW    never
//	the next one sets Covered            0        3.1 kW    0
//	its manager releases the node        0        1.2 kW    never   3.1 kW, for the first, until `node off --spare`

// CoverNeeds returns what must yet be asked for to cover the node's machine, and whether a Handover would bring that nearer.
func (s *State) CoverNeeds(n *Node) (more power.Watts, isDue bool) {
	if s.Format() < Format6 || !s.HoldsUpSuccessor(n) || n.Target == "" || !s.roomIsKnown(n) {
		return 0, false
	}
	if n.Reserved >= n.Hardware.Max {
		return 0, true
	}
	var g growth
	amended := *n
	amended.Dormant = n.Hardware.Max
	g.countAmended(n, &amended)
	more = g.total.more.needed
	// No limit can be set under what is reserved, so half of the room above the nodes' own floors stays free of it.
	leavesHalf := func(b budget) bool { return 2*(b.needed+more-b.asked) <= b.limit-b.asked }
	return more, more > 0 && leavesHalf(s.capBudget()) && allCircuits(n.Circuit, leavesHalf) && s.checkGrowth(g) == nil
}

// cover takes the next step in the table above.
func (s *State) cover(n *Node) {
	switch more, isDue := s.CoverNeeds(n); {
	case !isDue:
	case more > 0:
		n.Dormant = n.Hardware.Max
		s.reserve(n, n.Reserved)
	default:
		n.Covered = true
		s.touchHold(n)
	}
}

// uncover follows the end of a handover. If the machine keeps the lease after all, its reserve stays until it has answered.
func (s *State) uncover(n *Node) {
	if n.Covered {
		n.Covered = false
		s.awaitConfirmation(n)
	}
	if s.Format() >= Format6 && n.hasHoldOnRecord() && n.Hardware != nil && n.Dormant == n.Hardware.Max {
		n.Dormant = 0
		s.reserve(n, n.Reserved)
	}
}

// CoversStray reports whether the node's lease has passed on from a machine that is covered, and may only hang.
func (s *State) CoversStray(n *Node) bool {
	if s.Format() < Format6 || n == nil || n.Successor != nil || !n.hasHoldOnRecord() {
		return false
	}
	return slices.ContainsFunc(s.strays[n.Name], func(stray Stray) bool {
		return stray.Hardware != nil && !stray.Assumed && stray.Floor >= stray.Hardware.Max && stray.Floor > n.Reserved
	})
}
