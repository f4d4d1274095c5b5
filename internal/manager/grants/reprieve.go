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

// reprieves is what a manager needs to give one node a reprieve.
type reprieves struct {
	landed power.Watts // above its floor, as last reported
	// given has the latest deadline that the root's word allowed for each headroom that was granted.
	// Headroom falls along it, and the deadlines rise.
	given []allowance
}

// allowance is a deadline that was allowed for a headroom.
type allowance struct {
	wire.Reprieve
	over clock.Time // when that deadline is sure to have passed, on the manager's clock
}

// hear takes in a report.
func (p *reprieves) hear(r *wire.Report) {
	p.landed = r.Landed
	if r.Until <= r.Clock { // there is no lease to save, and the device may have been rebooted, with another clock
		p.given = p.given[:0]
	}
	p.given = slices.DeleteFunc(p.given, func(g allowance) bool { return g.Until <= r.Clock })
}

func (p *reprieves) note(headroom power.Watts, allowed, over clock.Time) {
	p.given = slices.DeleteFunc(p.given, func(g allowance) bool { return g.Headroom <= headroom })
	p.given = append(p.given, allowance{wire.Reprieve{Headroom: headroom, Until: allowed}, over})
}

// reprieve is called as a grant is made, with its headroom, its deadline, and when that is sure to have passed.
func (n *Lease) reprieve(headroom power.Watts, until, expiry clock.Time) (r wire.Reprieve) {
	if n.terms.Timing.Write == 0 {
		return r
	}
	p := &n.reprieves
	p.note(headroom, n.latestDeadline(), n.heard.Add(lease.Stretch(lease.RootTerm)))
	replaced := headroom < p.landed || n.terms.FloorPending
	if !replaced || n.account.Sent() < p.landed {
		return r
	}
	var over clock.Time
	for _, g := range p.given {
		if g.Headroom >= p.landed {
			r, over = wire.Reprieve{Headroom: p.landed, Until: min(g.Until, until)}, g.over
		}
	}
	// A raise may land before the next report, with the old deadline that it set out with. It is covered too if that shortens nothing.
	for _, g := range slices.Backward(p.given) {
		if r.Until != 0 && g.Until >= r.Until && r.Headroom < g.Headroom && g.Headroom <= n.account.Sent() {
			r.Headroom = g.Headroom
		}
	}
	if r.Until != 0 { // reports that are seconds late would otherwise hold the watts long after the deadline
		n.account.Prolong(r.Headroom, min(expiry, over))
	}
	return r
}
