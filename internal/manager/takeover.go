package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// takeover accounts for the watts that a predecessor left with the nodes.
type takeover struct {
	// reserve holds what no node has claimed yet.
	reserve *ledger.Account
	began   clock.Time
	expiry  clock.Time // by then, every grant of a predecessor has run out
	// unclaimed counts the members that a predecessor may have served and that have
	// not answered. It is known once the roster is.
	unclaimed int
	counted   bool
	complete  uint64 // the first renewal sent with none unclaimed
	over      bool   // no node has anything from a predecessor that it has not claimed
	// fitted is set once all that nodes may be set to has been within the offer. Before
	// that, renewing one node could prolong watts that another still holds. It does not wait
	// for cuts to settle, as on a slow device every lease would run out first.
	fitted bool
}

func (t *takeover) begin(now clock.Time, l *ledger.Ledger, inherited power.Watts, expiry clock.Time) {
	t.reserve, t.began, t.expiry = l.Open(), now, expiry
	t.reserve.Inherit(0, inherited, expiry)
}

// claim takes a node's first report out of the reserve.
func (t *takeover) claim(holding power.Watts) {
	t.unclaimed--
	t.reserve.Ack(0, max(t.reserve.Held()-holding, 0))
}

// advance reports whether the next renewal, which has that number, is urgent.
func (t *takeover) advance(now clock.Time, l *ledger.Ledger, members []*member, renewal uint64) bool {
	if !t.fitted && !l.Fits() {
		t.dropEndedClaims(now, members)
	}
	t.fitted = t.fitted || l.Held()-settling(members) <= l.Limit()
	if t.counted && t.unclaimed == 0 && t.complete == 0 {
		t.complete = renewal
		return true
	}
	return false
}

// dropEndedClaims makes a node whose lease has run out wait for room, like any raise. The root
// may have freed those watts since. Renewed while a neighbour's cut settles, they would be drawn twice.
func (t *takeover) dropEndedClaims(now clock.Time, members []*member) {
	// A claim may have been long on its way, but it was not made before the takeover began.
	sinceClaim := lease.Stretch(now.Sub(t.began))
	for _, n := range members {
		if n.run != 0 && n.claimedAt.Add(sinceClaim) >= n.claimed {
			n.account.Lower(0)
		}
	}
}

// settling returns the watts that are held only because cuts which have landed have not settled.
func settling(members []*member) (watts power.Watts) {
	for _, n := range members {
		watts += max(n.account.Held()-max(n.setting, n.account.Offer()), 0)
	}
	return watts
}

// confirm ends the takeover only on the root's word that this manager was still
// in charge afterwards: a restarted agent answers a deposed manager's call too.
// settle is the longest of the members' devices.
func (t *takeover) confirm(r wire.Renewal, settle time.Duration) {
	if !t.counted {
		settle = datasheet.MaxSettle
	}
	allClaimed := t.complete != 0 && r.Number >= t.complete
	if allClaimed || r.Sent > t.expiry.Add(lease.Aftermath(settle)) {
		t.over = true
		t.reserve.Ack(0, 0)
	}
}
