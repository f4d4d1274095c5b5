package grants

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// An agent extends no setting that is above its newest grant, or a cut that never landed would never take effect. But a slow
// device's lease could then run out while the cut is on its way: after 2 s of silence, or in a stream of cuts and a restart.
//
// So such a grant carries a reprieve: a later deadline for the setting that is in the device. It is no later than a grant of
// those watts could have been given when they were last sent. So it needs no room under the present offer, and no new word from
// the root, and a lowering is enforced within the same 5 s.

// allowance is the latest deadline that the root's word allowed for a headroom that was granted.
type allowance struct {
	wire.Reprieve
	over clock.Time // when that deadline is sure to have passed, on the manager's clock
}

// hearLanded takes in a report. Without a lease there is none to save, and the device may have been rebooted, with another clock.
func (n *Lease) hearLanded(r *wire.Report) {
	n.landed = r.Landed
	n.allowed = slices.DeleteFunc(n.allowed, func(g allowance) bool { return min(g.Until, r.Until) <= r.Clock })
}

// reprieve is called as a grant is made, with its headroom, its deadline, and when that is sure to have passed.
func (n *Lease) reprieve(headroom power.Watts, until, expiry clock.Time) (r wire.Reprieve) {
	if n.terms.Timing.Write == 0 {
		return r
	}
	n.allowed = slices.DeleteFunc(n.allowed, func(g allowance) bool { return g.Headroom <= headroom })
	n.allowed = append(n.allowed, allowance{wire.Reprieve{Headroom: headroom, Until: n.latestDeadline()}, n.heard.Add(lease.Stretch(lease.RootTerm))})
	replaced := headroom < n.landed || n.terms.FloorPending
	if !replaced || n.account.Sent() < n.landed {
		return r
	}
	var over clock.Time
	for _, g := range n.allowed {
		if g.Headroom >= n.landed {
			r, over = wire.Reprieve{Headroom: n.landed, Until: min(g.Until, until)}, g.over
		}
	}
	// A raise may land before the next report, with the old deadline that it set out with. It is covered too if that shortens nothing.
	for _, g := range slices.Backward(n.allowed) {
		if r.Until != 0 && g.Until >= r.Until && r.Headroom < g.Headroom && g.Headroom <= n.account.Sent() {
			r.Headroom = g.Headroom
		}
	}
	if r.Until != 0 { // reports that are seconds late would otherwise hold the watts long after the deadline
		n.account.Prolong(r.Headroom, min(expiry, over))
	}
	return r
}
