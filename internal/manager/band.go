package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// A write to a BMC is slow and wears it. So such a node stays at its last setting while its share is near.
// The raises that are not made leave room for the cuts that are not. If that is too little, the largest of those are made.

const (
	// dearWrite is the time from which on a write is worth saving. On quicker devices staying loses too much work,
	// and where they settle quickly, the promise of reuse has no room for it.
	dearWrite = 250 * time.Millisecond
	// A node stays up to these parts of its range above and under its share.
	staysAbove, staysUnder = 0.02, 0.012
	// stayFor counts from its last write, so a level that stands still gives every node exactly its share.
	stayFor = 10 * time.Second
)

// decideToStay is called whenever the node's share has changed. Ramps, takeovers, quarantines, holds and jobs' minimums count on exact shares.
func (n *member) decideToStay(now clock.Time) {
	dear := n.Timing.Write >= dearWrite && allocate.WideMargins(n.Timing.Settle) && !n.isBudgeted()
	if !dear && !n.stays {
		return
	}
	e, above := n.enclave, n.aboveShare()
	near := above != 0 && -staysUnder < above && above < staysAbove && min(n.share(), n.lease.Offer()) > 0
	exact := e.ramped() || !e.grants.Fitted() || e.guardsReserve() || n.JobRange.Min != 0 || e.holds
	if n.stays = dear && near && !exact && n.sharing && now.Sub(n.written) < stayFor; n.stays {
		e.staying.add(n.rosterPlace)
	} else {
		e.staying.remove(n.rosterPlace)
	}
}

// reviewStays has this pass look at the nodes that stay.
func (e *enclave) reviewStays() {
	for place := range e.staying.all {
		e.reshared.add(place)
	}
}

// endStays cuts the nodes that stay furthest above their shares, until the offers fit with nine tenths of the raises that wait.
func (e *enclave) endStays(now clock.Time) {
	if e.staying.empty() {
		return
	}
	for _, l := range e.limits {
		l.awaitedRaises = 0
	}
	for place := range e.raises.waiting.all {
		r := &e.raises.byPlace[place]
		for _, l := range r.limits {
			l.awaitedRaises += r.lacks
		}
	}
	if !slices.ContainsFunc(e.limits, (*limit).needsCuts) {
		return
	}
	furthest := func(x, y *member) int { return cmp.Compare(y.aboveShare(), x.aboveShare()) }
	for _, n := range slices.SortedStableFunc(e.among(e.staying), furthest) {
		if n.aboveShare() > 0 && slices.ContainsFunc(n.limits, (*limit).needsCuts) {
			n.cutToShare(now)
			n.decideToStay(now)
		}
	}
}

// needsCuts leaves out the raises while the root is about to change the offer.
func (l *limit) needsCuts() bool {
	var raises power.Watts
	if !l.pool.AwaitsRoot() {
		raises = l.awaitedRaises - l.awaitedRaises/10
	}
	return l.OverOffered() || raises > 0 && l.NodesOffers()+raises > l.promised
}
