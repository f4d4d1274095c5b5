package grants

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// Limit is one of the leases that a manager splits: the enclave's own, or that of its part of
// a circuit. A node's account is in the ledgers of all the limits that it is under.
type Limit struct {
	Stuck    ledger.Stuck // from when it does not fit, what holds are likely to keep past the deadlines
	Forfeit  bool         // the root was lost during a lowering, so Offer is less than the root offered
	doubt    lease.Doubt
	part     uint32
	leases   []*Lease // in the roster's order
	ledger   ledger.Ledger
	takeover takeover
	offered  uint64 // Tenure.offers at the newest offer that had it; 0 if there has been none
}

// Limits returns the limits that the newest offer or the roster has. The enclave's own is the first.
func (t *Tenure) Limits() []*Limit { return t.limits }

// Part returns the limit's name in messages.
func (l *Limit) Part() uint32 { return l.part }

// Offered reports whether the root has made an offer for the limit. A roster may name a new part before that.
func (l *Limit) Offered() bool { return l.offered != 0 }

// Offer returns the headroom that the limit's nodes may have together.
func (l *Limit) Offer() power.Watts { return l.ledger.Limit() }

// NodesOffers returns what they are offered together.
func (l *Limit) NodesOffers() power.Watts { return l.ledger.Offered() }

// Held returns the most that they may still have.
func (l *Limit) Held() power.Watts { return l.ledger.Held() }

// Holding returns the most that they may come to have without a newer offer. The root must count that much.
func (l *Limit) Holding() power.Watts { return max(l.Held(), l.Offer()) + l.ledger.Crowded() }

// Reserve returns the part of Held that a predecessor may have left with nodes which have not claimed it.
func (l *Limit) Reserve() power.Watts { return l.takeover.reserve.Held() }

// OverOffered reports whether the nodes' offers pass the limit's own.
func (l *Limit) OverOffered() bool { return l.ledger.OverOffered() }

func (t *Tenure) whole() *Limit { return t.limits[0] }

// limit returns a part's limit. One that is new has come into being after the tenure began.
// No predecessor knew of it, so any unclaimed watts may be in it, and it binds like a lowering.
func (t *Tenure) limit(part uint32) *Limit {
	l := t.byPart[part]
	if l == nil {
		l = t.addLimit(part, t.whole().Reserve())
		l.takeover.fitted = true
		if t.whole().takeover.stage == over {
			l.takeover.end()
		}
	}
	return l
}

func (t *Tenure) addLimit(part uint32, inherited power.Watts) *Limit {
	l := &Limit{part: part}
	l.takeover.reserve = l.ledger.Open()
	l.takeover.reserve.Inherit(0, inherited, t.predecessorsEnd())
	t.limits, t.byPart[part] = append(t.limits, l), l
	return l
}

func (t *Tenure) acceptPart(now clock.Time, o wire.PartOffer, confirmed wire.Renewal) {
	l := t.limit(o.Part)
	l.offered, l.Forfeit = t.offers, false
	l.ledger.SetLimit(o.Headroom)
	l.ledger.BarRaises(o.OverLimit)
	l.doubt.Hear(now, o.Held, o.Excess, confirmed.Sent)
	l.followDoubt(now)
	l.takeover.highest = max(l.takeover.highest, o.Headroom)
}

// dropEndedLimits forgets the parts that neither the newest offer nor the roster has.
func (t *Tenure) dropEndedLimits() {
	t.limits = slices.DeleteFunc(t.limits, func(l *Limit) bool {
		ended := l.offered != t.offers && len(l.leases) == 0
		if ended {
			delete(t.byPart, l.part)
		}
		return ended
	})
}

// enterLimits moves the node's account into the ledgers that its terms name, with all that it holds.
func (n *Lease) enterLimits() {
	if len(n.limits) > 0 && n.parts == n.terms.Parts {
		return
	}
	n.account.Close()
	n.parts, n.limits = n.terms.Parts, append(n.limitsRoom[:0], n.tenure.whole())
	for _, part := range n.parts {
		if part != wire.Whole {
			n.limits = append(n.limits, n.tenure.limit(part))
		}
	}
	for _, l := range n.limits {
		n.account.Enter(&l.ledger)
	}
}
