// Package grants is a manager's lease kernel: the rules that keep an enclave's nodes within the leases that the
// root has given it. It does no I/O, and nothing else in the manager can reach a ledger.
//
// A Tenure has one Limit for the enclave, one for each of its parts of a circuit, and one Lease for each node. Three
// kinds of message change them: offers and rosters from the root, and reports from the nodes. The rest of the manager
// decides who should have the watts and when to send. It says so with Lease.Lower and Lease.Raise, which take any
// target, so a mistake there can waste watts and cannot grant too many.
//
// The invariants are these:
//
//   - Watts are counted as held before they are granted, and until the node has acknowledged a cut or its lease, and any hold, have run out.
//   - An offer rises only into room under all of its node's limits, and no grant is made while the offers pass one of them.
//   - A deadline is extended, and a lapsed lease reclaimed, only as far as the root has confirmed this manager.
package grants

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// reclaimGap spaces the walks over all leases that free the lapsed ones. More saves CPU, and frees their watts later.
const reclaimGap = 100 * time.Millisecond

// Tenure is one manager's charge of one enclave, under one fence.
type Tenure struct {
	name     wire.Tenure
	began    clock.Time
	renewals *lease.Renewals

	offers    uint64       // how many offers have been taken in
	leader    lease.Fence  // the sender of the newest offer
	seen      uint64       // that offer's sequence number
	wiredAt   uint64       // the oldest roster that says which nodes are in that offer's parts
	confirmed wire.Renewal // the newest renewal that the root has confirmed
	reclaimed clock.Time   // what had lapsed by then has been freed
	holds     bool         // as in that offer
	waitedOut bool         // the root has confirmed this manager since all of a predecessor's deadlines passed

	roster uint64   // the version of the list of members; 0 until one has come
	limits []*Limit // the enclave's own is the first, and has all leases
	byPart map[uint32]*Limit
}

// Begin starts a tenure, with all that its first offer says a predecessor may have granted. Accept that offer next.
func Begin(now clock.Time, first *wire.Offer, renewals *lease.Renewals) *Tenure {
	t := &Tenure{name: first.Tenure, began: now, renewals: renewals, byPart: map[uint32]*Limit{}}
	t.addLimit(wire.Whole, first.Held)
	for _, p := range first.Parts {
		t.addLimit(p.Part, min(p.Held, first.Held))
	}
	return t
}

// Acceptance says what an offer has changed.
type Acceptance struct {
	Newest    bool        // otherwise the offer was ignored
	Confirms  bool        // it confirms a later renewal than any offer before
	Unclaimed power.Watts // what it has freed of the enclave's reserve, by ending the takeover
}

// Accept takes in a whole offer. If that lowers a limit, the limit's nodes get no grant until their offers fit again.
func (t *Tenure) Accept(now clock.Time, o *wire.Offer) Acceptance {
	if o.Leader.Less(t.leader) || o.Leader == t.leader && o.Seq <= t.seen {
		return Acceptance{}
	}
	t.offers, t.leader, t.seen, t.wiredAt = t.offers+1, o.Leader, o.Seq, o.Wired
	t.holds = o.Holds
	t.acceptPart(now, wire.PartOffer{Part: wire.Whole, Headroom: o.Headroom, Held: o.Held, Excess: o.Excess}, o.Confirmed)
	for _, p := range o.Parts {
		t.acceptPart(now, p, o.Confirmed)
	}
	t.dropEndedLimits()
	if o.Confirmed.Number <= t.confirmed.Number {
		return Acceptance{Newest: true}
	}
	t.confirmed = o.Confirmed
	t.reclaim()
	reserve := t.whole().Reserve()
	t.confirmTakeovers()
	return Acceptance{Newest: true, Confirms: true, Unclaimed: reserve - t.whole().Reserve()}
}

// reclaim frees the leases that had run out when the root last confirmed this manager. It must not free those
// that ran out later: this manager may have been deposed since, and its successor may be renewing them.
func (t *Tenure) reclaim() {
	if t.confirmed.Sent.Sub(t.reclaimed) < reclaimGap {
		return
	}
	t.reclaimed = t.confirmed.Sent
	for _, n := range t.whole().leases {
		n.account.Lapse(n.endedBy())
	}
}

// Renew returns the start of the next summary, which asks the root to confirm this manager.
func (t *Tenure) Renew(now clock.Time) wire.Summary {
	return wire.Summary{Tenure: t.name, Renewal: wire.Renewal{Number: t.renewals.Take(), Sent: now}, Leader: t.leader, Seen: t.seen, Roster: t.roster}
}

// Confirmed returns the newest renewal that the root has confirmed.
func (t *Tenure) Confirmed() wire.Renewal { return t.confirmed }

// Roster returns the version of the roster in use, or 0.
func (t *Tenure) Roster() uint64 { return t.roster }

// SetRoster takes the leases of a newer roster's members, and puts each under the limits of the parts that its terms name.
func (t *Tenure) SetRoster(version uint64, leases []*Lease) {
	t.KeepRoster(version)
	for _, l := range t.limits {
		l.leases = l.leases[:0]
	}
	for _, n := range leases {
		n.enterLimits()
		for _, l := range n.limits {
			l.leases = append(l.leases, n)
		}
	}
	for _, l := range t.limits {
		if !l.Offered() { // until the root has said more, its nodes keep what they have
			l.ledger.SetLimit(l.ledger.Held())
			l.ledger.BarRaises(true)
		}
	}
	t.dropEndedLimits()
}

// KeepRoster takes the version of a newer roster that differs only in its jobs.
func (t *Tenure) KeepRoster(version uint64) {
	lease.Assert(version > t.roster, "rosters are taken in order")
	t.roster = version
}

// Wired reports whether the roster says which nodes each offered part has. Until it does nothing is
// raised or granted, since that might raise or prolong watts in a circuit that has just been added.
func (t *Tenure) Wired() bool { return t.roster != 0 && t.roster >= t.wiredAt }

// Fit lowers the nodes' offers in proportion under each limit that they pass, with a quarantine's reserve or without, and reports whether there was one.
func (t *Tenure) Fit() (lowered bool) {
	for _, l := range t.limits {
		lowered = lowered || l.OverOffered()
		l.ledger.Fit()
		lowered = l.ledger.FitBesideAside(l.takeover.reserve) || lowered
	}
	lease.Assert(!lowered || !slices.ContainsFunc(t.limits, (*Limit).OverOffered), "offers fit once they have been fitted")
	return lowered
}
