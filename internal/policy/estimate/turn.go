package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A job turns when all its nodes fall into a dip, or rise out of one. Their sensors are read at different instants, so those that
// have been read since are a fair sample of the rest. Once they agree, all the job's wants go straight to their new levels. Forecasts
// would get there in several steps, each of which writes the whole machine again. A sensor with a window blurs a turn, and is left to them.

const (
	// A turn takes turnQuorum nodes, which are at least turnAgreement of those that have been read since the first. Less takes noise for one.
	turnQuorum, turnAgreement = 6, 0.75
	// A job has no turns for longMemory once the part mostRefuted of its nodes have stayed out of one.
	mostRefuted = 0.15
	// sameInstant is how far apart the times of readings may seem that were taken together.
	sameInstant = time.Millisecond
	// turnCushion is how far above its expected level a node is set. Less throttles it until its next reading, and more costs a second cut.
	turnCushion = 0.04
	// A manager that is short of CPU prolongs a turn to at most longestTurn, since its grants matter more than the forecasts.
	longestTurn = 300 * time.Millisecond
	// The forecasts that a turn has put off are spread over catchUp.
	catchUp = 100 * time.Millisecond
)

// turn is what some readings have shown of one.
type turn struct {
	falling      bool
	first, last  clock.Time // of the readings that have shown it
	shown, drawn float32    // how many those are, and the sum of their draws
	refuted      float32    // how many later readings were pinned above its dip
	until        clock.Time // it stands in for forecasts until then; 0 unless the nodes have agreed
}

// followTurn takes in the node's newest reading, and whether it was in a dip before that.
func (n *Node) followTurn(now clock.Time, wasDipping bool) {
	h, j := &n.history, n.job
	r, u, falling := &h.last, &j.nextTurn, !wasDipping
	if now < j.turn.until && n.supply.Rest > 0 {
		j.turn.until = max(j.turn.until, min(now.Add(n.timing.Sample), j.turn.first.Add(longestTurn)))
	}
	if now < j.turn.until && j.turn.falling && r.at > j.turn.last && r.pinned && !h.rhythm.dipping && r.draw > j.turn.drawn/j.turn.shown {
		j.turn.refuted++
	}
	caught := wasDipping && r.pinned && !h.before.pinned && r.draw > h.before.draw+r.error
	if h.rhythm.dipping == wasDipping && !caught || now < j.turn.until && j.turn.falling == falling || !n.mayTurn(now) {
		return
	}
	if u.falling != falling || r.at.Sub(u.first) > n.timing.Sample/2 {
		*u = turn{falling: falling, first: r.at}
	}
	u.first, u.last, u.shown, u.drawn = min(u.first, r.at), max(u.last, r.at), u.shown+1, u.drawn+r.draw
	if u.shown >= turnQuorum && u.shown >= turnAgreement*j.witnesses() {
		u.until = now.Add(roundTrip(n.timing) * 3 / 2)
		j.turn, j.nextTurn = *u, turn{}
		j.republish(now)
	}
}

// mayTurn leaves out a job in lockstep, whose first nodes to fall are waiting for the rest.
func (n *Node) mayTurn(now clock.Time) bool {
	j := n.job
	misled := j.turn.refuted > mostRefuted*j.nodes && now.Sub(j.turn.until) < longMemory
	return j.key != 0 && n.timing.Window == 0 && ClassOf(n.timing) == 0 && !j.inLockstep() && !misled
}

// witnesses counts the nodes that could have shown the job's turn by now. Those with no news have been read all the same.
func (j *job) witnesses() (count float32) {
	u := &j.turn
	for _, n := range j.members {
		r := &n.history.last
		since := u.last.Add(sameInstant).Sub(r.at)
		read := since >= 0 && since%n.timing.Sample <= u.last.Sub(u.first)+2*sameInstant
		count += is(read && (u.falling || !r.pinned || r.at >= u.first))
	}
	return count
}

// putOff reports whether a turn stands in for the node's forecast, and if so sets when that is due.
func (n *Node) putOff(now clock.Time) bool {
	j := n.job
	if n.turning = now < j.turn.until && n.supply.Rest > 0 && n.forecast != 0 && n.history.ofJob > 0; n.turning {
		n.due = j.turn.until.Add((catchUp * time.Duration(n.place) / time.Duration(j.enclave.size)).Truncate(catchUp / 8))
	}
	return n.turning
}

// inTurn returns what the node wants in place of its forecast's want, while its job turns.
func (n *Node) inTurn(now clock.Time, want float32) float32 {
	h, u := &n.history, &n.job.turn
	switch read := h.last.at >= u.first; {
	case now >= u.until && !n.turning || h.ofJob == 0:
		return want
	case read && !h.last.pinned && n.turning:
		return h.last.draw + turnCushion/2
	case read && (!h.last.pinned || u.falling):
		return want
	case !u.falling:
		return max(want, h.high+turnCushion)
	}
	low := u.drawn / u.shown
	if h.rhythm.dip.count > 0 && abs(h.low-low) < dipDepth { // this dip is like its last
		low = h.low
	}
	return min(want, low+turnCushion)
}

// returnsTo returns the level that the node will need after a dip, or 0. Spare watts that wait there need not be taken from others then.
func (n *Node) returnsTo(now clock.Time) float32 {
	return is(n.mayTurn(now) && (n.history.rhythm.dipping || now < n.job.turn.until)) * n.history.high
}
