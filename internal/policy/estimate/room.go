package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A node that waits for its job's slowest reads like one that wants no more, and the slowest may be in another enclave or hall. So whatever
// the forecasts say, all of a job's nodes are given a little room above their draws. If they have held each other back, the draws of all
// then rise, so every manager of the job learns of it at the same time, with no message. stride.go then gives more.

const (
	// A slow job keeps its first height for up to arrivalLaps, unless every node leaves ampleSpare unused.
	arrivalLaps, ampleSpare = 1.2, 0.04
	// A noisy node's highest reading is about scatterPeak times its scatter above its mean.
	scatterPeak = 3
	// A node is light if it draws under lightShare of what its job's busy nodes do.
	lightShare = 1.0 / 3
	// A node that draws deepestWait under its recent highest has fallen, and does not merely wait. A quick sensor's window may be longestWait of waiting.
	deepestWait, longestWait = 0.08, 0.4
	// A quick node has stepped down once it has stayed there for stepReadings.
	stepReadings = 3
	// Quick devices have their least room for quickRoom of each cycle. Between those times, a job that has risen within lastRise is not cut to its waits.
	quickRoom, lastRise = 2 * time.Second, 10 * time.Second
	// The promise of reuse allows a sensor with under exactError too little to cover that room, so it has it for less than half the time.
	exactError, exactRoom = 0.005, 1600 * time.Millisecond
	// A quick job has no room for rationedLaps after it has gone short.
	rationedLaps = 2
	// Where a few nodes pay for all the room, slow devices have it in one cycle of scarceCycles. Beside quicker nodes, in one of mixedCycles.
	scarceCycles, mixedCycles = 12, 2
)

// room is what one job's nodes have above their draws, besides their stride.
type room struct {
	open           bool // they have the least room
	arriving       bool // the job's first watts may still be on their way to some of its nodes, so low readings prove nothing
	cramped, ample bool // some node has drawn nearly its bound, and all have since shown that they have enough
}

// isLight reports whether the node has room, and has long drawn far less than its job's busy nodes. One that only waited would keep pace with them.
func (n *Node) isLight() bool {
	h := &n.history
	return h.hasJob && !h.last.pinned && h.top < n.job.motion.busy*lightShare && laps(h.last.at.Sub(n.knownSince()), n.timing) > 1
}

// followRoom takes in a new census.
func (j *job) followRoom(now clock.Time, t datasheet.Timing) {
	m, before, strode := &j.room, j.room, j.stride
	if j.followMotion(now, t) && !j.enclave.NoRoom {
		j.followStride(now, t)
		m.open = j.stride.size > 0 || !j.isRestless(now, t) && !j.motion.sinks(now, t) && j.hasLeastRoom(now, t)
		j.followArrival(now, t)
	} else {
		*m, j.stride = room{}, stride{}
	}
	if *m != before || j.stride.size != strode.size || j.stride.began != strode.began {
		j.republish(now)
	}
}

// followArrival ends a starting job's wait once it leaves ample watts unused. If its draws had come near their bounds, they must also have stopped rising.
func (j *job) followArrival(now clock.Time, t datasheet.Timing) {
	m, read := &j.room, j.census.pinned == 0 // a node with no reading yet counts as pinned
	m.cramped = m.cramped || j.motion.spare < step
	flat := now.Sub(j.motion.moved) > t.Sample
	m.ample = m.ample || read && j.motion.spare > ampleSpare && (!m.cramped || flat)
	m.arriving = !m.ample && j.mayBeArriving(now, t)
}

// mayBeArriving reports whether the job is slow and has just started, and its nodes may be waiting for one whose first watts have not landed.
// The forecasts know a stream of jobs that are alike before their first readings.
func (j *job) mayBeArriving(now clock.Time, t datasheet.Timing) bool {
	first := j.members[0]
	starts := j.key != 0 && first.history.jobs > 0 && j.age(now, t) < arrivalLaps
	mayWait := !j.local || j.census.paced()
	return starts && mayWait && first.amongSlowNodes() && !first.inLikeStream()
}

