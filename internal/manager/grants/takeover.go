package grants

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

// A takeover goes through these stages:
//
//	collecting ─ all have claimed ─▶ awaitingRoot ─ a later renewal is confirmed ─▶ over
//	    └────── a renewal is confirmed that was sent after predecessorsEnd ──────────┘
//
// The second way is closed while a node with a hold may overstay. The reserve then only shrinks to what such nodes can have.
type takeoverStage uint8

const (
	collecting   takeoverStage = iota // some node may have watts that it has not claimed
	awaitingRoot                      // a restarted agent answers a deposed manager's call too, so the claims prove nothing yet
	over                              // the reserve is empty
)

// takeover accounts for the watts that a predecessor left with the nodes under one limit.
type takeover struct {
	stage   takeoverStage
	awaited uint64 // in awaitingRoot, the first renewal that was sent with no node unclaimed
	// reserve holds what no node has claimed yet. Once the takeover has fitted it has an offer
	// too, which is cut with all others, and keeps room for the nodes that claim late.
	reserve *ledger.Account
	// fitted says that deadlines may be extended. Until then, renewing one node could prolong watts that another still holds.
	// It is set, in any stage, once the nodes' possible settings have fitted within highest. It does not wait
	// for cuts to settle, since on a slow device every lease would run out first.
	fitted bool
	// highest is the highest offer of this tenure. The newest offer would not do: if offers keep falling, a slow device's
	// cuts never catch up. The highest is safe, since it obeys every lowering from before the takeover,
	// and a predecessor's grants end within the 5 s of any later lowering.
	highest power.Watts
}

// claim is what a node had from a predecessor. It matters only until the takeovers of its limits have fitted.
type claim struct {
	at, until clock.Time  // its device's clock and deadline, in its first report
	setting   power.Watts // the most above its floor that it may be set to; no grant is above the one before
	renewal   uint64      // the first after that report
}

// predecessorsEnd returns the time by which every grant of a predecessor has run out.
func (t *Tenure) predecessorsEnd() clock.Time { return t.began.Add(lease.Stretch(lease.RootTerm)) }

// shrink records that at most w is left unclaimed.
func (k *takeover) shrink(w power.Watts) {
	k.reserve.Ack(0, max(w, 0))
	k.reserve.Lower(max(w, 0))
}

func (k *takeover) end() {
	k.stage = over
	k.shrink(0)
}

// handOver takes a claim out of the reserve, and returns its part of the reserve's offer.
func (k *takeover) handOver(setting, holding power.Watts) (room power.Watts) {
	offer, held := k.reserve.Offer(), k.reserve.Held()
	room = min(setting, held)
	if offer < held {
		room = ledger.Scale(room, offer, held)
	}
	k.reserve.Lower(offer - room)
	k.shrink(held - holding)
	return room
}

// Fitted reports whether all nodes' deadlines may be extended.
func (t *Tenure) Fitted() bool { return allFitted(t.limits) }

func allFitted(limits []*Limit) bool {
	return !slices.ContainsFunc(limits, func(l *Limit) bool { return !l.takeover.fitted })
}

// Advance moves the takeovers on, and cuts other nodes for those that overstay. It reports whether
// the offers need another look, and whether a takeover has begun to wait for the next renewal.
func (t *Tenure) Advance(now clock.Time) (fitted, awaitsRoot bool) {
	for _, l := range t.limits {
		fitted = l.followDoubt(now) || fitted
		if t.holds && !l.ledger.Fits() || len(l.Stuck) > 0 {
			l.Stuck = l.ledger.Overdue(now.Add(l.foresight()), l.Stuck)
			l.spareSlowCuts(now)
			l.addMissedCuts(now)
			fitted = l.ledger.FitAround(l.Stuck, l.Offer()) || fitted
		}
		k := &l.takeover
		k.shrink(t.whole().Reserve()) // a part's nodes are among the enclave's
		if !k.fitted && !l.ledger.Fits() {
			t.dropEndedClaims(now, l.leases)
		}
		// What still does not fit after the deadlines may never lapse, and must not stop all grants for good.
		k.fitted = k.fitted || t.waitedOut && t.holds
		if !k.fitted && l.Held()-settling(l.leases) <= k.highest {
			k.fitted, fitted = true, true
			k.reserve.Inherit(k.reserve.Held(), k.reserve.Held(), t.predecessorsEnd())
		}
		if k.stage == collecting && t.Wired() && !slices.ContainsFunc(l.leases, (*Lease).Unclaimed) {
			k.stage, k.awaited, awaitsRoot = awaitingRoot, t.renewals.Next(), true
		}
		lease.Assert(k.stage != over || l.Reserve() == 0, "a takeover that is over has no reserve")
	}
	return fitted, awaitsRoot
}

