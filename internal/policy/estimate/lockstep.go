package estimate

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A parallel job advances at its slowest node's pace. A node that waits for the others reads low, and if it were cut for that it would
// hold them all up. So no node of such a job wants less than their median, allowing for its size: how much more than the others it draws for the same work.

const (
	// A job's median is found again once it is wrong by medianSlack. Less costs more CPU and writes.
	medianSlack = 0.003
	// A job is taken to be in lockstep once the chance of that passes sure, and until it falls under unsure. Lower ones cost unrelated nodes more.
	sure, unsure = 0.45, 0.2
	// On slow devices it takes a pattern of waits that has lasted by slowProof. Less takes noise for one.
	slowProof = 0.4
	// Sizes are the mean of up to mostComparisons of the nodes' draws, at least comparisonGap apart.
	mostComparisons, comparisonGap = 16, 250 * time.Millisecond
	// A comparison takes a mean draw that has moved by less than leastNews, and no draw further from that than widestSize of it.
	widestSize = 0.15
)

// together is what is known of whether a job's nodes wait for each other.
type together struct {
	hinted, shown bool    // its user has said so, and its readings have
	chance        float32 // by its nodes' latest forecasts
}

func (j *job) inLockstep() bool { return j.together.hinted || j.together.shown || j.arrivals.bySize }

// hearChance takes in one node's forecast that its job is synchronous.
func (j *job) hearChance(chance float32) {
	t := &j.together
	if isSlow(j.members[0].timing) { // a network that learns the blurred waits of a slow sensor takes noise for them too
		chance = sure + j.balance.proof - slowProof
	}
	t.chance += (chance - t.chance) / j.nodes
	t.shown = j.key != 0 && j.nodes > 1 && (t.chance > sure || t.shown && t.chance > unsure)
}

// leastInJob returns the least that a node wants for its job's sake. A slow sensor blurs waits too much to wait for proof of them.
func (n *Node) leastInJob() float32 {
	j := n.job
	return is(j.inLockstep() || j.arrivals.abreast || j.key != 0 && isSlow(n.timing)) * (j.median + n.offset())
}

// offset returns how much more than its job's median the node needs. Until its size is known, its waits stand in for that.
func (n *Node) offset() float32 {
	if n.job.sizes.comparisons == 0 {
		return n.job.median * n.waits.extra
	}
	return n.size * n.whole(n.job.median)
}

// whole returns a part of the node's range, counted from no watts.
func (n *Node) whole(part float32) float32 {
	return part + float32(n.span.Min)/float32(max(n.span.Span(), 1))
}

// noteSide keeps count of the members whose own wants are well above and below the median.
func (j *job) noteSide(n *Node) {
	off := n.want.sum() - n.offset() - j.median
	side := int(is(off > medianSlack) - is(off < -medianSlack))
	j.above, j.below, n.side = j.above+max(side, 0)-max(n.side, 0), j.below+max(-side, 0)-max(-n.side, 0), side
}

func (j *job) medianMoved() bool {
	return j.key != 0 && (2*j.above > len(j.members) || 2*j.below >= len(j.members))
}

// findMedian takes and returns scratch space.
func (j *job) findMedian(wants []float32) []float32 {
	for _, n := range j.members {
		wants = append(wants, n.want.sum()-n.offset())
	}
	slices.Sort(wants)
	j.median = wants[(len(wants)-1)/2]
	for _, n := range j.members {
		j.noteSide(n)
	}
	return wants
}

// sizes is how far a job has got with learning its nodes' sizes.
type sizes struct {
	looked, compared clock.Time
	mean             float32 // of its nodes' whole draws, when it last looked; 0 if one was held back
	comparisons      float32
}

// compareDraws learns sizes from a moment at which no node is held back. A dip will do, so most throttled jobs have some.
func (j *job) compareDraws(now clock.Time, t datasheet.Timing, mean float32) {
	s := &j.sizes
	if now.Sub(s.looked) < t.Sample {
		return
	}
	steady := abs(mean-s.mean) <= leastNews
	s.mean, s.looked = mean, now
	outOfStep := func(n *Node) bool { return abs(n.history.last.whole/mean-1) > widestSize }
	if !steady || now.Sub(s.compared) < comparisonGap || slices.ContainsFunc(j.members, outOfStep) {
		return
	}
	s.comparisons, s.compared = min(s.comparisons+1, mostComparisons), now
	for _, n := range j.members {
		n.size += (n.history.last.whole/mean - 1 - n.size) / s.comparisons
	}
}
