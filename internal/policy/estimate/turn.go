package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
)

// A job turns when all its nodes fall into a dip, or rise out of one. Their sensors are read at different instants, so those that
// have been read since are a fair sample of the rest. Once they agree, all the job's wants go straight to their new levels. Forecasts
// would get there in several steps, each of which writes the whole machine again.

const (
	// A turn takes turnQuorum nodes, which are at least turnAgreement of those that have been read since the first. Less takes noise for one.
	turnQuorum, turnAgreement = 6, 0.75
	// A job has no turns for longMemory once the part mostRefuted of its nodes have stayed out of one.
	mostRefuted = 0.15
	// A device whose round trip takes slowestTrip has no turns, since a false one would last too long.
	slowestTrip = 600 * time.Millisecond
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
	j, falling := n.job, !wasDipping
	if now < j.turn.until {
		if n.duringTurn(now); j.turn.falling == falling {
			return
		}
	}
	agreed := n.agreesAtOnce
	if !n.isSharp() {
		agreed = n.agreesInARow
	}
	if n.mayTurn(now) && agreed(falling) {
		j.turn, j.nextTurn = j.nextTurn, turn{}
		j.turn.until = now.Add(turnLength(n.timing))
		j.republish(now)
	}
}

func turnLength(t datasheet.Timing) time.Duration { return roundTrip(t) * 3 / 2 }

// isSharp reports whether the node's next reading shows the whole of a turn, and soon.
func (n *Node) isSharp() bool { return n.timing.Window == 0 && ClassOf(n.timing) == 0 }

// mayTurn leaves out a job in lockstep, whose first nodes to fall are waiting for the rest.
func (n *Node) mayTurn(now clock.Time) bool {
	j := n.job
	misled := j.turn.refuted > mostRefuted*j.nodes && now.Sub(j.turn.until) < longMemory
	return j.key != 0 && roundTrip(n.timing) < slowestTrip && !j.inLockstep() && !misled
}

// duringTurn counts the node's newest reading if it has stayed out of the turn.
func (n *Node) duringTurn(now clock.Time) {
	h, r, u := &n.history, &n.history.last, &n.job.turn
	stayedOut := r.pinned && !h.rhythm.dipping && r.draw > u.drawn/u.shown
	if !u.falling {
		stayedOut = r.draw < min(h.high, r.bound)-dipDepth
	}
	u.refuted += is(stayedOut && r.at.Add(-n.timing.Window) > u.last)
	if n.supply.Rest > 0 {
		u.until = max(u.until, min(now.Add(n.timing.Sample), u.first.Add(longestTurn)))
	}
}

// show adds a reading to the signs of a turn. Those that began longer ago than within are forgotten.
func (u *turn) show(r *reading, falling bool, within time.Duration) {
	if u.falling != falling || r.at.Sub(u.first) > within {
		*u = turn{falling: falling, first: r.at}
	}
	u.first, u.last, u.shown, u.drawn = min(u.first, r.at), max(u.last, r.at), u.shown+1, u.drawn+r.draw
}

// agreesAtOnce takes in a sharp reading, and reports whether most of those that were taken with it show a turn.
func (n *Node) agreesAtOnce(falling bool) bool {
	h, u := &n.history, &n.job.nextTurn
	caught := !falling && h.last.pinned && !h.before.pinned && h.rose()
	if h.rhythm.dipping != falling && !caught {
		return false
	}
	u.show(&h.last, falling, n.timing.Sample/2)
	return u.shown >= turnQuorum && u.shown >= turnAgreement*n.job.witnesses()
}

// agreesInARow takes in any other reading, and reports whether a run of them shows a rise. A node that has only outgrown its
// cushion tells of that with its next renewal, so silence says nothing. Falls and brief phases are left to the forecasts.
func (n *Node) agreesInARow(falling bool) bool {
	h, r, y, u := &n.history, &n.history.last, &n.history.rhythm, &n.job.nextTurn
	brief := r.at.Sub(y.fell) < turnLength(n.timing) || y.period.count > 0 && y.period.mean-y.dip.mean < 2*turnLength(n.timing)
	switch {
	case falling || brief:
	case !r.pinned && !h.rose():
		*u = turn{}
	case h.rose() && !h.before.pinned && (r.pinned || !y.dipping):
		u.show(r, false, lease.NodeRenewal)
	}
	return u.shown >= turnQuorum
}

func (h *history) rose() bool { return h.last.draw > h.before.draw+h.last.error }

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

// leap gives a node the highest want without a forecast, if its job is new and unknown, and reports whether it did.
// The limits would do so whatever the forecast, and thousands of those would only delay a large job's start.
func (n *Node) leap(now clock.Time) bool {
	h := &n.history
	if !n.isSharp() || !n.jobIsUnknown() || h.ofJob > 0 && !h.last.pinned || now.Sub(max(h.began, h.freed)) >= longestTurn {
		return false
	}
	n.want, n.forecast, n.due = want{level: 1, guess: 1}, now, clock.Never
	n.job.noteSide(n)
	return true
}

// putOff reports whether a turn stands in for the node's forecast, and if so sets when that is due.
func (n *Node) putOff(now clock.Time) bool {
	j := n.job
	if n.turning = now < j.turn.until && n.isSharp() && n.supply.Rest > 0 && n.forecast != 0 && n.history.ofJob > 0; n.turning {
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
	return is((n.history.rhythm.dipping || now < n.job.turn.until) && n.isSharp() && n.mayTurn(now)) * n.history.high
}
