package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

const (
	// transitTime is how long watts may be in transit, beyond two settlings. A node that has been without them for longer is ramped up again.
	transitTime = 2 * time.Second

	// arrivalTime is how long watts stay in transit after the leader has seen their change end, for the wants that follow it.
	arrivalTime = 500 * time.Millisecond

	// Watts leave the ramp once they have not been drawn for unusedHandovers and a node's term. A moved node on a slow device needs more than
	// two to climb back. One of cushionParts of a setting may lie above the draw.
	unusedHandovers, cushionParts = 3, 50
)

// transits are the watts that a ramp keeps because their nodes still want them, and are about to get them back. They
// can hide a fall of their size, so each kind ends with its cause. Or one change after another would hide it for good.
type transits struct {
	leaving power.Watts // the sum of the summaries', at the last rebalance, and what they have gained since
	moves   recent      // of nodes that have left their enclaves
	silent  int         // the fewest nodes that have lately not answered
	allBack clock.Time  // when no more than those last were silent
	awaited clock.Time  // when more last were, or some wants were unknown

	floors       recent      // of floors that change
	unread       recent      // of floors whose change has ended, but may yet show in readings
	neededFloors power.Watts // what the floors took from the ceiling, at the last rebalance
	floorChanged clock.Time  // when a change of floors was last under way

	unknown recent // whose end this leader cannot see: its predecessor's, and a hall's credit

	// The sums, as of the last rebalance.
	fromWants    power.Watts // missing from the wants, while nodes change enclave
	fromHeadroom power.Watts // may be missing from the headroom too
}

func (t *transits) sum() power.Watts { return t.fromWants + t.fromHeadroom }

// handoverBegan returns when the slowest handover of watts that ends now would have begun.
func (l *leader) handoverBegan(now clock.Time) clock.Time {
	return now.Add(-transitTime - 2*l.state.LongestSettle())
}

// followTransits finds the watts that are in transit now.
func (l *leader) followTransits(now clock.Time) {
	t := &l.ramp.transits
	var leaving power.Watts
	for _, e := range l.enclaves {
		leaving += e.tenure.summary.Leaving
	}
	t.moves.add(now, t.leaving-leaving) // those nodes have yet to be heard in their new enclaves
	// A higher floor leaves the headroom before it is granted, and only then does its manager say how much headroom it replaces.
	t.floors.add(now, l.neededFloors()-t.neededFloors)
	t.leaving, t.neededFloors = leaving, l.neededFloors()
	if l.cap.Headroom() == 0 { // all nodes go to their floors, as in a recovery
		t.moves, t.floors, t.unread, t.unknown = nil, nil, nil, nil
	}

	began := l.handoverBegan(now)
	moversBegan := began.Add(-lease.NodeTerm) // a silence that costs no lease must cost no watts
	l.followSilence(now, moversBegan)
	if len(t.floors) > 0 && (t.awaited == now || slices.ContainsFunc(l.enclaves, (*enclave).changesFloors)) {
		t.floorChanged = now
	}
	before := t.floors.sumSince(0)
	floors := t.floors.sumUnderWay(now, began, t.floorChanged)
	// A change of floors cuts nodes while it lands. Slow sensors show that only afterwards, and the wants dip then.
	t.unread.add(now, before-floors)
	unread := t.unread.sumSince(now.Add(-2 * l.state.LongestSettle()))
	t.fromWants = leaving + t.moves.sumUnderWay(now, moversBegan, t.awaited) + unread
	t.fromHeadroom = floors + t.unknown.sumSince(began)
}

// mostInUse returns the most that the nodes have lately drawn above their floors, with their cushions and reserves, and what the ramp has added in that time.
// Nodes that never stop moving keep wanting watts that they never get. Those must leave the ramp in the end, or others could take them in one jump.
func (l *leader) mostInUse(now clock.Time, perSecond float64) float64 {
	r, memory := &l.ramp, unusedHandovers*now.Sub(l.handoverBegan(now))+lease.NodeTerm
	var inUse power.Watts
	for _, e := range l.enclaves {
		if t := &e.tenure.summary.Totals; e.heardLately(now) && e.Hall == nil && (e.lease.Hold() == 0 || e.stuck() == 0) {
			inUse += min(max(t.Setting-t.Floors, 0), e.drawn+t.Setting/cushionParts) + e.whole().Reserve()
		} else { // its nodes may draw more than it can tell
			inUse += e.whole().Held()
		}
	}
	if len(r.inUse) == 0 {
		inUse = max(inUse, power.Watts(r.allowed))
	}
	outdated := func(t timedWatts) bool { return t.watts <= inUse || now.Sub(t.at) > memory }
	r.inUse = append(slices.DeleteFunc(r.inUse, outdated), timedWatts{inUse, now})
	return float64(r.inUse[0].watts) + perSecond*memory.Seconds()
}

// sumUnderWay is sumSince for changes that were last seen under way at some time. Once that is past, only new amounts count.
func (r *recent) sumUnderWay(now, since, underWay clock.Time) power.Watts {
	if arrived := now.Add(-arrivalTime); underWay < arrived {
		since = arrived
	}
	return r.sumSince(since)
}

// followSilence notes whether some node that moves may be unheard. Those that have been silent since some time are taken for dead.
func (l *leader) followSilence(now, since clock.Time) {
	t, silent, known := &l.ramp.transits, 0, true
	for _, e := range l.enclaves {
		switch {
		case e.Hall != nil:
		case e.heardLately(now) && e.tenure.summary.Roster >= e.Roster && e.wantsAreWhole() && e.knowsItsOffers():
			silent += len(e.Members) - e.answering()
		case e.abandoned(now):
			silent += len(e.Members)
		default:
			known = false
		}
	}
	if known && (silent <= t.silent || t.allBack < since) {
		t.silent, t.allBack = silent, now
	} else {
		t.awaited = now
	}
}

// changesFloors reports whether some member has yet to get a floor, or to acknowledge it.
func (e *enclave) changesFloors() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.FloorSince != 0 || n.Unconfirmed || n.Entering })
}

// neededFloors counts those that wait to be reserved too.
func (l *leader) neededFloors() power.Watts { return l.state.Ceiling() - l.cap.Headroom() }

// loggedTransits returns the watts that were in transit at the log's last entry, since every manager that knew of them may have
// died with the leader. It returns none after a longer outage, in which nobody has drawn them.
func (l *leader) loggedTransits() power.Watts {
	now, known := l.root.Now()
	if age := time.Duration(now.Until-l.state.Schedule.Now.Until) * time.Second; !known || age > transitTime {
		return 0
	}
	return l.state.Allowance.InTransit
}
