package estimate

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// A parallel job advances at its slowest node's pace. A node that waits for the others reads low, and if it were cut for that it would
// hold them all up. So no node wants less than its job's median. And the nodes that always wait need fewer watts than the rest for the
// same speed, so their shares are lowered and the others' raised until none waits.

const (
	// A job's median is found again once it is wrong by medianSlack. Less costs more CPU and writes.
	medianSlack = 0.003
	// A node's noise is taken to reach noiseReach times its level's unrest.
	noiseReach = 3
	// A flat node that usually wants lightDepth less than its job's median is not lifted to it. Less would cut more nodes that do wait.
	lightDepth = 0.1
	// Waits are compared over periods of waitPeriod and a round trip. Less follows sooner, and takes more chance for a pattern.
	waitPeriod = 2500 * time.Millisecond
	// A node is taken to draw waitDepth under its bound while it waits.
	waitDepth = 0.25
	// A period in which the nodes were under their bounds for more than mostWaiting of the time had a dip in it, and shows nothing.
	mostWaiting = 0.45
	// Where waits differ by unevenWaits, wants are set at a quantile that is lockstepCaution higher.
	unevenWaits, lockstepCaution = 0.03, 0.2
	// That takes a job whose median has moved by less than mostStrayed in the period.
	mostStrayed = 0.15
	// A node's extra first moves by firstGain of what would end its wait, and in the end by leastGain.
	firstGain, leastGain = 0.7, 0.25
	// A node's extra stays within mostExtra, and loses extraLeak of itself in each period, so that none outlasts its cause.
	mostExtra, extraLeak = 0.25, 0.01
)

// leastInJob returns the least that a node wants for its job's sake. Until the job's nodes have been seen to
// wait unevenly, one that is usually under the rest is simply lighter, and may follow its own noise.
// A slow sensor blurs waits too much to tell the two apart.
func (n *Node) leastInJob(now clock.Time) float32 {
	j, u := n.job, &n.usually
	since, age := now.Sub(max(u.at, n.history.began)), now.Sub(n.history.began)
	u.at, u.off = now, u.off+ratio(since, min(age/3, memory))*(clamp(n.want.sum()-j.median, -dipDepth, dipDepth)-u.off)
	if n.isLight(now) {
		return 0
	}
	if j.balance.lockstep() || isSlow(n.timing) {
		return j.median * (1 + n.waits.extra)
	}
	return j.median + min(u.off, 0) - noiseReach*n.limits.level.unrest
}

// isLight reports whether the node's draw is flat and well under its job's. That of a node which waits would swing.
func (n *Node) isLight(now clock.Time) bool {
	l := &n.limits.level
	flat := l.measured && now.Sub(l.since) > steadyAfter && l.unrest < fine
	return flat && n.usually.off < -lightDepth && !n.job.balance.hinted && !isSlow(n.timing)
}

// usually is how far a node's own want has lately been from its job's median, on average.
type usually struct {
	off float32
	at  clock.Time
}

// noteSide keeps count of the members whose own wants are well above and below the median.
func (j *job) noteSide(n *Node) {
	off := n.want.sum() - j.median
	side := int(is(off > medianSlack) - is(off < -medianSlack))
	j.above, j.below, n.side = j.above+max(side, 0)-max(n.side, 0), j.below+max(-side, 0)-max(-n.side, 0), side
}

func (j *job) medianMoved() bool {
	return j.key != 0 && (2*j.above > len(j.members) || 2*j.below >= len(j.members))
}

// findMedian takes and returns scratch space.
func (j *job) findMedian(wants []float32) []float32 {
	for _, n := range j.members {
		wants = append(wants, n.want.sum())
	}
	slices.Sort(wants)
	median := wants[(len(wants)-1)/2]
	j.median, j.balance.strayed = median, j.balance.strayed+abs(median-j.median)
	for _, n := range j.members {
		j.noteSide(n)
	}
	return wants
}

// balance is what is known of whether a job's nodes wait for each other.
type balance struct {
	hinted  bool       // its user has said so
	uneven  bool       // some nodes waited far more than others in the last period
	periods float32    // how many have been acted on; 0 until the same nodes have waited in two in a row
	began   clock.Time // the present period
	bound   float32    // about the mean of its nodes' latest, without their extras
	strayed float32    // how far its median has moved in this period, in all
	moved   bool       // the members' extras have yet to be published
}

func (b *balance) lockstep() bool { return b.hinted || b.periods > 0 }

// caution returns how much likelier a node should be to have too many watts than too few, since one that lacks them holds up all.
func (b *balance) caution() float32 { return lockstepCaution * is(b.lockstep() || b.uneven) }

// waits is one node's part in that.
type waits struct {
	readings, waited, short float32 // in this period: all its readings, and about how many showed it waiting, and short of its want
	excess                  float32 // how much more of the last period it waited than its job's nodes did on average
	extra                   float32 // as in Node
}

// countWaits takes in the node's newest readings.
func (n *Node) countWaits(now clock.Time) {
	r, w, j := &n.history.last, &n.waits, n.job
	// A node with more watts than the others may read under its bound for that alone.
	j.balance.bound += (r.meanBound/(1+w.extra) - j.balance.bound) * min(2/j.nodes, 1)
	gap := max(min(r.meanBound, j.balance.bound*(1+w.extra))-r.meanDraw, 0)
	w.readings += r.count
	w.waited += r.count * min(gap/waitDepth+is(n.timing.Window == 0 && gap > step), 1-r.atBound)
	w.short += r.count * is(n.Want > n.watts(r.meanBound+fine))
	if j.key != 0 && now.Sub(j.balance.began) >= waitPeriod+roundTrip(n.timing) {
		j.balance.began = now
		j.rebalance(now)
	}
}

// rebalance ends a period. If the same nodes have waited in it as in the one before, it moves watts from those to the others.
func (j *job) rebalance(now clock.Time) {
	var mean, short float32
	for _, n := range j.members {
		w := &n.waits
		w.waited /= max(w.readings, 1)
		mean, short = mean+w.waited/j.nodes, short+w.short/max(w.readings, 1)/j.nodes
	}
	telling := mean < mostWaiting && short > 0.25
	var both, present, last float32
	for _, n := range j.members {
		w := &n.waits
		excess := is(telling) * (w.waited - mean)
		both, present, last = both+excess*w.excess, present+excess*excess, last+w.excess*w.excess
		*w = waits{excess: excess, extra: w.extra}
	}
	b := &j.balance
	if telling { // sensors that are read at different instants disagree about a demand that keeps moving, too
		b.uneven = present > unevenWaits*unevenWaits*j.nodes && b.strayed < mostStrayed
	}
	b.strayed = 0
	alike := both > (0.4+1.3/sqrt(j.nodes))*sqrt(present*last) && present > leastNews*leastNews*j.nodes
	if !telling || !alike && !b.lockstep() {
		return
	}
	// Later steps are smaller, since more of what is left is chance.
	b.periods++
	gain := max(firstGain/sqrt(b.periods), leastGain)
	for _, n := range j.members {
		n.waits.extra = clamp(n.waits.extra*(1-extraLeak)-gain*clamp(n.waits.excess, -dipDepth, dipDepth), -mostExtra, mostExtra)
	}
	b.moved, j.due, j.enclave.due = true, now, now
}
