package root

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
)

// A hall whose managers ask for their watts, since their writes are dear, asks its site for the sum. See allocate.Ration.

// fairLoan returns the watts from which the level is to be found. A loan that was asked for is no fair share, so the site's level stands in.
func (b *borrower) fairLoan(allowed power.Watts) power.Watts {
	if b == nil || b.ask.Watts == 0 || b.loan.Stage() != offers.Borrowing {
		return allowed
	}
	l := b.leader
	fair := min(b.spare-l.state.PaidFromLoan()+b.demand.Fixed+b.demand.Wants.At(b.offer.Offer.Level), l.cap.Headroom())
	if allowed < l.headroom() { // a ramp binds
		return min(fair, allowed)
	}
	return fair
}

// followAsks follows each rebalance. Another hall's raises may wait for cuts here.
func (b *borrower) followAsks() {
	if b == nil {
		return
	}
	machine := &b.leader.cap
	if b.ask = (wire.Ask{}); machine.asked != 0 && machine.someBudget {
		b.ask = wire.Ask{Watts: max(min(machine.asked, machine.Headroom())-b.spare+b.leader.state.PaidFromLoan(), 1), Held: max(machine.Held()-b.spare, 0)}
		machine.Short = machine.Short || b.offer.Offer.Short && b.loan.Stage() == offers.Borrowing
	}
}

// asksOtherwise reports whether the site should hear of a change of what the hall asks for.
func (b *borrower) asksOtherwise() bool {
	return b.ask != b.toldAsk && b.ask.Distance(b.toldAsk) > allocate.Rounding(b.leader.cap.claims)/4
}

// sendAsk comes before each summary. A hall that can follow no change of its loan asks for none.
func (b *borrower) sendAsk(to netip.AddrPort) {
	if b.toldAsk = b.ask; b.ask.Watts != 0 && b.last.Summary.Uses[0].Wants != noWants {
		b.leader.root.out.Send(to, &wire.HallAsk{HallID: b.last.HallID, Leader: b.session(), Ask: b.ask})
	}
}

// hallAsk is what a site last heard that a hall asks for.
type hallAsk struct {
	ask   wire.Ask
	heard clock.Time
}

// addTo completes a hall's summary. A hall that has not asked lately takes its share.
func (a hallAsk) addTo(now clock.Time, uses []wire.Use) {
	if len(uses) > 0 && now.Sub(a.heard) < offers.Silence {
		uses[0].Ask = a.ask
	}
}
