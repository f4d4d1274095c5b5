package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// While wants keep changing, some cuts are always settling, and there is never room for every raise. Room goes in this order:
//
//  1. To the nodes that have waited twice as long as a cut may take. By size alone, a middling raise could wait for good.
//  2. To those that a small raise gives all they want. Until its margin comes, a node cannot show that it wants more.
//  3. To the largest raises.

// raises are the nodes that are below their shares. Each pass ranks them, so what that takes is kept apart from the members.
type raises struct {
	waiting places
	fresh   places  // those of them whose shares have changed since the last raises
	byPlace []raise // only those of the waiting nodes count
	order   []rank  // scratch space
}

type raise struct {
	lacks   power.Watts
	starves clock.Time // from when it goes first; 0 if it does not wait
	nearly  bool       // it is nearly satisfied
}

// rank is lower for a node that gets room sooner. It is one number, since those sort quickly, and its low bits are the node's place.
type rank int64

// The ranks of the first two groups begin under these. Those of the third are minus what they lack.
const starving, nearlySatisfied rank = -2 << 58, -1 << 58

func (r rank) place() int { return int(r & (maxRoster - 1)) }

// awaitRoom lists the node for a raise if it is below its share, and otherwise takes it off the list.
func (n *member) awaitRoom(now clock.Time) {
	all, share := &n.enclave.raises, n.share()
	r, lacks := &all.byPlace[n.rosterPlace], share-n.lease.Offer()
	if lacks <= 0 {
		*r = raise{}
		all.waiting.remove(n.rosterPlace)
		all.fresh.remove(n.rosterPlace)
		return
	}
	*r = raise{lacks, cmp.Or(r.starves, now.Add(2*(n.settling()+overdue))), lacks < n.Range.Span()/8 && n.Floor+share == n.want()}
	all.waiting.add(n.rosterPlace)
	all.fresh.add(n.rosterPlace)
}

// ranked leaves out all but the starving if the enclave is full.
func (all *raises) ranked(now clock.Time, full bool) []rank {
	all.order = all.order[:0]
	for place := range all.waiting.all {
		switch r := &all.byPlace[place]; {
		case now > r.starves:
			all.order = append(all.order, starving-rank(1+now.Sub(r.starves).Milliseconds())*maxRoster+rank(place))
		case full:
		case r.nearly:
			all.order = append(all.order, nearlySatisfied+rank(place))
		default:
			all.order = append(all.order, -rank(r.lacks)*maxRoster+rank(place))
		}
	}
	slices.Sort(all.order)
	return all.order
}

// raise hands out the room that there is.
func (e *enclave) raise(now clock.Time) {
	if !e.grants.Wired() || e.raises.waiting.empty() {
		return
	}
	if e.awaitsRamp() {
		return
	}
	for _, l := range e.limits {
		l.starves = false
	}
	for _, next := range e.raises.ranked(now, e.whole().isFull()) {
		n := e.members[next.place()]
		if next < starving {
			n.raiseStarving(now)
		} else if !n.mustSettle() {
			n.raiseTo(now, n.share())
		}
		if e.whole().isFull() {
			break
		}
	}
	for n := range e.among(e.raises.fresh) {
		if n.lease.OwesCut() && !n.mustSettle() { // a raise back into watts that it still holds needs no room
			n.raiseTo(now, min(n.share(), n.lease.Held()))
		}
	}
	clear(e.raises.fresh)
}

func (n *member) raiseTo(now clock.Time, target power.Watts) {
	before := n.lease.Offer()
	if n.lease.Raise(target); n.lease.Offer() != before {
		n.awaitRoom(now)
		n.queue(now)
	}
}

func (n *member) raiseStarving(now clock.Time) {
	n.raiseTo(now, n.share())
	for _, l := range n.limits {
		l.starves = l.starves || n.belowShare() && l.isFull()
	}
}

// mustSettle reports whether a starving node waits for this node's last cut. Otherwise nodes
// that dip and rise faster than their cuts settle could keep their peaks for good.
func (n *member) mustSettle() bool {
	return n.lease.OwesCut() && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.starves })
}

func (l *limit) isFull() bool { return l.Held() >= l.Offer() }
