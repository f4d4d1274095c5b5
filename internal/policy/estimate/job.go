package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Job pools what the nodes of one job in one enclave have seen. They turn one after another, and their
// sensors are read at different instants, so the first to show a dip, or its end, speak for the rest until
// those have readings of their own. If the job keeps a rhythm, its nodes do not wait even for the first.
type Job struct {
	Nodes int // that it has in the enclave

	timing datasheet.Timing // of the node that was heard last
	rhythm rhythm
	rises  rises

	// Of the nodes that have followed into this dip: how many, and the sum of their delays.
	followers int
	delays    time.Duration
	spread    time.Duration // over which they followed into the dip before

	// Depths are wants in a dip, as fractions of the peak.
	depth float64 // the lowest reported in this dip
	usual float64 // that of the dip before; 0 if there was none

	next clock.Time // when Advance next has news
}

// Place is where one node comes in its job's turns. The zero value is for a new job.
type Place struct {
	Rank int // among the job's nodes in the enclave, from 0

	rose    rise
	joined  int           // the number of the job's last dip that it was in
	late    time.Duration // how long after the job's turn it reports its own
	erratic bool          // that differed much between its last two dips, or it stayed out of the dip before its last
}

// Hear takes in a change of one node's belief.
func (j *Job) Hear(now clock.Time, p *Place, old, b wire.Belief, t datasheet.Timing) {
	j.timing = t
	if b.Dip != old.Dip {
		j.count(now, p, old)
	}
	depth := math.Ceil(float64(b.Want)/float64(max(b.Peak, 1))/depthStep+0.5) * depthStep
	if b.Dip && depth < j.depth && now.Sub(j.rhythm.fell) < roundTrip(t) {
		j.depth, j.next = depth, now
	}
}

// count takes in a node that has fallen or risen from an old belief.
func (j *Job) count(now clock.Time, p *Place, old wire.Belief) {
	fell, watching := !old.Dip, j.Nodes
	if old.Watch > 0 {
		watching = lookouts(j.Nodes)
	}
	convinced := j.rhythm.risesConvince(j.Nodes)
	turned := j.rhythm.hear(now, fell, j.Nodes, watching)
	if convinced != j.rhythm.risesConvince(j.Nodes) {
		j.next = now
	}
	if turned && fell {
		j.usual, j.depth, j.followers, j.delays, j.next = j.depth, 1, 0, 0, now
	} else if turned {
		j.spread, j.next = 2*j.delays/time.Duration(max(j.followers, 1)), now
	}
	if fell {
		j.rises.learn(now, p.rose, j.Nodes, j.timing)
		j.join(now, p)
	} else {
		p.rose = rise{now, old.Want}
	}
}

// join learns from a node's fall how late it is.
func (j *Job) join(now clock.Time, p *Place) {
	dip, late := j.rhythm.falls, now.Sub(j.rhythm.fell)
	straggles := p.joined < dip && late <= j.spread+roundTrip(j.timing)
	if !j.rhythm.dipping && !straggles { // it is among the first in the next dip
		dip, late = dip+1, 0
	}
	if p.joined == dip {
		return
	}
	if late > 0 {
		j.followers, j.delays = j.followers+1, j.delays+late
	}
	if p.joined > 0 {
		p.erratic, late = (late-p.late).Abs() > roundTrip(j.timing), (late+p.late)/2
	}
	p.erratic = p.erratic || p.joined < dip-1
	p.joined, p.late = dip, late
}

// Advance reports whether what Want returns may have changed since it last said so, and when to ask again.
func (j *Job) Advance(now clock.Time) (changed bool, next clock.Time) {
	if now < j.next {
		return false, j.next
	}
	from, until := j.rhythm.nextTurn(j.timing)
	if now < from {
		j.next, until = from, j.rhythm.turned()
	} else {
		j.next = clock.Never
	}
	if now.Sub(until) < j.spread+trust(j.timing) { // a turn is passing through the nodes
		j.next = min(j.next, now.Add(max(j.timing.Sample/4, lead(j.timing)/8)))
	}
	return true, j.next
}

// Want returns what a node with that belief is likely to want by the time that a change takes effect.
func (j *Job) Want(now clock.Time, p Place, b wire.Belief) power.Watts {
	r, t := &j.rhythm, j.timing
	if !b.Dip && j.rises.doubted(now, p.rose, t) {
		return p.rose.firstPart(b.Want)
	}
	inStep := !p.erratic && p.joined >= r.falls-1
	if r.falls == 0 || r.apart || !inStep {
		return b.Want
	}
	now = now.Add(-j.lateness(p))
	falling, rising := j.turning(now)
	// Readings may still hold part of the level before the dip.
	blurred := r.dipping && j.usual > 0 && now.Sub(r.fell) < t.Window*3/2
	switch {
	case rising && b.Dip:
		return b.Peak
	case falling && blurred:
		return dipped(b, min(j.depth, j.usual+depthStep/2))
	case falling && !b.Dip:
		return dipped(b, j.depth)
	case r.dipping && !isLookout(p.Rank, j.Nodes):
		return b.Want - b.Watch
	default:
		return b.Want
	}
}

// turning reports whether the job's first nodes should have their watts placed for a fall at that time, or for a rise.
func (j *Job) turning(at clock.Time) (falling, rising bool) {
	r, t := &j.rhythm, j.timing
	follows := func(turn clock.Time) bool { return turn.Add(-lead(t)) <= at && at < turn.Add(trust(t)) }
	from, until := r.nextTurn(t)
	falling, rising = follows(r.fell), follows(r.rose)
	switch {
	case from <= at && at < until:
		falling, rising = !r.dipping, r.dipping
	case falling && rising:
		falling, rising = r.dipping, !r.dipping
	}
	return falling && r.dipsLast(t), rising && r.risesConvince(j.Nodes)
}

// lateness returns how long after the job's first nodes a node turns. Up to one sample of the
// spread of their reports is owed to the sensors alone.
func (j *Job) lateness(p Place) time.Duration {
	if j.spread <= j.timing.Sample {
		return 0
	}
	return time.Duration(float64(p.late) * float64(j.spread-j.timing.Sample) / float64(j.spread))
}

// dipped returns a node's want at that depth.
func dipped(b wire.Belief, depth float64) power.Watts {
	return min(b.Want, power.Watts(float64(b.Peak)*depth))
}
