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
	spareWorth = 0.5
	// A cut waits for Deliberation, and for a turn more with each halving of its size.
	turn = 60 * time.Millisecond
)

// terms say which moves of a job's nodes are worth a write. A move is worth its size.
type terms struct {
	raise, cut         float32 // what a move must be worth
	lastRaise, lastCut float32 // and how much more, if it takes the node's last write
	plenty             float32 // the writes in hand from which nothing of that is added
	reserve            float32 // the writes that a cut counts as spent already, so that the node can soon rise again
	crumb              float32 // the least part of a raise that is made while the rest is missing
	// A parallel job gains nothing from watts that only some of its nodes have. So the part of a move
	// that brings a node towards the mean setting of its peers counts evening times more.
	evening, peers float32
}

// farApart is a gap between a job's shares and its settings that may not last.
const farApart = 0.1

// termsOf lets no move wait for long, so that priorities hold. apart and shortage are as in past and Enclave.
func termsOf(pulls *[levers]float32, v *view, apart, shortage float32) terms {
	const slight = 0.03
	cost := func(x float32) float32 { return leastCost + 0.4*x*x*x }
	t := terms{
		raise: cost(pulls[raiseCost]), cut: cost(pulls[cutCost]), lastRaise: cost(pulls[lastRaise]), lastCut: cost(pulls[lastCut]), plenty: 2.5 + 3.5*pulls[saving],
		reserve: 1.5 * pulls[reserve], crumb: 0.9 * pulls[crumb], evening: 8 * pulls[evening] * pulls[evening], peers: v.setting,
	}
	if apart > 1.5 {
		t.raise = min(t.raise, slight)
	}
	if shortage > 0.2+0.6*pulls[patience] {
		t.cut = leastCost * is(shortage < 0.9) // in the end, one node's margin may need a watt or two from each of the others
	}
	return t
}

// WorthRaise reports whether a raise to some setting is worth a write now.
func (n *Node) WorthRaise(now clock.Time, to power.Watts) bool {
	if n.part(to)-n.part(n.Setting) < leastCost {
		return false
	}
	from, wanted, cost := n.part(n.Setting), n.part(min(max(n.Want, n.Setting), to)), n.job.terms.raise
	if !n.hasMargin(from) && n.hasMargin(n.part(to)) {
		cost = 0
	}
	credit := n.Budget.wealth(now)
	if cost > 0 && n.Setting >= max(n.Peak, n.Want) && credit < plenty { // or an idle machine would spend its writes on spare watts
		return false
	}
	return n.affords(wanted-from+spareWorth*(n.part(to)-wanted)+n.job.terms.evening*clamp(-n.ahead(), 0, n.part(to)-from), cost, n.job.terms.lastRaise, credit, 0)
}

// IsCrumb reports whether a raise to some setting leaves the node too far under its Share to be made yet. Its last write must bring most of the way.
func (n *Node) IsCrumb(now clock.Time, to power.Watts) bool {
	from := n.part(n.Setting)
	return n.part(to)-from < max(n.job.terms.crumb, 0.8*dearth(max(n.Budget.wealth(now)-0.5, 1), plenty))*min(n.part(n.Share)-from, 0.4)
}

// Cut returns the watts that the node should give up, if another waits for them. It is 0 if that is not worth a write now.
func (n *Node) Cut(now clock.Time) power.Watts {
	t, size := &n.job.terms, n.part(n.Setting)-n.part(n.Share)
	if n.Share >= n.Setting || !n.affords(size+t.evening*clamp(n.ahead(), 0, size), t.cut, t.lastCut, n.Budget.wealth(now), t.reserve) {
		return 0
	}
	return power.Watts(math.Ceil(float64(max(size, leastCost) * float32(n.span.Span()))))
}

// LeastForced returns the least that a forced cut should take. A meter or a ramp brings small cuts all the
// time, and those would otherwise cost every node a write. The fewer it has in hand, the more it gives at once.
func (n *Node) LeastForced(now clock.Time) power.Watts {
	return power.Watts((0.02 + 0.13*dearth(max(n.Budget.wealth(now), 1), plenty)) * float32(n.span.Span()))
}

func (n *Node) ahead() float32 { return n.part(n.Setting) - n.job.terms.peers*(1+n.Extra) }

func (n *Node) affords(worth, cost, last, credit, reserve float32) bool {
	return credit >= 1 && worth >= cost+last*dearth(credit-reserve, n.job.terms.plenty)
}

// dearth is 0 with plenty of writes in hand, and 1 with one.
func dearth(credit, plenty float32) float32 {
	lacking := max(plenty-credit, 0) / (plenty - 1)
	return lacking * lacking
}

// CutWait returns how long a cut of some size should wait. So the largest go first, and the others only if watts are still short.
func CutWait(size float64) time.Duration {
	return Deliberation + time.Duration(max(-math.Log2(size), 0)*float64(turn))
}
