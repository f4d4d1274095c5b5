package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A throttled parallel job can read just like one that has enough: all nodes but the slowest wait, and so draw a little under their
// settings. Raising the pinned ones only makes others the slowest. So the networks can hold such a job down for good, and the fourth
// guard raises it as a whole: by a small step, and then in rounds by ever larger ones, while its draw follows.
//
// Such a job always has a pinned node, and its settings hold its draw still. Only jobs that look like that are tried, which makes
// trials cheap. Each is tried within trialGap, and a small one is offered 8% of its range after two rounds and 80% after four.
// Trials go by the root leader's clock and by the whole job's draw, so its enclaves agree with no message of their own.

const (
	// While watts are scarce, one small job pays for every trial, and they come scarceGaps times less often.
	trialGap, scarceGaps = 8 * time.Second, 4
	// firstRaise suits a job of 16 nodes. The mean draw of a larger one shows a smaller raise. Each later one is growth times the last.
	leastRaise, firstRaise, growth = 0.007, 0.02, 3
	// followedPart of a raise must be drawn for another round to follow.
	followedPart = 0.5
	// A job is tried if its draw has stayed within stillDraw, is within tightGap of its bound, and leastPinned of its readings were pinned.
	stillDraw, tightGap, leastPinned = 0.025, 0.06, 0.02
)

// trials is what a job keeps of them.
type trials struct {
	still    stand
	pinned   float32 // a running mean of the part of its nodes that are
	gaps     uint64  // how many trialGaps had passed at its last step
	round    int     // from 1; 0 between trials
	raise    float32 // in that round
	roundEnd clock.Time
	gain     gain
	slack    float32 // between its bound and its draw, before that round
}

// stand is a level that a draw has stayed near.
type stand struct {
	level float32
	since clock.Time
}

func (s *stand) note(now clock.Time, draw, within float32) {
	if abs(draw-s.level) > within {
		*s = stand{draw, now}
	}
}

// gain is a draw before a round, and the highest in it.
type gain struct{ before, highest float32 }

// trial is a node's part in a round.
type trial struct {
	offered float32 // 0 if it has none
	gain    gain
}

// tried returns the least that the node wants for a trial. The first raise lasts only as long as a probe, and none outlasts a fall.
func (n *Node) tried() float32 {
	t, r, j := &n.trial, &n.last, n.job
	switch {
	case j.round == 1 && j.phase != probing, r.pinned == 0 && r.draw < t.gain.before-dipDepth:
		return 0
	case r.bound-r.draw > dipDepth: // it has enough, or is ahead of the others
		return min(t.offered, r.draw+dipDepth, 1)
	}
	return min(t.offered, 1)
}

// try ends a round, or begins a trial, if one is due. It is called some seconds after the last time.
func (j *job) try(now clock.Time, since float32) {
	draw, pinned, size := j.all[toldDraw], j.all[toldPinned], float32(len(j.members)+j.apart.Nodes)
	if j.apart.Nodes > 0 {
		draw, pinned = j.sent.Draw+j.apart.Draw, j.sent.Pinned+j.apart.Pinned
	}
	j.still.level = toward(j.still.level, draw, squash(since, 2*j.device.lap+1))
	j.still.note(now, draw, stillDraw)
	j.pinned, j.gain.highest = toward(j.pinned, pinned, squash(since, 1)), max(j.gain.highest, draw)
	gaps := uint64(now.Sub(0)+j.enclave.supply.Ahead) / uint64(trialGap)
	switch {
	case j.round > 0 && j.key != 0 && pinned < leastPinned && j.unused() > j.slack+(1-followedPart)*j.raise: // the raise has freed it
		j.beginRound(now, draw, 0, func(*Node) bool { return false })
	case j.round > 0 && now >= j.roundEnd:
		j.beginRound(now, draw, growth*j.raise, func(n *Node) bool { return n.hasFollowed(size) })
	case j.round == 0 && gaps != j.gaps && (gaps%scarceGaps == 0 || !j.enclave.scarce) && j.phase == probing && size > 1:
		raise := float32(firstRaise)
		if j.key != 0 {
			raise = clamp(4*firstRaise/root(size), leastRaise, 2*firstRaise)
		}
		j.beginRound(now, j.still.level, raise, func(n *Node) bool { return n.timing.HasTimer() && n.isLive(now) && n.mayBeHeld(now) })
	}
	j.gaps = gaps
}

func (j *job) unused() float32 { return j.all[toldBound] - j.all[toldDraw] }

// mayBeHeld judges a node with no job by itself, since nobody knows which others it may wait for. A poor sensor would not show its raise.
func (n *Node) mayBeHeld(now clock.Time) bool {
	j, r := n.job, &n.last
	if j.key == 0 {
		return r.error < firstRaise && r.draw > idleWant && max(n.want, r.bound)-r.draw < tightGap && n.past.crests[0]-n.past.trough < 2*stillDraw
	}
	return j.pinned > leastPinned && j.unused() < tightGap && seconds(now.Sub(j.still.since)) > max(j.device.lap, 1)
}

// hasFollowed reports whether the node goes on to another round. Its job has that many nodes in all.
func (n *Node) hasFollowed(size float32) bool {
	t, j := &n.trial, n.job
	g, noise := j.gain, n.last.error/root(size)
	if j.key == 0 {
		g, noise = t.gain, n.last.error/2
	}
	return t.offered > 0 && t.offered < 1 && g.highest-g.before > followedPart*j.raise+noise
}

// beginRound raises some of the job's nodes. If there are none, the trial is over.
func (j *job) beginRound(now clock.Time, draw, raise float32, takesPart func(*Node) bool) {
	round := 0
	for _, n := range j.members {
		if r := &n.last; takesPart(n) {
			n.trial, round = trial{max(n.trial.offered, min(r.bound, r.draw+tightGap)) + raise, gain{r.draw, r.draw}}, j.round+1
		} else {
			n.trial = trial{}
		}
	}
	j.round, j.raise, j.gain, j.slack, j.roundEnd = round, raise, gain{draw, draw}, j.unused(), now.Add(j.device.round)
}
