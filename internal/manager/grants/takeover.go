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

// ClaimWait is how long a successor waits for claims before it cuts anybody to make room for the reserve. Less
// cuts prompt nodes for the sake of late ones, and more leaves less of their leases for those cuts to land in.
const ClaimWait = 300 * time.Millisecond

// stage says how long a takeover must still keep its reserve.
//
//	              every node has claimed                the root confirms a renewal sent since
//	collecting ──────────────────────────▶ awaitingRoot ───────────────────────────────────────▶ released
//	     └──────────────────────────────────────────────────────────────────────────────────────────▲
//	              the root confirms a renewal sent after every grant of a predecessor had run out and settled
//
// Only the root's word releases the reserve, because a restarted agent answers a deposed manager's call too.
type stage uint8

const (
	collecting stage = iota
	awaitingRoot
	released
)

// takeover accounts for the watts that a predecessor left with the nodes under one limit.
type takeover struct {
	stage   stage
	awaited uint64 // in awaitingRoot, the first renewal sent with none unclaimed
	// reserve holds what no node has claimed yet. Once the takeover has fitted it has an offer too,
	// which keeps room for the renewals of nodes that claim late.
	reserve *ledger.Account

	// fitted is set, at any stage, once all that nodes may be set to has been within highest. Before
	// that, renewing one node could prolong watts that another still holds. It does not wait
	// for cuts to settle, as on a slow device every lease would run out first.
	fitted bool
	// highest is the highest offer of this tenure. It obeys every lowering from before the
	// takeover, and no grant of a predecessor outlasts the 5 s of a later one. The newest
	// offer would not do: one that keeps falling stays ahead of a slow device's cuts.
	highest power.Watts
}

// claim is what a node's first report said of its lease. It is kept up to date only until the takeover has fitted.
type claim struct {
	at, until clock.Time  // on its device's clock
	setting   power.Watts // the most above its floor that it may be set to: till then no grant is above the one before
}

// predecessorsEnd returns the time by which every grant of a predecessor has run out.
func (b *Books) predecessorsEnd() clock.Time { return b.began.Add(lease.Stretch(lease.RootTerm)) }

// Reserve returns the watts under the limit that a predecessor may have granted, and that no node has claimed.
func (l *Limit) Reserve() power.Watts { return l.takeover.reserve.Held() }

// Unclaimed returns the Reserve while some node has yet to claim. After that only the root's next answer keeps it.
func (l *Limit) Unclaimed() power.Watts {
	if l.takeover.stage != collecting {
		return 0
	}
	return l.Reserve()
}

// Unclaimed reports whether the node may have watts from a predecessor that it has not told of.
func (n *Lease) Unclaimed() bool { return n.inherited && n.run == 0 }

// ClaimsAreIn reports whether no watts are unclaimed, or the nodes have had their time to answer.
func (b *Books) ClaimsAreIn(now clock.Time) bool {
	return b.whole().Unclaimed() == 0 || b.roster != 0 && now >= b.claimsDue
}

// awaitClaims is called with the first roster, when the nodes can be called.
func (b *Books) awaitClaims(now clock.Time) {
	if b.whole().Reserve() > 0 {
		b.claimsDue = now.Add(ClaimWait)
	}
}

// Collecting reports whether cuts should wait for the claims, and for the root's answer to them. Until then the
// reserve counts watts that have settled or that their nodes would give up, and the first to answer would pay for them all.
func (b *Books) Collecting() bool {
	return b.whole().takeover.stage != released && b.confirmed.Sent < b.claimsDue
}

// Fitted reports whether all of the tenure's takeovers have. Until then Advance may cut any node.
func (b *Books) Fitted() bool { return allFitted(b.limits) }

func allFitted(limits []*Limit) bool {
	return !slices.ContainsFunc(limits, func(l *Limit) bool { return !l.takeover.fitted })
}

