package grants

import (
	"slices"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A reprieve keeps a slow device's lease from running out while a cut is landing, as it could after 2 s of silence.
//
// An agent never extends a setting that is above its newest grant, or a cut that failed to land would never take effect.
// So a grant that cuts also carries a reprieve: a later deadline for the old setting. That deadline is no later than the root allowed
// when the old watts were last granted. So it needs no room under the present offer, and a lowering is still enforced within 5 s.

// allowance is the latest deadline that the root's word allowed for a headroom that was granted.
type allowance struct {
	wire.Reprieve
	over clock.Time // when that deadline is sure to have passed, on the manager's clock
}

// hearLanded notes the device's setting and drops the allowances that have run out. An ended lease drops all, as the device may have rebooted.
func (n *Lease) hearLanded(r *wire.Report) {
	if r.Landed <= n.Offer() || r.Landed < n.landed {
		n.obeyed = n.heard
	}
	n.hearCut(r)
	n.landed, n.lasts = r.Landed, r.Until.Sub(r.Clock)
	n.allowed = slices.DeleteFunc(n.allowed, func(g allowance) bool { return min(g.Until, r.Until) <= r.Clock })
}

// reprieve returns a new grant's reprieve, or zero. until is its deadline on the device's clock, and expiry its sure end on the manager's.
func (n *Lease) reprieve(headroom power.Watts, until, expiry clock.Time) (r wire.Reprieve) {
	if n.terms.Timing.Write == 0 {
		return r
	}
	n.allowed = slices.DeleteFunc(n.allowed, func(g allowance) bool { return g.Headroom <= headroom })
	n.allowed = cache.Append(n.allowedRoom[:], n.allowed, allowance{wire.Reprieve{Headroom: headroom, Until: n.latestDeadline()}, n.heard.Add(lease.Stretch(lease.RootTerm))})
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
	// A raise that is still landing has its old deadline too. The reprieve covers it, unless that would bring the deadline forward.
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
