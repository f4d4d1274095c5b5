package thrift

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// Deliberation is how long the level takes to settle after a change. A write that was made sooner might need another.
const Deliberation = 150 * time.Millisecond

const (
	// A node with plenty of writes in hand may spend them on crumbs and on spare watts.
	plenty = 4
	// No smaller move is made.
	leastCost = 0.003
	// The part of a raise above the node's want counts so far.
	spareWorth = 0.65
	// A cut waits for Deliberation, and for a turn more with each halving of its size.
	turn = 60 * time.Millisecond
)

const (
	// A job's raise or cut must be worth so much, and as much more as is dear if it takes the last write in hand. Nothing is added from rich writes on.
	raiseCost, raiseDear, cutCost, cutDear, rich = 0.028, 0.1, 0.035, 0.25, 5.5
	// A gap of so much of the ranges of all the machine's nodes is worth a job's last write, since a few of those would break `reuse`.
	// It must have lasted for owedBeats, unless the job is low. Any other keeps its writes, since the level mostly comes back.
	owedGap, owedBeats = 0.015, 6
	// One node's move must be worth so many times as much.
	alone = 3
	// The part of a move that brings a node towards the others of its job counts evening times more. Their unevenness counts as a gap of unevenWorth times that.
	evening, unevenWorth = 2.4, 3
	// A gap that has just opened counts freshDoubt less. In a beat it comes to have lasted by lastedGain.
	freshDoubt, lastedGain = 0.35, 0.44
	// A raise of over this is urgent.
	urgent = 0.2
	// No piece of a raise is less than leastPiece of it, or than lastPiece if it takes the last write.
	leastPiece, lastPiece = 0.24, 0.45
	// Even in a lasting shortage, no cut of less than this takes a node's last write. The more it has in hand, the less is enough.
	// An idle node is the thriftier, since its next job will need its writes.
	lastCut, lastIdleCut = 0.06, 0.4
	// A cut that leaves no write for another takes this much more of a node that is short anyway, for raises that are asked for a moment later.
	lastSlack = 0.01
	// A node is cut only if it could be raised again this soon, or if its job has so much too much.
	refill, glut = 12 * time.Second, 0.15
)

// terms say which moves of a job's nodes are worth a write. A parallel job gains nothing from watts that only some
// of its nodes have, so they are priced alike and move together. One moves by itself only if it is far from its share.
type terms struct {
	setting    float32 // its nodes' mean
	gap        float32 // how far their shares are above that, counting less while that is new
	lasted     float32 // a running mean of gap
	beats      float32 // for which that has been worth a raise with plenty of writes
	uneven     float32 // how far their gaps differ
	raise, cut float32 // what a move must be worth
}

// age is called on each beat.
func (t *terms) age() {
	t.lasted, t.beats = toward(t.lasted, t.gap, lastedGain), (t.beats+1)*is(t.gap > raiseCost)
}

// Weigh must follow each change of the nodes' Settings or Shares, before their moves are judged.
func (e *Enclave) Weigh(now clock.Time) {
	for _, j := range e.jobs {
		t, each, credit := terms{lasted: j.terms.lasted, beats: j.terms.beats}, 1/float32(len(j.members)), float32(0)
		for _, n := range j.members {
			t.setting, t.gap, credit = t.setting+each*n.part(n.Setting), t.gap+each*n.gap(), credit+each*n.Budget.wealth(now)
		}
		for _, n := range j.members {
			t.uneven += each * unevenWorth * abs(n.gap()-t.gap)
		}
		t.gap = toward(t.gap, clamp(t.lasted, min(t.gap, 0), max(t.gap, 0)), freshDoubt)
		dear := dearth(max(credit, 1), rich)
		if t.raise = raiseCost + raiseDear*dear; t.beats >= owedBeats || j.priority == power.Low {
			t.raise = min(t.raise, max(owedGap/j.size, raiseCost))
		}
		// A lasting shortage makes cuts free, so that priorities hold.
		t.cut = cutCost*(1-ramp(e.shortage, 0.2, 0.7)) + cutDear*dear*(1-ramp(e.shortage, 0.4, 0.6))
		j.terms = t
	}
}

