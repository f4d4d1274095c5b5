package grants

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A node with a hold may keep its setting past its deadline, for example while it hangs. It gets grants like any other node,
// but its deadline does not prove that it has fallen. So code that frees watts at a deadline asks endedBy. `node off` ends the hold.

// endedBy returns a time such that the node can no longer be using a lease that expired by then, as of the root's last confirmation.
func (n *Lease) endedBy() clock.Time {
	confirmed, settle := n.tenure.confirmed.Sent, n.terms.Timing.Settle
	if settled := lease.EndedBy(confirmed, settle, 0); n.succeeded != 0 && n.succeeded < settled {
		return settled
	}
	return lease.EndedBy(confirmed, settle, n.terms.Hold)
}

// unreplaced returns what a report's node may hold beyond its deadlines. An agent that wakes from a hang cannot tell when its device
// fell, or whether it has. So only a later write, once it has settled, shows that a node with a hold has given watts up.
func (n *Lease) unreplaced(r *wire.Report) power.Watts {
	if n.terms.Hold == 0 {
		return 0
	}
	return r.Unreplaced
}

// HearSuccessor ends a node's hold when its machine has rebooted, since the old machine will never acknowledge a cut. It takes
// the reports that the lease does not accept, and the proof is one from the new machine at the old address. An announcement is no
// proof, because it may arrive late from before a reboot. A report cannot be that old, since the node gets a new fence with each machine.
//
// A copy's agent has a new ID after a mere restart, with the old lease still in its device. It must first have seen that
// lease end, since it could hang again. A setting that it keeps is reserved as its floor.
func (n *Lease) HearSuccessor(now clock.Time, r *wire.Report) {
	awaited := n.terms.Successor != 0 && r.Hardware == n.terms.Successor && r.Serial == n.terms.Serial
	fallen := r.Holding == 0 || r.Keeps
	if awaited && fallen && r.Fence == n.fence && n.succeeded == 0 {
		n.succeeded = now
	}
}

// endForeignSetting takes a node to its floor if it has come with headroom from another enclave. That headroom has no deadline,
// and its enclave could not take it back: the agent restarted under another ID, or a `node off` or a restore lost the lease.
func (n *Lease) endForeignSetting(r *wire.Report) {
	if n.foreign = r.KeptFrom != "" && r.KeptFrom != n.tenure.name.Enclave; n.foreign {
		n.account.Lower(0)
	}
}

// StuckWith returns one node's part of Stuck.
func (l *Limit) StuckWith(n *Lease) power.Watts { return l.Stuck[&n.account] }

// foresight returns that of the limit's slowest device.
func (l *Limit) foresight() time.Duration {
	least := lease.NodeTerm
	for _, n := range l.leases {
		least = min(least, lease.Foresight(n.terms.Timing))
	}
	return least
}

// spareSlowCuts takes out of Stuck the devices that are only slow. Their sound cuts outlast a lease,
// so each would bring cuts for the other nodes, and those more, until all were at their floors.
func (l *Limit) spareSlowCuts(now clock.Time) {
	if len(l.Stuck) == 0 {
		return
	}
	for _, n := range l.leases {
		t := n.terms.Timing
		if lease.Foresight(t) == 0 && n.stage == served && now.Sub(n.heard) < 2*lease.NodeRenewal && now.Sub(n.obeyed) < lease.Landing(t)+lease.NodeRenewal {
			delete(l.Stuck, &n.account)
		}
	}
}

// followDoubt acts on a lowering that the root has not met in time, and reports whether that has lowered the limit's offer.
func (l *Limit) followDoubt(now clock.Time) (lowered bool) {
	if l.doubt.Overdue(now) {
		l.ledger.BarRaises(true)
	}
	usable := l.doubt.Usable(now, l.Offer())
	if lowered = usable < l.Offer(); lowered {
		l.Forfeit = true
		l.ledger.SetLimit(usable)
	}
	return lowered
}

// withholdRaise lowers an offer to what the device has, while a limit is passed. The offer counts on the other nodes' cuts, and under
// a hold no deadline stands in for those. So what looks like a cut would raise a node that has fallen, or missed a raise, past the limit.
func (n *Lease) withholdRaise(now clock.Time) {
	inDoubt := slices.ContainsFunc(n.limits, func(l *Limit) bool { return l.doubt.Overdue(now) })
	if inDoubt || n.tenure.holds && n.account.MayOnlyFall() {
		if !n.raiseIsLanding(now) || inDoubt {
			n.Lower(n.landed)
		}
		if now.Sub(n.heard) >= n.lasts {
			n.Lower(0)
		}
	}
}

// raiseIsLanding reports whether a device with a budget of writes was granted a raise too lately for a report to show it. That
// lands whatever follows it. To withdraw it would free nothing until a second write had settled, and leave the node without writes.
func (n *Lease) raiseIsLanding(now clock.Time) bool {
	return n.terms.WritesPerMin != 0 && n.raised != 0 && now.Sub(n.raised) < lease.Landing(n.terms.Timing)+lease.NodeRenewal
}

// overstays reports whether a predecessor's grant may outlast its deadline on this node, and its claim does not yet prove otherwise.
func (n *Lease) overstays() bool {
	proven := n.stage == served && n.claim.renewal <= n.tenure.confirmed.Number
	return n.Inherited() && n.stage != released && !proven && n.endedBy() <= n.tenure.predecessorsEnd()
}

// keepForOverstays cuts a limit's reserve to the most that such nodes can have, and ends its takeover if there are none.
func (t *Tenure) keepForOverstays(l *Limit) {
	leases := l.leases
	if !t.Wired() { // any node may be in a new part
		leases = t.whole().leases
	}
	most, found := power.Watts(0), false
	for _, n := range leases {
		if n.overstays() {
			most, found = most+n.terms.Widest, true
		}
	}
	if l.takeover.shrink(most); !found {
		l.takeover.end()
	}
}
