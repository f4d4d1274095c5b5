package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// Many jobs' draws rise. Three things mark one whose nodes wait for each other:
//
//   - It stands still until watts come. A demand that drifts or wanders moves without them.
//   - Its nodes leave watts unused, and draw them later, once the slowest has its own. A node that does not wait draws them at once, or never.
//   - After a raise has landed, its tightest node has no watts to spare. A demand that has merely stepped leaves some on every node.

const (
	// A job stands still while its level moves by under leastMove, and its draws dip by under stillDip.
	leastMove, stillDip = 0.02, 0.03
	// It must do so for stillLaps, or for dippingLaps if it dips. It is restless once it has not for restlessLaps.
	stillLaps, dippingLaps, restlessLaps = 1.1, 2.6, 6
	// It still climbs if it has gained freshRise within a sample.
	freshRise = 0.01
	// It sinks for sinkLaps after a move down.
	sinkLaps = 0.7
	// A job's first search is over after searchLaps.
	searchLaps = 3
	// A job that does not wait may look paced while a raise lands, for up to pacedLaps.
	pacedLaps = 0.45
	// Noise leaves a job's draws under their highest by up to noisyDip times its scatter.
	noisyDip = 2.2
	// The scatter is a mean over about so many censuses.
	quickScatterCensuses, slowScatterCensuses = 16, 6
)

// motion is what one job's draws have lately done. It counts only the nodes that may wait.
type motion struct {
	draws trend // the mean of their highest recent draws. Nodes that come and go do not move it
	late  trend // the part of that which nodes drew of watts that they had left unused before

	busy    float32 // the mean of those draws, each weighed by itself
	spare   float32 // the least that any node's bound is above its own
	asked   float32 // how far the forecasts ask above them, on average
	dip     float32 // how far the newest draws are under them, on average
	scatter float32 // how far the nodes' draws stray, each by itself
	chance  float32 // how far that, or the sensors' error, may move the mean
	waited  bool    // a pinned node has once set a slow job's pace for long

	stood                float32    // the level when it last moved
	fell                 bool       // that move was down
	moved, dipped, still clock.Time // when it last did each; still is 0 once a leap has shown that to be chance
	rung                 float32    // the level when it last fell, or rose by freshRise
	climbed              clock.Time // when it last did the second
	starved              clock.Time // when it had last gone short of its forecasts for stillLaps
	fed, unpaced         clock.Time // when it last had about what it asked for, and when no pinned node set its pace
}

// footing is one node's part in that.
type footing struct {
	draws lately
	top   trend      // the highest of those, as of the job's last census
	asked float32    // its want before it was given room
	met   clock.Time // its first reading here

	leaps bool    // it takes part in the job's leap
	leapt float32 // from this draw
}

// trend is a level, with the lowest that it has lately been.
type trend struct {
	level  float32
	depths lately // negated
}

func (t *trend) move(now clock.Time, by float32, timing datasheet.Timing) {
	t.level += by
	t.depths.add(now, -t.level, lap(timing)*2/3)
}

// rise returns how far the level has risen in about a lap.
func (t *trend) rise() float32 { return t.level + t.depths.highest() }

func (t *trend) forgetRise(now clock.Time) { t.depths = lately{now, -t.level, -t.level} }

// lap returns how long it takes to hear what a job's nodes did with more watts. A quick sensor tells of small changes only with its renewals.
func lap(t datasheet.Timing) time.Duration { return max(roundTrip(t), 800*time.Millisecond) }

func laps(d time.Duration, t datasheet.Timing) float32 { return float32(d) / float32(lap(t)) }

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

// knownSince returns when this manager began to see the node in its present job.
func (n *Node) knownSince() clock.Time { return max(n.history.began, n.footing.met) }

// age returns for how many laps this manager has known the job.
func (j *job) age(now clock.Time, t datasheet.Timing) float32 {
	return laps(now.Sub(j.members[0].knownSince()), t)
}

