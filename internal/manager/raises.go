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

// rank is lower for a node that gets room sooner.
type rank struct {
	within int64
	group  int32
	place  int32
}

const (
	starving int32 = iota
	nearlySatisfied
	bySize
)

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

func (all *raises) ranked(now clock.Time) []rank {
	all.order = all.order[:0]
	for place := range all.waiting.all {
		switch r := &all.byPlace[place]; {
		case now > r.starves:
			all.order = append(all.order, rank{int64(r.starves), starving, int32(place)})
		case r.nearly:
			all.order = append(all.order, rank{0, nearlySatisfied, int32(place)})
		default:
			all.order = append(all.order, rank{-int64(r.lacks), bySize, int32(place)})
		}
	}
	slices.SortFunc(all.order, func(x, y rank) int {
		return cmp.Or(int(x.group-y.group), int(x.within-y.within), int(x.place-y.place))
	})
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
	for _, next := range e.raises.ranked(now) {
		n := e.members[next.place]
		if next.group == starving {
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
