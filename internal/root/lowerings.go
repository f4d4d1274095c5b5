package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// loweringNotice is for how long offers tell of a lowering, as in wire.Offer.Lowering. It outlasts the loss of a few.
const loweringNotice = 500 * time.Millisecond

// noteLowerings finds the enclaves under the new limits that the ledger does not fit. A new leader takes all such limits for new.
func (l *leader) noteLowerings(now clock.Time) {
	for _, p := range slices.Backward(l.state.Pending) {
		if p.Revision <= l.lowered {
			break
		}
		if p.Kind == state.SetHardware || p.Range != nil { // either may lower a maximum
			l.noteLoweredNodes(now, p.Nodes)
		}
		whole := p.Cap != 0 && p.Circuit == ""
		if p.Fitted != 0 || p.Coming || l.state.OnItsRamp(p) || !whole && len(p.Limits) == 0 {
			continue
		}
		for _, e := range l.enclavesUnder(whole, p.Limits) {
			e.loweredUntil = now.Add(loweringNotice)
		}
	}
	l.lowered = l.state.Revision
}

func (l *leader) noteLoweredNodes(now clock.Time, names []string) {
	for _, name := range names {
		if n := l.state.Node(name); n != nil && hasLowerMaximum(n) {
			l.byName[n.Enclave].loweredUntil = now.Add(loweringNotice)
		}
	}
}

func hasLowerMaximum(n *state.Node) bool {
	return n.JobRange().Max != 0 || n.Hardware != nil && n.Range().Max < n.Hardware.Max
}

func (l *leader) enclavesUnder(whole bool, limits []state.AwaitedLimit) (under []*enclave) {
	if whole {
		return l.enclaves
	}
	for _, limit := range limits {
		if c := l.state.Circuit(limit.Circuit); c != nil {
			for _, part := range c.Parts {
				under = append(under, l.byName[part.Enclave.Name])
			}
		}
	}
	return under
}

// underLowering also passes on a site's lowering.
func (e *enclave) underLowering(now clock.Time) bool {
	b := e.leader.borrower
	return now < e.loweredUntil || b != nil && b.offer.Offer.Lowering && now.Sub(b.heard) < loweringNotice
}
