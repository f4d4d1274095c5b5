package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A node that waits for its job's slowest reads like one that wants no more, and the slowest may be in another enclave or hall. So whatever
// the forecasts say, all of a job's nodes are given a little room above their draws. If they have held each other back, the draws of all
// then rise, so every manager of the job learns of it at the same time, with no message. Each gives more room, and if the draws follow that too, the job leaps.

// strides says how much room is given. Powers are parts of a node's range, and times are in laps.
type strides struct {
	least, tried, leap float32 // to every job; more to one that rises; and to one that follows that
	followed           float32 // the rise in about a lap that earns a leap. Less has drifting jobs leap, and more misses noisy ones that wait
	blur               float32 // how much of a sensor's error stays in a node's highest reading, as room
	tryLaps, leapLaps  float32 // a shorter stride may end in one enclave before it has begun in another
}

var (
	quickStrides = strides{least: 0.006, tried: 0.055, leap: 0.25, followed: 0.028, blur: 0.007, tryLaps: 1.8, leapLaps: 1.6}
	slowStrides  = strides{least: 0.015, tried: 0.05, leap: 0.5, followed: 0.035, blur: 0.008, tryLaps: 1, leapLaps: 1.1}
)

const (
	// A job rises if its draws gain leastRise in about a lap. On slow devices it is then given up to roomPerRise times as much.
	leastRise, roomPerRise = 0.007, 3
	// A job leaps again once it has used leapUsed of a leap. One that gains under leastGained has leapt in vain.
	leapUsed, leastGained = 0.85, 0.2
	// A job that wanders first leaps by shortLeap.
	shortLeap = 0.12
	// A job that asks for boldWant above its draws needs no help.
	boldWant = 0.35
	// A node is light if it draws under lightShare of what its job's busy nodes do.
	lightShare = 1.0 / 3
	// Among unannounced nodes, one that draws under strangerShare of that is in another job.
	strangerShare = 0.5
	// A job's first readings rise because its first watts land, for startLaps.
	startLaps = 1.3
	// A node that draws deepestWait under its recent highest has fallen, and does not merely wait. A quick sensor's window may be longestWait of waiting.
	deepestWait, longestWait = 0.08, 0.4
	// Quick devices have their least room for quickRoom of each cycle. Between those times, a job that has risen within lastRise is not cut to its waits.
	quickRoom, lastRise = 2 * time.Second, 10 * time.Second
	// Where a few nodes pay for all the room, slow devices have it in one cycle of scarceCycles. Beside quicker nodes, in one of mixedCycles.
	scarceCycles, mixedCycles = 12, 2
	// An enclave is crowded if its jobs have under crowdedBy nodes on average. The smallest then only get the least room, since their readings often rise by chance.
	crowdedBy = 6
)

// room is what one job's nodes have above their draws.
type room struct {
	open   bool       // they have at least the least
	stride float32    // and this much more
	leaps  bool       // from where they stood when it began
	began  clock.Time // the last try or leap

	busy         float32    // the mean of their draws, each weighed by itself
	level, leapt float32    // the sum of the changes of their mean draw, now and when they last leapt. Nodes that come and go do not move it
	enough       float32    // the level at which they last left a leap unused
	depths       lately     // of that level, negated
	shut, wary   clock.Time // until then there is no try, and no leap

	wanders bool    // the level has not stood still since a leap in vain, so the demand most likely moves by itself
	stood   float32 // the level when it last moved
	moved   clock.Time
}

// footing is one node's part in that.
type footing struct {
	draws          lately
	counted, leapt float32    // the highest of those, at the job's last census and at its last leap
	asked          float32    // its want before it was given room
	met            clock.Time // its first reading here
}

// lap returns how long it takes to hear what a job's nodes did with more watts. A quick sensor tells of small changes only with its renewals.
func lap(t datasheet.Timing) time.Duration { return max(roundTrip(t), 800*time.Millisecond) }

func laps(d time.Duration, t datasheet.Timing) float32 { return float32(d) / float32(lap(t)) }

func stridesOf(t datasheet.Timing) *strides {
	if isSlow(t) {
		return &slowStrides
	}
	return &quickStrides
}

// followFooting takes in the node's newest reading. No plateau holds a node of an unannounced job through a long wait, so its draws count for longer.
func (n *Node) followFooting() {
	stretch := lap(n.timing)
	if n.history.hasJob {
		stretch /= 2
	}
	n.footing.draws.add(n.history.last.at, n.history.last.draw, max(stretch, time.Second))
}

// mayWait reports whether the node is at work, under a sensor whose window would blur its waits.
func (n *Node) mayWait() bool {
	h := &n.history
	return n.timing.Window > 0 && h.ofJob > 0 && (!n.seemsIdle() || n.footing.draws.highest() > h.idle+2*fine)
}

// isLight reports whether the node has room, and has long drawn far less than its job's busy nodes. One that only waited would keep pace with them.
func (n *Node) isLight() bool {
	h := &n.history
	return h.hasJob && !h.last.pinned && h.top < n.job.room.busy*lightShare && laps(h.last.at.Sub(n.knownSince()), n.timing) > 1
}

// isStranger reports whether the node is unannounced, has room, and does not keep pace with the others.
// A slow device has no rests, so it would keep the watts of their leap for longer than the promise of reuse allows.
func (n *Node) isStranger(top float32) bool {
	return !n.history.hasJob && isSlow(n.timing) && !n.history.last.pinned && top < n.job.room.busy*strangerShare
}

// knownSince returns when this manager began to see the node in its present job.
func (n *Node) knownSince() clock.Time { return max(n.history.began, n.footing.met) }

