package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// The nodes of a job in lockstep that always wait need fewer watts than the rest for the same speed. So while the job is throttled, their
// shares are lowered and the others' raised until none waits. Waits are measured in every job, since their pattern is evidence of lockstep.

const (
	// Waits are compared over periods of waitPeriod and a round trip. Less follows sooner, and takes more chance for a pattern.
	waitPeriod = 1500 * time.Millisecond
	// A node is taken to draw waitDepth under its bound while it waits, and at least shallowestWait.
	waitDepth, shallowestWait = 0.25, 0.03
	// A period shows nothing unless the nodes were throttled for leastThrottled of it, and under their bounds for less than mostWaiting of that.
	leastThrottled, mostWaiting = 0.25, 0.6
	// Shares first move once the pattern of waits lasts by leastLasting. Less moves more of them for noise.
	leastLasting = 0.25
	// A node's extra moves by a part of what would end its wait. That part is mostGain at first, and fades to leastGain as the pattern does.
	mostGain, leastGain, gainKept = 0.8, 0.1, 0.8
	// In each period an extra also goes sizePull of the way to what its node's size suggests, or else loses extraLeak of itself.
	sizePull, extraLeak = 0.5, 0.004
	// Each period keeps proofKept of the proof of a pattern.
	proofKept = 0.95
	// An extra stays within mostExtra.
	mostExtra = 0.25
)

// balance is what a job's waits have shown.
type balance struct {
	began   clock.Time // the present period
	periods float32    // that have shown something
	bound   float32    // about the mean of its nodes' latest, without their extras
	gain    float32    // 0 while waits move no watts

	// In the last periods: how far the nodes' waits differed, how alike their pattern stayed, and how well it fitted their sizes.
	uneven, lasting, fitting float32
	proof                    float32 // the most that it has lasted. That fades slowly, since shares that are right hide the pattern
}

// surelyWaits reports whether more than a network says that the job is in lockstep. Only that may loosen a limit, or make shares unequal.
func (j *job) surelyWaits() bool { return j.together.hinted || j.arrivals.bySize || j.balance.gain > 0 }

// waits is one node's part in that.
type waits struct {
	readings, throttled, waited float32 // in this period: all its readings, those under a steady bound that it wanted more than, and about how many of those showed it waiting
	excess, usual               float32 // how much more it waited than its job's nodes did on average, in the last period and in the last few
	extra                       float32 // as in Node
}

// countWaits takes in the node's newest readings.
func (n *Node) countWaits(now clock.Time) {
	r, w, j, b := &n.history.last, &n.waits, n.job, &n.job.balance
	bound := r.meanBound / (1 + w.extra)
	b.bound += (bound - b.bound) * min(2/j.nodes, 1)
	if j.key == 0 || j.nodes < 2 {
		return
	}
	w.readings += r.count
	// A bound that follows the node's want says more of the forecasts than of waits.
	lack := shallowestWait*is(!isSlow(n.timing)) + rounding
	short := j.median > bound+lack || n.Want > n.watts(r.meanBound+lack)
	if short && r.unsteady < step && abs(r.bound-r.meanBound) < step {
		// A node with more watts than the others may read under its bound for that alone.
		gap, free := max(min(bound, b.bound)*(1+w.extra)-r.meanDraw, 0), 1-r.atBound
		waited := min(gap/waitDepth, free)
		if n.timing.Window == 0 {
			waited = free * is(gap > shallowestWait*free)
		}
		w.throttled, w.waited = w.throttled+r.count, w.waited+r.count*waited
	}
	if now.Sub(b.began) >= waitPeriod+roundTrip(n.timing) {
		b.began = now
		j.rebalance(now)
	}
}

// rebalance ends a period.
func (j *job) rebalance(now clock.Time) {
	b, first := &j.balance, j.balance.gain == 0
	telling, again := j.compareWaits()
	switch {
	case !j.inLockstep():
		b.gain = 0
	case telling && first:
		b.gain = mostGain * is(b.lasting >= leastLasting)
	case telling: // the step before was too short if the pattern is still there, and too long if it has turned over
		b.gain = clamp(b.gain*gainKept*exp(again), leastGain, mostGain)
	}
	pull, level := is(j.sizes.comparisons > 0 && j.surelyWaits())*max(sizePull, is(first)), max(j.median, j.census.top, waitDepth)
	for _, n := range j.members {
		w := &n.waits
		excess := w.excess
		if first {
			excess = w.usual
		}
		extra := w.extra*(1-extraLeak) - is(telling)*b.gain*clamp(excess, -dipDepth, dipDepth)
		extra += pull * (n.size*n.whole(level)/level - extra)
		if n.isCappedByExtra() {
			extra = 0
		}
		if extra = is(j.inLockstep()) * clamp(extra, -mostExtra, mostExtra); extra != w.extra {
			w.extra = extra
			j.republish(now)
		}
	}
}

// isCappedByExtra reports whether the node has drawn its bound throughout the period, and only its lowered share keeps that under
// its highest setting. The job's other nodes then have all that they can take, so none would ever wait and put that right.
func (n *Node) isCappedByExtra() bool {
	h := &n.history
	return n.waits.extra < 0 && h.last.bound > 1+n.waits.extra-fine && h.last.at.Sub(h.freed) > waitPeriod
}

// compareWaits reports whether a period has shown anything, and how like the last one's its pattern is. It begins the next.
func (j *job) compareWaits() (telling bool, again float32) {
	var waited, throttled float32
	for _, n := range j.members {
		w := &n.waits
		waited, throttled = waited+w.waited/max(w.readings, 1), throttled+w.throttled/max(w.readings, 1)
	}
	b := &j.balance
	telling = waited > 0 && waited < mostWaiting*throttled && throttled > leastThrottled*j.nodes
	b.periods += is(telling)
	var last, lasting, fitting likeness
	for _, n := range j.members {
		w := &n.waits
		if telling {
			excess := (w.waited - w.throttled*waited/throttled) / max(w.readings, 1)
			last.add(excess, w.excess)
			lasting.add(excess, w.usual)
			w.excess, w.usual = excess, w.usual+(excess-w.usual)/min(b.periods, 4)
			fitting.add(w.usual, -n.size)
		}
		w.readings, w.throttled, w.waited = 0, 0, 0
	}
	if telling {
		b.uneven, b.lasting, b.fitting = (b.uneven+sqrt(last.ones/j.nodes))/2, (b.lasting+lasting.cosine())/2, fitting.cosine()
	}
	b.proof = max(b.proof*proofKept, b.lasting)
	return telling, last.cosine()
}

// likeness compares two patterns.
type likeness struct{ ones, others, both float32 }

func (l *likeness) add(one, other float32) {
	l.ones, l.others, l.both = l.ones+one*one, l.others+other*other, l.both+one*other
}

// cosine is 1 if they are alike, and -1 if they are opposite.
func (l *likeness) cosine() float32 { return l.both / sqrt(l.ones*l.others+1e-20) }