// Advance moves the takeovers on. It reports whether one has just fitted, so that its nodes
// can be renewed, and whether one has begun to await the root, which should be asked at once.
func (b *Books) Advance(now clock.Time) (fitted, awaits bool) {
	for _, l := range b.limits {
		t := &l.takeover
		t.shrink(b.whole().Reserve()) // a part's nodes are among the enclave's
		if !t.fitted && !l.ledger.Fits() {
			b.dropEndedClaims(now, l.leases)
		}
		if !t.fitted && l.ledger.Held()-settling(l.leases) <= t.highest {
			t.fitted, fitted = true, true
			t.reserve.Inherit(t.reserve.Held(), t.reserve.Held(), b.predecessorsEnd())
		}
		if t.stage == collecting && b.Wired() && !slices.ContainsFunc(l.leases, (*Lease).Unclaimed) {
			t.stage, t.awaited, awaits = awaitingRoot, b.renewals.sent+1, true
		}
		assert(t.stage != released || l.Reserve() == 0, "a reserve that is released stays empty")
	}
	return fitted, awaits
}

// shrink records that at most w is left unclaimed.
func (t *takeover) shrink(w power.Watts) {
	t.reserve.Ack(0, max(w, 0))
	t.reserve.Lower(max(w, 0))
}

// takeClaim moves what a node holds from the reserves to its account, and returns the setting that may be renewed.
func (n *Lease) takeClaim(now clock.Time, r *wire.Report) (setting power.Watts) {
	// Its range may have been narrowed since its last grant, so that alone is no limit.
	holding := min(r.Holding, max(n.Range.Span(), n.books.whole().Reserve()))
	// Only the setting in the device may be renewed, not a higher one that is settling. That
	// would get the deadline of the cut that replaced it, and outlast a lowering's 5 s.
	setting = min(r.Landed, holding)
	n.account.Inherit(setting, holding, now.Add(lease.Stretch(lease.NodeTerm)))
	for _, l := range n.limits {
		var room power.Watts
		if n.inherited {
			room = l.takeover.handOver(setting, holding)
		}
		if l.takeover.fitted && !l.ledger.Fits() {
			n.account.Lower(room) // any more would be a raise, under a limit that may only lower
		}
	}
	n.claim = claim{at: r.Clock, until: r.Until, setting: holding}
	return setting
}

// handOver takes a claim out of the reserve, and returns its part of the reserve's offer. That is
// the node's whole setting, unless the offer has been cut along with all others.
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

// followClaim takes in the writes that have landed since the claim, and reports whether a cut has.
func (n *Lease) followClaim(r *wire.Report) (cut bool) {
	if cut = r.Obeying && r.Landed < n.claim.setting; cut {
		n.claim.setting = r.Landed
	}
	// A predecessor's last write may bring a later deadline. A grant that is no higher prolongs nothing by taking
	// it. Under the earlier one the lease would count as ended, and the floor be written over it.
	if r.Until > n.claim.until {
		n.claim.until = r.Until
		n.account.Lower(r.Landed)
	}
	return cut
}

// dropEndedClaims makes a node whose lease has run out wait for room, like any raise. The root
// may have freed those watts since. Renewed while a neighbour's cut settles, they would be drawn twice.
func (b *Books) dropEndedClaims(now clock.Time, leases []*Lease) {
	// A claim may have been long on its way, but it was not made before the takeover began.
	sinceClaim := lease.Stretch(now.Sub(b.began))
	for _, n := range leases {
		if n.run != 0 && n.claim.at.Add(sinceClaim) >= n.claim.until {
			n.account.Lower(0)
		}
	}
}

// settling returns the watts that are held only because cuts which have landed have not settled.
func settling(leases []*Lease) (watts power.Watts) {
	for _, n := range leases {
		watts += max(n.Held()-max(n.claim.setting, n.Offer()), 0)
	}
	return watts
}

// longestLinger returns for how long any of the enclave's nodes may go on drawing a lease that has run out.
func (b *Books) longestLinger() (linger time.Duration) {
	switch {
	case b.roster == 0 && b.guarded:
		return datasheet.MaxWatchdog + datasheet.MaxSettle
	case b.roster == 0:
		return datasheet.MaxSettle
	}
	for _, n := range b.whole().leases {
		linger = max(linger, n.Linger())
	}
	return linger
}

// confirmTakeovers releases the reserves that the root's newest word allows.
func (b *Books) confirmTakeovers() {
	if b.whole().takeover.stage == released {
		return
	}
	linger := b.longestLinger()
	for _, l := range b.limits {
		t := &l.takeover
		allClaimed := t.stage == awaitingRoot && b.confirmed.Number >= t.awaited
		if allClaimed || b.confirmed.Sent > b.predecessorsEnd().Add(lease.Aftermath(linger)) {
			t.stage = released
			t.shrink(0)
		}
	}
}
