package root

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// This is a hall's side of its credit; see state/credits.go.

// awaitedLoads are the hall's loads as of one revision. Under a meter that keeps climbing, the newest would never have room.
type awaitedLoads struct {
	revision uint64
	watts    power.Watts
}

// roomMade returns the revision up to which there is room for the hall's loads, if the log waits for that word, or else 0.
func (b *borrower) roomMade() uint64 {
	s, awaited := b.leader.state, &b.awaited
	if !s.AwaitsRoomAtSite() {
		return 0
	}
	if awaited.revision <= s.Tie.RoomMade || awaited.revision == 0 {
		*awaited = awaitedLoads{s.Revision, s.Schedule.Loaded}
	}
	awaited.watts = min(awaited.watts, s.Schedule.Loaded)
	promisesFirst := s.Tie.Told != nil && !s.Tie.Credit.IsKept() && b.loan.Stage() != offers.Alone // as a site of 0.6.0 does
	if (promisesFirst || s.FallbacksAwaitSite()) && b.siteMade < awaited.revision || awaited.watts > s.Credit()+b.loan.CanPay() {
		return 0
	}
	return awaited.revision
}

// newCredit returns the site's last, if the log lacks it.
func (b *borrower) newCredit() wire.Credit {
	if s := b.leader.state; s.Format() >= state.Format7 && s.Tie.Credit.Version.Less(b.credit.Version) {
		return b.credit
	}
	return wire.Credit{}
}

// describeLoads adds to a ping.
func (b *borrower) describeLoads(m *wire.HallPing) {
	s := b.leader.state
	m.Loads, m.Revision = s.Schedule.LoadsForSite(), s.Revision
	if m.KeepsCredit = s.Format() >= state.Format7; m.KeepsCredit {
		m.Credit, m.Unpaid = wire.Credit{Watts: s.Credit(), Version: s.Tie.Credit.Version}, max(s.Schedule.Loaded-b.loan.CanPay(), 0)
	}
}

// followPayments comes after each entry. What the nodes give up for a load is in transit, so a ramp lets them have it back when the credit comes.
func (b *borrower) followPayments() {
	if b == nil {
		return
	}
	l, paid := b.leader, b.leader.state.Uncredited()
	if b.loan.Stage() == offers.Borrowing {
		l.ramp.transits.unknown.add(l.passed, paid-b.uncredited)
	}
	b.uncredited = paid
}

// askForPayments adds to the demand what the loads take of the loan, as the nodes get only the rest.
func (b *borrower) askForPayments() {
	paid := int64(b.leader.state.PaidFromLoan())
	for knot, watts := range &b.demand.Wants {
		if watts > 0 {
			b.demand.Wants[knot] += paid
		}
	}
}