// takeClaim moves what a node's first report says it holds from the reserves to its account, and returns its setting.
func (n *Lease) takeClaim(now clock.Time, r *wire.Report) (setting power.Watts) {
	// Its range may have been narrowed since its last grant, so that alone is no limit.
	holding := min(r.Holding, max(n.terms.Range.Span(), n.tenure.whole().Reserve()))
	// Only the setting in the device may be renewed, not a higher one that is settling. That
	// would get the deadline of the cut that replaced it, and outlast a lowering's 5 s.
	setting = min(r.Landed, holding)
	// Unreplaced watts may have been reclaimed long ago, so they do not come out of the reserve.
	held := max(holding, min(n.unreplaced(r), n.terms.Widest))
	n.account.Inherit(setting, held, now.Add(lease.Stretch(lease.NodeTerm)))
	reserved := n.Inherited() && !n.keptAsFloor(r, setting)
	for _, l := range n.limits {
		var room power.Watts
		if reserved {
			room = l.takeover.handOver(setting, holding)
		}
		if l.takeover.fitted && !l.ledger.Fits() {
			n.account.Lower(room) // any more would be a raise, under a limit that may only lower
		}
	}
	n.claim = claim{at: r.Clock, until: r.Until, setting: holding, renewal: n.tenure.renewals.Next()}
	return setting
}

// keptAsFloor reports whether the roots reserve a claimed setting as the node's floor, so that it may be in no ledger.
// They do so for one that was kept through a recovery or a wrong `node off`.
func (n *Lease) keptAsFloor(r *wire.Report, setting power.Watts) bool {
	covered := n.terms.Reserved == 0 || min(r.Floor, n.terms.Floor)+setting <= n.terms.Reserved
	return r.Keeps && n.terms.FloorPending && covered
}

// followClaim takes in the writes that have landed since the claim, and reports whether one was a cut.
func (n *Lease) followClaim(r *wire.Report) (cut bool) {
	if cut = r.Obeying && r.Landed < n.claim.setting; cut {
		n.claim.setting = r.Landed
	}
	// A predecessor's last write may bring a later deadline. A grant that is no higher
	// prolongs nothing by taking it, and without it a cut might not be sent at all.
	if n.account.Offer() <= r.Landed {
		n.claim.until = max(n.claim.until, r.Until)
	}
	return cut
}

// dropEndedClaims makes a node whose lease has run out wait for room, like any raise. The root
// may have freed those watts since. Renewed while a neighbour's cut settles, they would be drawn twice.
func (t *Tenure) dropEndedClaims(now clock.Time, leases []*Lease) {
	// A claim may have been long on its way, but it was not made before the takeover began.
	sinceClaim := lease.Stretch(now.Sub(t.began))
	for _, n := range leases {
		if n.stage == served && n.claim.at.Add(sinceClaim) >= n.claim.until {
			n.account.Lower(0)
		}
	}
}

// settling returns the watts that are held only because cuts which have landed have not settled.
func settling(leases []*Lease) (watts power.Watts) {
	for _, n := range leases {
		watts += max(n.account.Held()-max(n.claim.setting, n.account.Offer()), 0)
	}
	return watts
}

// confirmTakeovers ends a takeover only on the root's word that this manager was still in charge afterwards.
func (t *Tenure) confirmTakeovers() {
	if t.whole().takeover.stage == over && (!t.holds || t.Fitted()) {
		return
	}
	lapsed := t.confirmed.Sent > t.predecessorsEnd().Add(lease.Aftermath(t.slowestSettle()))
	t.waitedOut = lapsed && (t.roster != 0 || !t.holds) // only a roster says which nodes have holds
	for _, l := range t.limits {
		if k := &l.takeover; k.stage == awaitingRoot && t.confirmed.Number >= k.awaited {
			k.end()
		} else if t.waitedOut {
			t.keepForOverstays(l)
		}
	}
}

// slowestSettle returns the longest that a member may go on drawing a setting that has fallen.
func (t *Tenure) slowestSettle() (slowest time.Duration) {
	if t.roster == 0 {
		return datasheet.MaxSettle
	}
	for _, n := range t.whole().leases {
		slowest = max(slowest, n.terms.Timing.Settle)
	}
	return slowest
}
