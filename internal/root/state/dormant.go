package state

import (
	"fmt"
	"net/netip"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
)

// A device may keep its floor while it is off, and draw it as soon as it is powered. So a node
// that is switched on needs room for what was reserved when it went off, which is Node.Dormant.

// dropDormantIfRefitted comes before a node that is off gets another sheet. A range wholly under the last one
// says that the device was replaced. Any other may be meant for the same device, which then still has its floor.
func (s *State) dropDormantIfRefitted(n *Node, sheet *datasheet.Sheet) {
	if !n.member() && sheet.Max < n.Sheet.Min && (n.DormantMin == 0 || sheet.Max < n.DormantMin) {
		n.Dormant, n.DormantMin = 0, 0
	}
}

// explainDormant tells an operator why nodes that are switched on need more than the floors that are listed for them.
func (s *State) explainDormant(refusal *Refusal, nodes []*Node) *Refusal {
	var names []string
	for _, n := range nodes {
		if !n.member() && n.Dormant > n.TargetFloor() {
			names = append(names, n.Name)
		}
	}
	if refusal != nil && len(names) > 0 {
		refusal.Message += fmt.Sprintf(". Until they are heard, %s count at the floors that their devices may have kept, or at a recovery's guess of those; "+
			"switch on fewer at a time, or `wattlease node remove` and `wattlease node add` any whose devices have been reset", hostlist.Brief(names))
	}
	return refusal
}

// forgetMachine is for a node that was switched on before it had left its enclave, and has now been released.
// The word that its machine was powered down still holds, so the next one to be heard is its own, at any address.
func (s *State) forgetMachine(n *Node) {
	n.Unlimited = s.unlimitedOf(n, true)
	s.setVersion(n, "")
	s.setOverdraw(n, 0)
	before := *n
	s.setTrial(n, false)
	s.keepDoubts(n, before)
	s.setHardware(n, nil)
	n.Addr, n.FoundFloor, n.WasDown = netip.AddrPort{}, 0, false
	s.reserve(n, n.Reserved)
	s.followLimit(n)
	s.noteMismatch(n)
}
