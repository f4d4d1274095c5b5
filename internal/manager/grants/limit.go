package grants

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// Limit is one of the leases that a manager splits: the enclave's own, or that of its part of
// a circuit. A node's account is in the ledgers of all the limits that it is under.
type Limit struct {
	part     uint32
	leases   []*Lease
	ledger   ledger.Ledger
	takeover takeover
	offered  uint64 // the number of the newest offer that had it; 0 if none has
}

// Limits returns those that the newest offer or the roster has. The enclave's own is the first.
func (b *Books) Limits() []*Limit { return b.limits }

func (b *Books) whole() *Limit { return b.limits[0] }

// limit returns a part's limit. One that is new has come into being after the tenure began.
// No predecessor knew of it, so any unclaimed watts may be in it, and it binds like a lowering.
func (b *Books) limit(part uint32) *Limit {
	l := b.byPart[part]
	if l == nil {
		l = b.addLimit(part, b.whole().Reserve())
		l.takeover.fitted = true
		if b.whole().takeover.stage == released {
			l.takeover.stage = released
		}
	}
	return l
}

func (b *Books) addLimit(part uint32, inherited power.Watts) *Limit {
	l := &Limit{part: part}
	l.takeover.reserve = l.ledger.Open()
	l.takeover.reserve.Inherit(0, inherited, b.predecessorsEnd())
	b.limits, b.byPart[part] = append(b.limits, l), l
	return l
}

func (b *Books) setLimit(part uint32, headroom power.Watts) {
	l := b.limit(part)
	l.offered, l.takeover.highest = b.offers, max(l.takeover.highest, headroom)
	l.ledger.SetLimit(headroom)
}

// enterLimits puts the node under the limits of the parts that the roster names.
func (n *Lease) enterLimits() {
	if len(n.limits) > 0 && n.parts == n.Parts {
		return
	}
	n.account.Close()
	n.parts, n.limits = n.Parts, append(n.limits[:0], n.books.whole())
	for _, part := range n.Parts {
		if part != wire.Whole {
			n.limits = append(n.limits, n.books.limit(part))
		}
	}
	for _, l := range n.limits {
		n.account.Enter(&l.ledger)
	}
}

// dropEndedLimits forgets the parts that neither the newest offer nor the roster has.
func (b *Books) dropEndedLimits() {
	b.limits = slices.DeleteFunc(b.limits, func(l *Limit) bool {
		ended := l.offered != b.offers && len(l.leases) == 0
		if ended {
			delete(b.byPart, l.part)
		}
		return ended
	})
}

// Part returns the limit's part, or wire.Whole.
func (l *Limit) Part() uint32 { return l.part }

// Offer returns the root's newest offer for the limit. Before the first, it is what the nodes held when they were listed.
func (l *Limit) Offer() power.Watts { return l.ledger.Limit() }

// Offered reports whether the root has made an offer for the limit.
func (l *Limit) Offered() bool { return l.offered != 0 }

// Held returns the most that the nodes under the limit may still have.
func (l *Limit) Held() power.Watts { return l.ledger.Held() }

// Holding returns what the root must go on counting: the most that those nodes may come to have without a newer offer.
func (l *Limit) Holding() power.Watts { return max(l.ledger.Held(), l.ledger.Limit()) }

// OverOffered reports whether the nodes' offers together exceed the root's.
func (l *Limit) OverOffered() bool { return l.ledger.OverOffered() }

// Raises is a list of nodes whose offers should rise.
type Raises struct{ list ledger.Raises }

// Add lists a node that is below its target. Its raise counts as urgency times its size.
//
// No raise is made before the roster has a new circuit's nodes. The root counts 1.5 kW for the new part,
// all that the enclave held then. A raise into an offer of 3 kW that came since would be granted
// once the roster arrived, before the cuts that make room for it in that part have landed.
func (r *Raises) Add(n *Lease, target power.Watts, urgency float64) {
	if n.books.Wired() {
		r.list.Add(&n.account, target, urgency)
	}
}

// Make makes the raises as far as there is room, the largest first, and empties the list.
func (r *Raises) Make() { r.list.Make() }