// WorthRaise reports whether a raise to some setting is worth a write now.
func (n *Node) WorthRaise(now clock.Time, to power.Watts) bool {
	t, from, credit := &n.job.terms, n.part(n.Setting), n.Budget.wealth(now)
	size := n.part(to) - from
	switch {
	case size < leastCost || credit < 1:
		return false
	case n.job.isBlind() && size < urgent: // its first readings will most likely call for another
		return false
	case !n.hasMargin(from) && n.hasMargin(n.part(to)):
		return true
	case n.Setting >= max(n.Peak, n.Want) && (credit < plenty || n.taken == 0): // or an idle machine, or one that has yet to be read, would spend its writes on spare watts
		return false
	}
	wanted := n.part(min(max(n.Want, n.Setting), to)) - from
	worth := toward(wanted, size, spareWorth) + evening*clamp(-n.ahead(), 0, size)
	return worth >= t.raise*alone || max(t.gap, t.uneven)*worth/size >= t.raise && size > t.raise/3
}

// IsUrgent reports whether the node's raise should go before others, since it is large or holds up a whole job.
func (n *Node) IsUrgent() bool { return n.gap()+max(-n.ahead(), 0) > urgent }

func (n *Node) gap() float32 { return n.part(n.Share) - n.part(n.Setting) }

// IsCrumb reports whether a raise to some setting leaves the node too far under its Share to be made yet.
func (n *Node) IsCrumb(now clock.Time, to power.Watts) bool {
	from, dear := n.part(n.Setting), dearth(max(n.Budget.wealth(now)-0.5, 1), plenty)
	return n.part(to)-from < max(leastPiece, lastPiece*dear)*min(n.part(min(n.Share, n.Stage()))-from, toward(0.4, 1, dear))
}

// Cut returns the watts that the node should give up, if another waits for them. It is 0 if that is not worth a write now.
// The wait lets the largest cuts go first, and the others only if watts are still short.
func (n *Node) Cut(now clock.Time) (watts power.Watts, wait time.Duration) {
	t, size := &n.job.terms, n.part(n.Setting)-n.part(n.Share)
	if n.Share >= n.Setting || n.Budget.wealth(now) < 1 || (size < glut || n.job.idles) && !n.Budget.Affords(now.Add(refill), 2) {
		return 0, 0
	}
	worth := (size + evening*clamp(n.ahead(), 0, size)) / alone
	if size > t.cut/3 {
		worth = max(worth, -t.gap, t.uneven)
	}
	if worth < t.cut || size < toward(lastCut, lastIdleCut, is(n.job.idles))*dearth(n.Budget.wealth(now), plenty) {
		return 0, 0
	}
	size += lastSlack * is(n.Share < n.Want) * dearth(max(n.Budget.wealth(now)-1, 1), plenty)
	return power.Watts(math.Ceil(float64(max(size, leastCost) * float32(n.span.Span())))), cutWait(float64(max(worth, size/4)))
}

// LeastForced returns the least that a forced cut should take. A meter or a ramp brings small cuts all the
// time, and those would otherwise cost every node a write. The fewer it has in hand, the more it gives at once.
func (n *Node) LeastForced(now clock.Time) power.Watts {
	return power.Watts((0.02 + 0.13*dearth(max(n.Budget.wealth(now), 1), plenty)) * float32(n.span.Span()))
}

func (n *Node) ahead() float32 { return n.part(n.Setting) - n.job.terms.setting*(1+n.Extra) }

// dearth is 0 with plenty of writes in hand, and 1 with one.
func dearth(credit, plenty float32) float32 {
	lacking := max(plenty-credit, 0) / (plenty - 1)
	return lacking * lacking
}

func cutWait(size float64) time.Duration {
	return Deliberation + time.Duration(max(-math.Log2(size), 0)*float64(turn))
}
