package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// While wants keep changing, some cuts are always settling, and there is never room for every raise. A parallel job gains nothing
// until its last node is raised. So room goes to the nodes that lack most, and only until they lack as little as the others.
// A small raise that gives a node all it wants goes first, if the node has no peers or has waited long. Until its margin comes, it cannot show that it wants more.

// writeWorth is how long a node's whole range may go to waste for the price of one write. Less splits raises into more pieces.
const writeWorth = 20 * time.Millisecond

// evenRounds is how often a pass shares its room out evenly, before the first nodes take the rest. More costs CPU under circuits.
const evenRounds = 2

// raises are the nodes that are below their shares. Each pass ranks them, so what that takes is kept apart from the members.
type raises struct {
	waiting places
	fresh   places  // those of them whose shares have changed since the last raises
	byPlace []raise // only those of the waiting nodes count
	order   []rank  // scratch space
}

type raise struct {
	lacks    power.Watts
	since    clock.Time // see overdue.go
	patience time.Duration
	starves  clock.Time // when it will have waited twice as long as a cut may take; 0 if it does not wait
	limits   []*limit   // the node's
	nearly   bool       // it is nearly satisfied
	lone     bool       // no other node of the enclave is in an announced job with it
}

// rank is lower for a node that gets room sooner. It is one number, since those sort quickly, and its low bits are the node's place.
type rank int64

// The ranks of the nodes that go first begin at this. The others' are minus what they lack.
const first rank = -1 << 58

func (r rank) place() int { return int(r & (maxRoster - 1)) }

// awaitRoom lists the node for a raise if it is below its share, and otherwise takes it off the list.
func (n *member) awaitRoom(now clock.Time) {
	all, share := &n.enclave.raises, n.share()
	r, lacks := &all.byPlace[n.rosterPlace], share-n.lease.Offer()
	if lacks <= 0 || n.isBudgeted() || n.stays {
		*r = raise{}
		all.waiting.remove(n.rosterPlace)
		all.fresh.remove(n.rosterPlace)
		return
	}
	*r = raise{
		lacks: lacks, since: r.waitingSince(now, lacks), patience: n.patience(lacks), starves: cmp.Or(r.starves, now.Add(2*(n.settling()+overdue))),
		limits: n.limits, nearly: lacks < n.Range.Span()/8 && n.Floor+share == n.want(), lone: n.estimate.Alone(),
	}
	all.waiting.add(n.rosterPlace)
	all.fresh.add(n.rosterPlace)
}

// ranked returns the nodes that go first, and then those of the other waiting nodes whose turn it is, in their order.
func (all *raises) ranked(now clock.Time, hasTurn func(*raise) bool) []rank {
	all.order = all.order[:0]
	for place := range all.waiting.all {
		if r := &all.byPlace[place]; r.nearly && (r.lone || now > r.starves) {
			all.order = append(all.order, first+rank(place))
		} else if hasTurn(r) {
			all.order = append(all.order, -rank(r.lacks)*maxRoster+rank(place))
		}
	}
	slices.Sort(all.order)
	return all.order
}

// evenLack returns what each of the ranked nodes will still lack, once they have shared some room.
func (all *raises) evenLack(ranked []rank, room power.Watts) (left power.Watts) {
	var sharing power.Watts
	for _, next := range ranked {
		lacks := all.byPlace[next.place()].lacks
		if next >= first+maxRoster {
			if lacks <= left {
				break
			}
			sharing++
		}
		room -= lacks
		left = max(-room, 0) / max(sharing, 1)
	}
	return left
}

// raise hands out the room that there is.
func (e *enclave) raise(now clock.Time) {
	if !e.grants.Wired() || e.raises.waiting.empty() {
		return
	}
	if e.awaitsRamp() || e.returnsReserve() {
		return
	}
	e.noteStarving(now)
	e.raiseOverdue(now)
	hasTurn := func(r *raise) bool { return !e.letsStay || r.isOverdue(now) || !r.givesWay() }
	// Room is left over if nodes rise into watts that they still hold, or if a circuit keeps them from their parts.
	for round, left := 0, power.Max; left > 0 && !e.whole().isFull(); round++ {
		ranked := e.raises.ranked(now, hasTurn)
		if left = 0; round < evenRounds {
			left = e.raises.evenLack(ranked, e.whole().room())
		}
		e.raiseInTurn(now, ranked, left)
	}
	for n := range e.among(e.raises.fresh) {
		if n.lease.OwesCut() && !n.mustSettle(now) { // a raise back into watts that it still holds needs no room
			n.raiseTo(now, min(n.share(), n.lease.Held()))
		}
	}
	clear(e.raises.fresh)
}

// raiseInTurn raises nodes until each lacks no more than left, for as long as there is room.
func (e *enclave) raiseInTurn(now clock.Time, ranked []rank, left power.Watts) {
	for _, next := range ranked {
		if e.whole().isFull() {
			return
		}
		n := e.members[next.place()]
		target := n.share()
		if next >= first+maxRoster {
			target = min(max(target-left, n.lease.Offer()+n.leastRaise()), target)
		}
		if !n.mustSettle(now) {
			n.raiseTo(now, target)
		}
	}
}

// leastRaise returns the smallest piece of a raise that is worth a write. The rest comes within about as long as a cut takes.
// Under a ramp a slow node is raised whole, since the rest would queue behind the first piece, and be drawn by nobody for two writes.
func (n *member) leastRaise() power.Watts {
	if n.writesShowInRamp() {
		return n.Range.Span()
	}
	return n.Range.Span() * power.Watts(writeWorth) / power.Watts(n.settling()+writeWorth)
}

func (n *member) raiseTo(now clock.Time, target power.Watts) {
	before := n.lease.Offer()
	if n.rise(now, target); n.lease.Offer() != before {
		n.awaitRoom(now)
		n.queue(now)
	}
}

// noteStarving marks the limits that have too little room for a node that has waited long.
func (e *enclave) noteStarving(now clock.Time) {
	for _, l := range e.limits {
		l.starves = false
	}
	for place := range e.raises.waiting.all {
		if r := &e.raises.byPlace[place]; now > r.starves {
			for _, l := range r.limits {
				l.starves = l.starves || l.room() < r.lacks
			}
		}
	}
}

// mustSettle reports whether a starving node waits for this node's last cut. Otherwise nodes
// that dip and rise faster than their cuts settle could keep their peaks for good.
func (n *member) mustSettle(now clock.Time) bool {
	return n.lease.OwesCut() && now <= n.enclave.raises.byPlace[n.rosterPlace].starves && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.starves })
}

func (l *limit) room() power.Watts { return l.Offer() - l.Held() }

func (l *limit) isFull() bool { return l.room() <= 0 }
