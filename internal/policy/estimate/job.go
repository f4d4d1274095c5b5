package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// job pools what the nodes of one job in one enclave have shown. They turn at about the same time, and their
// sensors are read at different instants, so the first to show a turn speak for the rest. The nodes with no job are a job too.
type job struct {
	key     uint64
	hinted  bool // its user has said that its nodes wait for each other
	enclave *Enclave
	members []*Node
	due     clock.Time // the earliest of its members'

	states states    // summed over its members
	events [2]events // over about one sample, and over several
	faded  clock.Time
	peaks  peaks

	stir     float32 // how far its members' wants have moved, in all, since all were last renewed
	woken    clock.Time
	lockstep bool // its nodes are taken to wait for each other, so their shares are weighted
}

// states is how a node stands.
type states [stateCount]float32

const (
	statePinned = iota
	stateDipping
	stateOutgrown // pinned above the level at which it was last free
	stateDraw
	stateCrest
	stateGap
	stateOftenPinned
	stateUnused
	stateBound
	stateTrend
	stateJitter
	stateLately
	stateAim
	stateGapApart // how far its gap is from the others'
	stateWaits
	stateWaitsApart
	stateDip // the length of its dips, in seconds
	stateDipApart
	stateLockstep
	stateNeed
	stateCount
)

// events are sums over reports, which fade with time.
type events [eventCount]float32

const (
	eventFell = iota // by a step or more
	eventRose
	eventCaught // newly outgrown
	eventChange
	eventMoved // weighs eventMovedTo
	eventMovedTo
	eventCount
)

// join counts a node among the job's.
func (j *job) join(n *Node) {
	if len(j.members) == 0 {
		j.states = states{}
	}
	n.job, n.rank, n.counted = j, len(j.members), states{}
	j.members = append(j.members, n)
}

// count brings a member's part in the sums up to date.
func (j *job) count(n *Node) {
	h, r := &n.history, &n.history.last
	dip := float32(h.rhythm.dip.mean) / float32(time.Second)
	now := states{
		statePinned: is(r.pinned), stateDipping: is(h.rhythm.dipping), stateOutgrown: is(h.outgrew(r)), stateDraw: r.draw, stateCrest: h.crest,
		stateGap: h.gap, stateOftenPinned: h.pinned, stateUnused: h.unused, stateBound: r.bound, stateLately: h.lately.highest(), stateAim: n.aim, stateTrend: h.trend, stateJitter: h.jitter,
		stateGapApart: abs(h.gap - j.mean(stateGap)), stateWaits: h.waits, stateWaitsApart: abs(h.waits - j.mean(stateWaits)),
		stateDip: dip, stateDipApart: abs(dip - j.mean(stateDip)), stateLockstep: n.lockstep, stateNeed: n.need,
	}
	for k := range now {
		j.states[k] += now[k] - n.counted[k]
	}
	n.counted = now
}

func (j *job) size() float32 { return float32(len(j.members)) }

func (j *job) mean(state int) float32 { return j.states[state] / j.size() }

// turned returns the part of the job's nodes that are not in a dip, or with false the part that are.
func (j *job) turned(dipping bool) float32 { return abs(is(dipping) - j.mean(stateDipping)) }

func (j *job) fade(now clock.Time, sample time.Duration) {
	if now <= j.faded {
		return
	}
	for i, over := range [...]time.Duration{sample * 2 / 3, 4 * sample} {
		kept := fading(now.Sub(j.faded), over)
		for k, v := range &j.events[i] {
			if j.events[i][k] = v * kept; abs(v) < 1e-9 { // numbers near 0 are slow to work with
				j.events[i][k] = 0
			}
		}
	}
	j.faded = now
}

// add takes in one member's newest reading.
func (j *job) add(now clock.Time, n *Node) {
	j.fade(now, n.timing.Sample)
	j.count(n)
	h, r := &n.history, &n.history.last
	change := r.draw - h.before.draw
	moved := is(!r.pinned) * change * change
	one := events{
		eventFell: is(change < -step && !r.pinned), eventRose: is(change > step), eventCaught: is(h.outgrew(r) && !h.outgrew(&h.before)),
		eventChange: change, eventMoved: moved, eventMovedTo: moved * r.draw,
	}
	for i := range j.events {
		for k, v := range &one {
			j.events[i][k] += v
		}
	}
}

// stirred reports whether some members' wants have moved so far that the others should be renewed now.
func (j *job) stirred(now clock.Time) bool {
	if len(j.members) < 2 || abs(j.stir) < stirring*j.size() || now.Sub(j.woken) < j.members[0].timing.Sample/4 {
		return false
	}
	j.stir, j.woken = 0, now
	return true
}

// outgrew reports whether a reading was pinned clearly above the level at which the node was last free.
func (h *history) outgrew(r *reading) bool { return r.pinned && r.draw > h.known+r.error }
