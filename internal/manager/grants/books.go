// Package grants is a manager's lease kernel. It alone decides what a node may be granted, and until when. It does no I/O.
//
// The rest of the manager hands it the root's offers and rosters, the nodes' reports, and targets (Lease.Lower and
// Raises). Targets may be late or absurd. That wastes watts, but whatever they are, under each Limit:
//
//   - No grant is made while the nodes' offers together exceed the root's, and an offer rises only into watts that nobody holds.
//   - Watts stay held until their node has acknowledged a cut, or until their lease has run out and the root has confirmed this manager since.
//   - A grant ends within lease.NodeTerm of a report, and within lease.RootTerm of one that the root has confirmed.
//   - What a predecessor may have granted stays reserved until it is claimed or has run out.
package grants

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// reclaimGap spaces the walks over all leases that free what has lapsed. More saves CPU, and frees those watts later.
const reclaimGap = 100 * time.Millisecond

// Renewals counts the summaries of all of a manager's enclaves. It never starts again, so an
// old confirmation cannot pass for one of an enclave that was dropped and taken up again.
type Renewals struct{ sent uint64 }

// Next names a summary that is about to be sent.
func (r *Renewals) Next(now clock.Time) wire.Renewal {
	r.sent++
	return wire.Renewal{Number: r.sent, Sent: now}
}

// Books are the accounts of one tenure: one enclave, served under one fence.
type Books struct {
	tenure    wire.Tenure
	renewals  *Renewals
	began     clock.Time
	claimsDue clock.Time // when it stops collecting, though some nodes have not answered

	// From the root's newest offer.
	offers    uint64 // how many have been taken in
	leader    lease.Fence
	seen      uint64
	wiredAt   uint64
	guarded   bool
	confirmed wire.Renewal

	reclaimed clock.Time // what had lapsed by then has been freed

	roster uint64   // the version that leases follows
	limits []*Limit // the enclave's own is the first
	byPart map[uint32]*Limit
}

// Open begins a tenure with its first offer, which must then be given to Accept.
func Open(now clock.Time, o *wire.Offer, renewals *Renewals) *Books {
	b := &Books{tenure: o.Tenure, renewals: renewals, began: now, byPart: map[uint32]*Limit{}}
	b.addLimit(wire.Whole, o.Held)
	for _, p := range o.Parts {
		b.addLimit(p.Part, min(p.Held, o.Held))
	}
	return b
}

// Accept takes in a whole offer, and reports whether it is the newest. No grant is made under a limit that it has
// lowered until the nodes' offers fit again.
func (b *Books) Accept(o *wire.Offer) bool {
	if o.Leader.Less(b.leader) || o.Leader == b.leader && o.Seq <= b.seen {
		return false
	}
	b.offers, b.leader, b.seen, b.wiredAt, b.guarded = b.offers+1, o.Leader, o.Seq, o.Wired, o.Guarded
	b.setLimit(wire.Whole, o.Headroom)
	for _, p := range o.Parts {
		b.setLimit(p.Part, p.Headroom)
	}
	b.dropEndedLimits()
	if o.Confirmed.Number > b.confirmed.Number {
		b.confirmed = o.Confirmed
		b.reclaim()
		b.confirmTakeovers()
	}
	return true
}

// reclaim frees what had lapsed when the root last confirmed this manager. Any
// later, and a deposed manager could hand out watts that its successor is renewing.
func (b *Books) reclaim() {
	if b.confirmed.Sent.Sub(b.reclaimed) < reclaimGap {
		return
	}
	b.reclaimed = b.confirmed.Sent
	for _, n := range b.whole().leases {
		// A node goes on drawing a lease that has run out, until its watchdog has fired and it has settled.
		n.account.Lapse(b.confirmed.Sent.Add(-lease.Aftermath(n.Linger())))
	}
}

// List takes in a roster. Its leases come from Admit, and those that it leaves out have been closed.
func (b *Books) List(now clock.Time, version uint64, leases []*Lease) {
	if b.roster == 0 {
		b.awaitClaims(now)
	}
	b.roster = version
	for _, l := range b.limits {
		l.leases = l.leases[:0]
	}
	for _, n := range leases {
		n.enterLimits()
		for _, l := range n.limits {
			l.leases = append(l.leases, n)
		}
	}
	for _, l := range b.limits {
		if l.offered == 0 { // until the root has said more, its nodes keep what they have
			l.ledger.SetLimit(l.ledger.Held())
		}
	}
	b.dropEndedLimits()
}

// ListAgain takes in a roster that differs from the last only in its jobs.
func (b *Books) ListAgain(version uint64) { b.roster = version }

// Fit lowers the nodes' offers in proportion, under each limit that they exceed. It reports whether there was one.
func (b *Books) Fit() (lowered bool) {
	for _, l := range b.limits {
		lowered = lowered || l.OverOffered()
		l.ledger.Fit()
	}
	assert(!slices.ContainsFunc(b.limits, (*Limit).OverOffered), "the nodes' offers fit under the root's")
	return lowered
}

// Wired reports whether the roster says which nodes each offered part has. Until it does nothing
// is granted, since a grant might prolong or raise watts in a circuit that has just been added.
func (b *Books) Wired() bool { return b.roster != 0 && b.roster >= b.wiredAt }

// Roster returns the version of the roster in use, or 0 before the first.
func (b *Books) Roster() uint64 { return b.roster }

// Seen names the newest offer.
func (b *Books) Seen() (leader lease.Fence, seq uint64) { return b.leader, b.seen }

// Confirmed returns the newest renewal that the root has confirmed.
func (b *Books) Confirmed() wire.Renewal { return b.confirmed }

// Began returns when the tenure did.
func (b *Books) Began() clock.Time { return b.began }

// assert stops a manager that is about to break a rule. That is safe: its enclaves are taken over as after any crash.
func assert(holds bool, invariant string) {
	if !holds {
		panic("the lease kernel has broken its rule that " + invariant)
	}
}