// followRoom takes in a new census.
func (j *job) followRoom(now clock.Time, t datasheet.Timing) {
	m, before := &j.room, j.room
	if rise, works := j.findRise(now, t); works && !j.enclave.NoRoom {
		j.chooseStride(now, t, rise)
		m.open = m.stride > 0 || j.hasLeastRoom(now, t)
	} else {
		*m = room{}
	}
	if m.stride != before.stride || m.open != before.open || m.began != before.began {
		j.republish(now)
	}
}

// findRise returns how far the job's draws have lately risen, if that is a reason for more room, and whether any of its nodes may wait.
func (j *job) findRise(now clock.Time, t datasheet.Timing) (rise float32, works bool) {
	var nodes, moved, asked, tops, squares float32
	for _, n := range j.members {
		f := &n.footing
		top := f.draws.highest()
		if n.mayWait() {
			nodes, moved, asked = nodes+1, moved+top-f.counted, asked+f.asked-top
			tops, squares = tops+abs(top), squares+top*top
		}
		f.counted = top
	}
	if nodes == 0 {
		return 0, false
	}
	m, first := &j.room, j.members[0]
	m.level, m.busy = m.level+moved/nodes, squares/(tops+rounding)
	if abs(m.level-m.stood) > fine {
		m.stood, m.moved = m.level, now
	}
	m.wanders = m.wanders && now.Sub(m.moved) < lap(t)
	starts := laps(now.Sub(first.knownSince()), t) < startLaps
	crowded := j.nodes < fewestOnPlateau && len(j.enclave.jobs)*crowdedBy > j.enclave.size
	if starts || crowded || asked/nodes > boldWant || m.leaps || now < m.shut {
		m.depths = lately{now, -m.level, -m.level}
	}
	m.depths.add(now, -m.level, lap(t)*2/3)
	return m.level + m.depths.highest() - max(first.history.last.error/sqrt(nodes)-leastRise, 0), true
}

func (j *job) chooseStride(now clock.Time, t datasheet.Timing, rise float32) {
	m, s := &j.room, stridesOf(t)
	switch age := laps(now.Sub(m.began), t); {
	case m.leaps && age > 0.6 && m.level-m.leapt > leapUsed*m.stride:
		j.leap(now, s)
	case m.leaps:
		if age > s.leapLaps {
			m.enough = m.level
			j.endStride(now, t, m.level-m.leapt < leastGained)
		}
	case m.stride > 0 && age > 0.5 && rise > s.followed && now >= m.wary:
		j.leap(now, s)
	case m.stride > 0 && (rise <= leastRise || !isSlow(t)):
		if age > s.tryLaps {
			j.endStride(now, t, false)
		}
	case rise > leastRise:
		if m.stride == 0 {
			m.began = now
		}
		if m.stride = s.tried; isSlow(t) { // it lasts for as long as the job rises, so a slow drift gets less
			m.stride = min(float32(int(100*roomPerRise*rise))/100, s.tried)
		}
	}
}

// leap takes a job that has dipped only a little above what was enough before.
func (j *job) leap(now clock.Time, s *strides) {
	m, stride := &j.room, s.leap
	if !j.members[0].amongSlowNodes() { // quick nodes are promised the watts back sooner
		stride = quickStrides.leap
	}
	if m.wanders && !m.leaps {
		stride = shortLeap
	}
	if lacks := m.enough - m.level; m.enough != 0 && lacks > -fine {
		stride = min(stride, max(lacks, 0)+s.tried)
	}
	m.leaps, m.began, m.leapt, m.stride = true, now, m.level, stride
	for _, n := range j.members {
		n.footing.leapt = n.footing.counted
	}
}

// endStride puts the next off, so that a job whose demand keeps rising by itself leaves watts unused for under half the time.
// Quick devices wait for the start of a cycle, at which all enclaves try together.
func (j *job) endStride(now clock.Time, t datasheet.Timing, inVain bool) {
	m := &j.room
	m.leaps, m.stride = false, 0
	if number, into := j.enclave.cycle.position(now); !isSlow(t) {
		m.shut = now.Add(cyclePeriod*time.Duration(1+is(inVain && number%2 == 0)) - into)
	} else if inVain {
		m.wary, m.wanders = now.Add(2*cyclePeriod), true
	}
}

// hasLeastRoom reports whether the promise of reuse can afford that now.
func (j *job) hasLeastRoom(now clock.Time, t datasheet.Timing) bool {
	switch number, into := j.enclave.cycle.position(now); {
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
	m, f, r := &n.job.room, &n.footing, &n.history.last
	f.asked = want
	s := stridesOf(n.timing)
	top, least := f.draws.highest()-max(n.limits.level.doubt-step/2, 0)-max(r.error-s.blur, 0), s.least
	fallen := r.draw < top-max(deepestWait, is(!isSlow(n.timing))*longestWait*top)-m.stride && (n.history.hasJob || m.stride == 0)
	switch {
	case !n.mayWait(), n.rests(now), n.job.enclave.NoRoom:
		return want
	case n.isLight():
		return max(want, is(m.open)*(r.draw+least))
	case m.leaps && n.history.hasJob && r.draw < f.leapt-deepestWait:
		return want
	case m.leaps && n.isStranger(top):
		return max(want, top+least)
	case m.leaps:
		return max(want, f.leapt+m.stride, top+least)
	case m.open && fallen:
		return max(want, r.draw+least+m.stride)
	case m.open:
		return max(want, top+least+m.stride)
	case !fallen && !isSlow(n.timing) && !n.job.peaks.found && (n.job.inLockstep() || m.began != 0 && now.Sub(m.began) < lastRise):
		return max(want, top-r.error/2)
	}
	return want
}
