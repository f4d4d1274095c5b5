package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/wire"
)

// claimWait is how long a successor waits for claims before it shares its offer out. Less cuts prompt
// nodes for the sake of late ones, and more leaves less of their leases for the cuts to land in.
const claimWait = 200 * time.Millisecond

// takeover accounts for the watts that a predecessor left with the nodes under one limit.
type takeover struct {
	// reserve holds what no node has claimed yet. Once the takeover has fitted it has an offer
	// too, which is cut with all others, and keeps room for the nodes that claim late.
	reserve  *ledger.Account
	complete uint64 // the first renewal sent with none unclaimed
	over     bool   // no node has anything from a predecessor that it has not claimed
	// fitted is set once all that nodes may be set to has been within highest. Before
	// that, renewing one node could prolong watts that another still holds. It does not wait
	// for cuts to settle, as on a slow device every lease would run out first.
	fitted bool
	// highest is the highest offer of this tenure. It obeys every lowering from before the
	// takeover, and no grant of a predecessor outlasts the 5 s of a later one. The newest
	// offer would not do: one that keeps falling stays ahead of a slow device's cuts.
	highest power.Watts

	// Under a ramp, what the first offer had beyond the settings that nodes claimed has fallen to the floors,
	// as far as the nodes whose leases had run out can have had it. The rest was on its way to other nodes.
	firstOffer, claimed, lapsed power.Watts
}

// predecessorsEnd returns the time by which every grant of a predecessor has run out.
func (e *enclave) predecessorsEnd() clock.Time { return e.began.Add(lease.Stretch(lease.RootTerm)) }

// shrink records that at most w is left unclaimed.
func (t *takeover) shrink(w power.Watts) {
	t.reserve.Ack(0, max(w, 0))
	t.reserve.Lower(max(w, 0))
}

// handOver takes a claim out of the reserve, and returns its part of the reserve's offer.
func (t *takeover) handOver(setting, holding power.Watts) (room power.Watts) {
	offer, held := t.reserve.Offer(), t.reserve.Held()
	room = min(setting, held)
	if offer < held {
		room = ledger.Scale(room, offer, held)
	}
	t.reserve.Lower(offer - room)
	t.shrink(held - holding)
	return room
}

// collecting reports whether the sharing should wait for the nodes' claims, and for the root's answer to them. The
// reserve begins as all that the root counts, with watts that have settled since, and the first to answer would pay for those.
func (e *enclave) collecting(now clock.Time) bool {
	t := &e.whole().takeover
	return t.reserve.Held() > 0 && now.Sub(e.began) < claimWait
}

// allFitted reports whether the takeovers of all these limits have fitted.
func allFitted(limits []*limit) bool {
	return !slices.ContainsFunc(limits, func(l *limit) bool { return !l.takeover.fitted })
}

func (e *enclave) advanceTakeovers(now clock.Time) {
	for _, l := range e.limits {
		t := &l.takeover
		t.shrink(e.whole().takeover.reserve.Held()) // a part's nodes are among the enclave's
		if !t.fitted && !l.ledger.Fits() {
			e.dropEndedClaims(now, l.members)
		}
		if !t.fitted && l.ledger.Held()-settling(l.members) <= t.highest {
			t.fitted = true
			t.reserve.Inherit(t.reserve.Held(), t.reserve.Held(), e.predecessorsEnd())
			e.dirty = true // the offers may now be above the limit
		}
		if t.over || t.complete != 0 {
			continue
		}
		if e.wired() && !slices.ContainsFunc(l.members, (*member).unclaimed) {
			t.complete, e.urgent = e.manager.renewals+1, true
		}
	}
}

// unclaimed reports whether the node may have watts from a predecessor that it has not told of.
func (n *member) unclaimed() bool { return n.inherited && n.run == 0 }

func (n *member) claim(now clock.Time, r *wire.Report) {
	// Its range may have been narrowed since its last grant, so that alone is no limit.
	holding := min(r.Holding, max(n.Range.Span(), n.enclave.whole().takeover.reserve.Held()))
	// Only the setting in the device may be renewed, not a higher one that is settling. That
	// would get the deadline of the cut that replaced it, and outlast a lowering's 5 s.
	n.sent.headroom = min(r.Landed, holding)
	n.sent.ends = now.Add(r.Until.Sub(r.Clock))
	n.account.Inherit(n.sent.headroom, holding, now.Add(lease.Stretch(lease.NodeTerm)))
	for _, l := range n.limits {
		var room power.Watts
		if n.inherited {
			room = l.takeover.handOver(n.sent.headroom, holding)
		}
		if l.takeover.fitted && !l.ledger.Fits() {
			n.account.Lower(room) // any more would be a raise, under a limit that may only lower
		}
	}
	n.claimed, n.claimedAt, n.setting = r.Until, r.Clock, holding
	n.followClaimUnderRamp(now, r)
}

// followClaim takes in the writes that have landed since the claim.
func (n *member) followClaim(r *wire.Report) {
	if r.Obeying && r.Landed < n.setting {
		n.setting = r.Landed
		n.wake()
	}
	// A predecessor's last write may bring a later deadline. A grant that is no higher
	// prolongs nothing by taking it, and without it a cut might not be sent at all.
	if n.account.Offer() <= r.Landed {
		n.claimed = max(n.claimed, r.Until)
	}
}

// dropEndedClaims makes a node whose lease has run out wait for room, like any raise. The root
// may have freed those watts since. Renewed while a neighbour's cut settles, they would be drawn twice.
func (e *enclave) dropEndedClaims(now clock.Time, members []*member) {
	// A claim may have been long on its way, but it was not made before the takeover began.
	sinceClaim := lease.Stretch(now.Sub(e.began))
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

// confirmTakeovers ends a takeover only on the root's word that this manager was still
// in charge afterwards: a restarted agent answers a deposed manager's call too.
func (e *enclave) confirmTakeovers(now clock.Time) {
	if e.whole().takeover.over {
		return
	}
	settle := e.slowestSettle()
	if e.roster.version == 0 {
		settle = datasheet.MaxSettle
	}
	for _, l := range e.limits {
		t := &l.takeover
		allClaimed := t.complete != 0 && e.confirmed.Number >= t.complete
		if allClaimed || e.confirmed.Sent > e.predecessorsEnd().Add(lease.Aftermath(settle)) {
			if l == e.whole() && t.reserve.Held() > 0 {
				e.endTakeoverUnderRamp(now)
			}
			t.over = true
			t.shrink(0)
		}
	}
}