// followMotion takes in a new census, and reports whether any of the job's nodes may wait.
func (j *job) followMotion(now clock.Time, t datasheet.Timing) bool {
	m := &j.motion
	var nodes, moved, late, asked, tops, squares, dips float32
	m.spare = 1
	for _, n := range j.members {
		f, r, before := &n.footing, &n.history.last, &n.history.before
		was, top := f.top.level, f.draws.highest()
		if f.top.move(now, top-was, t); n.mayWait() {
			nodes, moved, asked, dips = nodes+1, moved+top-was, asked+f.asked-top, dips+top-r.draw
			late += is(!before.pinned) * min(top-was, max(before.lowestBound()-was, 0))
			tops, squares, m.spare = tops+abs(top), squares+top*top, min(m.spare, r.bound-top)
		}
	}
	if nodes == 0 {
		*m = motion{}
		return false
	}
	m.busy, m.asked, m.dip = squares/(tops+rounding), asked/nodes, dips/nodes
	m.draws.move(now, moved/nodes, t)
	m.late.move(now, late/nodes, t)
	if !isSlow(t) || j.census.gap < deepestWait && m.spare > -deepestWait/2 { // or their bounds have driven them apart
		j.followScatter(nodes)
	}
	m.chance = max(j.members[0].history.last.error, is(j.mayBeNoisy())*2*m.scatter) / sqrt(nodes)
	m.followStillness(now, t)
	j.followHindrance(now, t)
	return true
}

// followScatter takes how many nodes may wait. What they do together is no scatter.
func (j *job) followScatter(nodes float32) {
	m, strayed := &j.motion, float32(0)
	for _, n := range j.members {
		strayed += is(n.mayWait()) * abs(n.footing.top.level-n.history.last.draw-m.dip)
	}
	strayed = min(strayed/max(nodes-1, 1), 2*m.scatter+fine) // nodes are far apart for a moment at each turn of their job
	censuses := float32(quickScatterCensuses)
	if isSlow(j.members[0].timing) {
		censuses = slowScatterCensuses
	}
	m.scatter += (strayed - m.scatter) / censuses
}

func (m *motion) followStillness(now clock.Time, t datasheet.Timing) {
	if abs(m.draws.level-m.stood) > leastMove+m.chance || m.moved == 0 {
		m.stood, m.moved, m.fell = m.draws.level, now, m.draws.level < m.stood
	}
	if m.rung = min(m.rung, m.draws.level); m.draws.level > m.rung+freshRise {
		m.rung, m.climbed = m.draws.level, now
	}
	if m.dip > stillDip+2*m.scatter {
		m.dipped = now
	}
	if laps(now.Sub(max(m.moved, m.dipped)), t) > stillLaps || laps(now.Sub(m.moved), t) > dippingLaps {
		m.still = now
	}
}

// followHindrance counts a job as still while its bounds decide its draws, since its moves then say nothing of its demand.
func (j *job) followHindrance(now clock.Time, t datasheet.Timing) {
	m, c := &j.motion, &j.census
	if throttled := m.asked-c.gap > 2*step; !throttled || m.fed == 0 {
		m.fed = now
	}
	if !c.paced() || m.unpaced == 0 {
		m.unpaced = now
	}
	m.waited = m.waited || isSlow(t) && j.key != 0 && laps(now.Sub(m.unpaced), t) > 2*pacedLaps // an unannounced node may be pinned in another job
	if laps(now.Sub(m.fed), t) > stillLaps {
		m.starved = now
	}
	if m.starved == now && j.age(now, t) > searchLaps || laps(now.Sub(m.unpaced), t) > pacedLaps {
		m.still = now
	}
}

// sinks reports whether the job's draws are falling though no node here lacks watts.
func (m *motion) sinks(now clock.Time, t datasheet.Timing) bool {
	return isSlow(t) && m.fell && laps(now.Sub(m.moved), t) < sinkLaps && m.spare > leastNews
}

// slides reports whether the job's draws have fallen together, though some node still has no watts to spare. Its enclaves
// may be waiting for each other, and if each were cut to its readings, they would hold each other back further.
func (j *job) slides() bool {
	return !j.local && j.key != 0 && j.census.pinned > 0 && j.motion.dip > noisyDip*j.motion.scatter
}

// mayBeNoisy reports whether the job's scatter is taken for noise. That of a hinted job is taken for waits, unless slow sensors blur those of many nodes.
func (j *job) mayBeNoisy() bool {
	return !j.together.hinted || isSlow(j.members[0].timing) && j.nodes >= fewestOnPlateau
}

// isSliver reports whether these are a few slow nodes of what may be a larger job. They can tell little of it, and their room costs little.
func (j *job) isSliver() bool {
	return !j.local && j.key != 0 && isSlow(j.members[0].timing) && j.nodes < fewestOnPlateau && !j.isCrowded()
}

// isRestless reports whether a slow job's demand seems to move by itself. A quick job's room is brief, so it needs no such test.
func (j *job) isRestless(now clock.Time, t datasheet.Timing) bool {
	moves := j.motion.still == 0 || laps(now.Sub(j.motion.still), t) > restlessLaps
	return moves && isSlow(t) && j.key != 0 && !j.surelyWaits() && !j.isSliver()
}