// hasLeastRoom reports whether the promise of reuse can afford that now.
func (j *job) hasLeastRoom(now clock.Time, t datasheet.Timing) bool {
	switch number, into := j.enclave.cycle.position(now); {
	case !isSlow(t) && j.members[0].history.last.error < exactError:
		return into < exactRoom
	case !isSlow(t):
		return into < quickRoom
	case j.members[0].supply.Scarce:
		return number%scarceCycles == 0 && into < cyclePeriod-t.Settle
	case !j.members[0].amongSlowNodes():
		return number%mixedCycles == 0 && into < cyclePeriod-t.Settle
	}
	return true
}

// withRoom returns a want, or more if that leaves the node too little room.
func (n *Node) withRoom(now clock.Time, want float32) float32 {
	m, s, f, r := &n.job.room, &n.job.stride, &n.footing, &n.history.last
	f.asked = want
	top, least := n.workingDraw(), stridesOf(n.timing).least+is(n.job.isSliver())*fewSpare/n.job.nodes
	fallen := r.draw < top-max(deepestWait, is(!isSlow(n.timing))*longestWait*top)-s.size && (n.history.hasJob || s.size == 0) || n.hasSteppedDown(now, top)
	switch waking := n.whileWaking(now); {
	case waking > 0:
		return max(want, waking)
	case !n.mayWait(), n.rests(now), n.isRationed(now), n.job.enclave.NoRoom:
		return want
	case n.isLight():
		return max(want, is(m.open)*(r.draw+least))
	case m.arriving:
		return max(want, n.firstHeight())
	case s.leaps && n.history.hasJob && r.draw < f.leapt-deepestWait:
		return want
	case s.leaps:
		return max(want, is(f.leaps)*(f.leapt+s.size), top+least)
	case m.open && n.standsApart(leastRise+r.error/2):
		return max(want, min(top, r.draw+deepestWait)+least)
	case m.open && fallen:
		return max(want, r.draw+least+s.size)
	case m.open:
		return max(want, top+least+s.size)
	case !fallen && !isSlow(n.timing) && !n.job.peaks.found && (n.job.seemsToWait(now) || n.job.slides()):
		return max(want, top-r.error/2)
	}
	return want
}

// isRationed reports whether the sharing has lately held a quick node's job well under its forecasts. Those ask for enough
// then, and room would only keep watts with the nodes that dip, and make them seem to wait.
func (n *Node) isRationed(now clock.Time) bool {
	return !isSlow(n.timing) && n.job.stride.size == 0 && n.isWithin(now, n.job.motion.starved, rationedLaps)
}

// seemsToWait reports whether the job is taken to be in lockstep, or has lately risen as such a job would.
func (j *job) seemsToWait(now clock.Time) bool {
	return j.inLockstep() || j.stride.began != 0 && now.Sub(j.stride.began) < lastRise
}

// hasSteppedDown reports whether a quick node's demand has settled a step under top. One whose job has nodes elsewhere may be waiting for those.
func (n *Node) hasSteppedDown(now clock.Time, top float32) bool {
	settled := n.history.last.draw < top-step && n.history.readings >= stepReadings
	return settled && !isSlow(n.timing) && n.job.local && !n.job.seemsToWait(now)
}

// workingDraw returns the node's highest recent draw, less most of what its sensor and the noise of its demand have added.
func (n *Node) workingDraw() float32 {
	sizes := stridesOf(n.timing)
	sensor := max(n.limits.level.doubt-step/2, 0) + max(n.history.last.error-sizes.blur, 0)
	noise := is(n.job.mayBeNoisy()) * scatterPeak * max(n.job.motion.scatter-sizes.scatter, 0)
	return n.footing.draws.highest() - sensor - noise
}
