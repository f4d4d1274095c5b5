package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A throttled parallel job can read just like one that has enough: all nodes but the slowest wait, and so draw a little under their
// settings. Raising the pinned ones only makes others the slowest. So the networks can hold such a job down for good, and the fourth
// guard raises it as a whole: by a small step, and then by ever larger ones while its draw follows.
//
// Such a job always has a pinned node, and its settings hold its draw still. Only jobs that look like that are tried, which makes
// trials cheap. One that begins within trialGap of a rise has offered a quarter of the range after three rounds, and most of it after four.
// Trials go by the root leader's clock and by the whole job's draw, so its enclaves agree with no message of their own.

const (
	trialGap = 8 * time.Second
	// firstRaise is that of a trial's first round, and each later one is growth times the last.
	firstRaise, growth = 0.02, 3
	// followedPart of a raise must be drawn for another round to follow.
	followedPart = 0.6
	// A job is tried if its draw has stayed within stillDraw, is within tightGap of its bound, and leastPinned of its readings were pinned.
	stillDraw, tightGap, leastPinned = 0.025, 0.04, 0.02
)

// trials is what a job keeps of them.
type trials struct {
	still    stand
	pinned   float32 // a running mean of the part of its nodes that are
	count    uint64  // of the trialGaps that had passed at its last step
	raise    float32 // of the present round; 0 between trials
	roundEnd clock.Time
	gain     gain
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

func (g gain) follows(raise float32) bool { return g.highest-g.before > followedPart*raise }

// trial is a node's part in a round.
type trial struct {
	offered float32 // 0 if it has none
	gain    gain
}

// tried returns the least that the node wants for a trial. The first raise lasts only as long as a probe, and none outlasts a fall.
func (n *Node) tried() float32 {
	t, r, j := &n.trial, &n.last, n.job
	if j.raise == firstRaise && j.phase != probing || r.pinned == 0 && r.draw < t.gain.before-dipDepth {
		return 0
	}
	return min(t.offered, 1)
}

// try ends a round, or begins a trial, if one is due. It is called some seconds after the last time.
func (j *job) try(now clock.Time, since float32) {
	draw, pinned := j.all[toldDraw], j.all[toldPinned]
	if j.apart.Nodes > 0 {
		draw, pinned = j.sent.Draw+j.apart.Draw, j.sent.Pinned+j.apart.Pinned
	}
	j.still.level = toward(j.still.level, draw, squash(since, 2*j.device.lap+1))
	j.still.note(now, draw, stillDraw)
	j.pinned, j.gain.highest = toward(j.pinned, pinned, squash(since, 1)), max(j.gain.highest, draw)
	count := uint64(now.Sub(0)+j.enclave.supply.Ahead) / uint64(trialGap)
	switch {
	case j.raise > 0 && now >= j.roundEnd:
		raise, followed := j.raise, j.key != 0 && j.gain.follows(j.raise)
		j.beginRound(now, draw, growth*raise, func(n *Node) bool {
			return n.trial.offered > 0 && n.trial.offered < 1 && (followed || j.key == 0 && n.trial.gain.follows(raise))
		})
	case j.raise == 0 && count != j.count && j.phase == probing && len(j.members)+j.apart.Nodes > 1:
		j.beginRound(now, draw, firstRaise, func(n *Node) bool { return n.timing.HasTimer() && n.isLive(now) && n.mayBeHeld(now) })
	}
	j.count = count
}

// mayBeHeld judges a node with no job by itself, since nobody knows which others it may wait for.
func (n *Node) mayBeHeld(now clock.Time) bool {
	j, r := n.job, &n.last
	if j.key == 0 {
		return r.draw > idleWant && r.bound-r.draw < tightGap && n.past.crests[0]-n.past.trough < 2*stillDraw
	}
	return j.pinned > leastPinned && j.all[toldBound]-j.all[toldDraw] < tightGap && seconds(now.Sub(j.still.since)) > max(j.device.lap, 1)
}

// beginRound raises some of the job's nodes, for long enough that a cut can pay for it and a whole reading can show it.
func (j *job) beginRound(now clock.Time, draw, raise float32, takesPart func(*Node) bool) {
	j.raise, j.gain, j.roundEnd = 0, gain{draw, draw}, now.Add(j.device.round)
	for _, n := range j.members {
		if r := &n.last; takesPart(n) {
			n.trial, j.raise = trial{max(n.trial.offered, r.bound) + raise, gain{r.draw, r.draw}}, raise
		} else {
			n.trial = trial{}
		}
	}
}
