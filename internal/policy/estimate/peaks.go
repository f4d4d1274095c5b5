package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A swing that fits the sensor's window reads as a steady draw, under the bound, though its peaks are cut off. No reading says how high they
// are, so a forecast of them drifts. But a job's mean draw follows its bound up to the peaks, by the part of the time that they take, and no
// further. So such a job's setting is raised in rounds until the draw stops following, and is then put where that line has its knee.

const (
	// A round is measured for peakRound, after its setting has landed. Less, or a shorter peakStride, is lost in the noise of a small job.
	peakRound, peakStride = time.Second, 0.03
	// Peaks are worth their watts if they take more than about worthwhileDuty of the time. They are first taken to last usualDuty.
	worthwhileDuty, usualDuty, mostDuty = 0.45, 0.7, 0.9
	// A search begins once draws have followed their bounds by leastFollowed, and are leastGap under them. Less begins more of them for nothing.
	leastFollowed, leastGap = 0.3, 0.025
	// A forecast can follow a job whose draw moves by slowSwing in a round trip. Less gives up searches for the ripple of a fast swing.
	slowSwing = 0.04
	// A fast swing's peak may fill a window now and then, so a pinned reading counts only as pinnedWeight of one that rules such a swing out.
	pinnedWeight = 0.3
	// Draws surely follow their bounds if their changes have a correlation of sureCorrelation, or of cutCorrelation in a job that was steady.
	sureCorrelation, cutCorrelation = 0.97, 0.88
	// A knee is looked for again once in roundsPerSearch, at the same time in all enclaves.
	roundsPerSearch = 4
	// After mostDescents strides down in a row, the swing is taken to have ended.
	mostDescents = 3
)

// peaks is that search, for one job.
type peaks struct {
	reach    float32 // the setting that it has got to; 0 while there is no search
	borneOut bool    // the draw has followed the bound in some round of it; on a sluggish device, in the last that moved it
	found    bool    // that is the knee
	duty     float32 // the slope of the line
	offset   float32 // on the line, a bound is this much above its draw over the duty; 0 unless the last raise was all on it
	descents int
	round    int
	moved    clock.Time // when reach last did

	smooth, lagging float32 // the job's draw over about a round trip, and that over another

	readings, draws, bounds, tops, plain float32 // sums over the round's later part. plain counts the readings that looked like no such swing
	draw, bound                          float32 // the means of the round before
}

// followPeaks takes in the node's newest reading.
func (n *Node) followPeaks(now clock.Time) {
	h, j, p, trip := &n.history, n.job, &n.job.peaks, roundTrip(n.timing)
	if j.key == 0 || n.timing.Window == 0 {
		return
	}
	landing, at := trip+min(trip, peakRound/4), now.Sub(0)+j.enclave.cycle.ahead
	length := landing + peakRound
	if p.reach == 0 && trip > peakRound { // a slow search has no time to wait for its first round
		length = peakRound
	}
	if round := int(at / length); round != p.round {
		before := p.reach
		if p.round = round; p.readings > j.nodes/2 {
			p.endRound(j, trip > peakRound)
		}
		if p.readings, p.draws, p.bounds, p.tops, p.plain = 0, 0, 0, 0, 0; p.reach != before {
			p.moved = now
			j.republish(now)
		}
	}
	if isSlow(n.timing) && p.isRefuted(&j.census) || p.reach > 0 && j.followsForWaits(now) {
		p.reach, j.recent[2][sumFollowed] = 0, 0
		j.republish(now)
	}
	weight := min(h.last.count*float32(n.timing.Sample)/float32(trip)/j.nodes, 1)
	p.smooth += weight * (h.last.meanDraw - p.smooth)
	if p.lagging += weight * (p.smooth - p.lagging); now.Sub(h.began) < 2*trip { // a job's start is no swing
		p.smooth, p.lagging = j.census.draw, j.census.draw
	}
	if r := &h.last; at%length >= length-peakRound && now.Sub(max(h.began, p.moved)) > trip {
		p.readings, p.draws, p.bounds, p.tops = p.readings+r.count, p.draws+r.count*r.meanDraw, p.bounds+r.count*r.meanBound, p.tops+r.count*h.top
		p.plain += r.count * n.plainness()
	}
}

// isRefuted reports whether a search's first raise has landed, and the draw has not followed it. A slow round is too long to wait for its end.
func (p *peaks) isRefuted(c *census) bool {
	return p.reach > 0 && !p.borneOut && c.bound > p.bound+2*peakStride && c.draw < p.draw+leastNews
}

// followsForWaits reports whether the job's draws follow its bounds because its nodes have held each other back, and not for any peaks.
func (j *job) followsForWaits(now clock.Time) bool {
	return j.stride.leaps || j.inLockstep() && j.stride.wasUsed(now)
}

// plainness returns how far, from 0 to 1, the node's newest readings reach its bound, or swing slowly enough for a forecast to follow them.
// One node's readings of a fast swing beat against its sensor, and look like a slow one. The job's mean does not, where a round holds enough readings to tell.
func (n *Node) plainness() float32 {
	h, p := &n.history, &n.job.peaks
	switch {
	case roundTrip(n.timing) <= peakRound:
		return max(h.last.atBound*pinnedWeight, is(abs(p.smooth-p.lagging) > slowSwing))
	case h.jitter > step:
		return 1
	case p.reach == 0:
		return is(h.last.bound-n.limits.lately.highest() < h.last.error+leastNews)
	}
	return is(h.last.pinned && h.before.pinned)
}

// endRound moves the reach. A wrong guess lasts so long on a slow device that a search begins there only if draws have moved with nothing but their bounds.
func (p *peaks) endRound(j *job, slow bool) {
	draw, bound, long := p.draws/p.readings, p.bounds/p.readings, &j.recent[2]
	pushed, followed, offset := bound-p.bound, draw-p.draw, p.offset
	slope, sure := followed/pushed, long[sumFollowed] > sureCorrelation*sqrt(long[sumPushed]*long[sumFreeMoved])
	fell := followed < -peakStride/2
	faded := followed < min(pushed, 0)-peakStride/2 // the peaks themselves have fallen, and a search cannot keep up with that
	p.test(pushed, followed, isSluggish(j.members[0].timing))
	again := p.round%roundsPerSearch == 0
	switch p.draw, p.bound, p.offset = draw, bound, 0; {
	case p.plain > p.readings/8+is(sure)*p.readings/4, slow && p.reach == 0 && (!sure || abs(followed) > mostDuty*abs(pushed)+leastNews), p.descents >= mostDescents, abs(followed) > abs(pushed)+peakStride, faded:
		p.reach, p.descents = 0, 0
	case p.reach == 0:
		if drewMore := p.tops/p.readings-draw > leastGap; slow && drewMore || !slow && !fell {
			p.begin(long, slow)
		}
	case !p.borneOut: // the demand had only happened to move with the bound
		p.reach, long[sumFollowed] = 0, 0
	case bound < min(p.reach, 1)-peakStride && abs(pushed) < peakStride && !again: // the sharing holds it under its reach, which may still be above the knee
		p.reach, p.found = min(p.reach, bound+dipDepth), false
	case p.found || abs(pushed) < peakStride/2:
		if p.found = !again; again {
			p.reach = bound - peakStride
		}
	case pushed < 0 && slope < worthwhileDuty/2: // it is still above the knee
		p.reach, p.descents = bound+2*pushed, p.descents+1
	case pushed < 0:
		p.reach, p.descents, p.duty = bound-pushed+peakStride, 0, clamp(slope, min(p.duty, usualDuty), mostDuty)
	case slope > max(worthwhileDuty, p.duty*0.7) && bound < 1-peakStride/2: // it is still under the knee
		p.reach, p.duty = bound+min(2*pushed, 2*dipDepth), clamp(slope, p.duty*0.9, mostDuty)
		p.offset = bound - pushed - (draw-followed)/p.duty
	case slope < worthwhileDuty/2 && offset != 0: // the raise before had passed it
		p.reach, p.found = min(offset+draw/p.duty, bound), true
	default:
		p.reach, p.found = min(bound-pushed+max(followed, 0)/p.duty, bound), true
	}
}

// begin starts a search if the job has drawn more than it does, or has that much room under its peaks.
func (p *peaks) begin(long *sums, slow bool) {
	if gap := p.bound - p.draw; long[sumFollowed] > leastFollowed*long[sumPushed] && gap > leastGap && long[sumPushed] > step*step {
		lost := max((p.tops/p.readings-p.draw)/usualDuty, gap*(1+is(slow)/2))
		p.reach, p.duty, p.found, p.borneOut = p.bound+clamp(lost, 2*peakStride, 2*dipDepth), usualDuty, false, false
	}
}

// cutOffPeaks begins a search if a job's draws have fallen with its bounds, as it was cut to its plateau. It reports whether it has.
func (j *job) cutOffPeaks(now clock.Time, t datasheet.Timing) bool {
	c, long, lost := &j.census, &j.recent[2], j.plateau.height-j.census.draw
	follows := long[sumFollowed] > max(leastFollowed*long[sumPushed], cutCorrelation*sqrt(long[sumPushed]*long[sumFreeMoved]))
	cut := long[sumPushed] >= j.nodes*lost*lost/2   // its bounds have moved enough to explain that
	burst := now.Sub(j.motion.climbed) < Horizon(t) // it rose after the cut was ordered
	if !follows || !cut || burst || long[sumFollowed] > mostDuty*long[sumPushed] || c.pinned > 0 || lost < leastGap || lost > 2*dipDepth {
		return false
	}
	reach := c.bound + lost/usualDuty
	if long[sumFollowed] > worthwhileDuty*long[sumPushed] { // they may have been cut off before that, too
		reach += shallowFall
	}
	j.peaks = peaks{reach: reach, duty: usualDuty, round: j.peaks.round, moved: now, draw: c.draw, bound: c.bound}
	return true
}

// test takes in how far a round has moved the bound and the draw.
func (p *peaks) test(pushed, followed float32, everyMove bool) {
	if abs(pushed) >= peakStride/2 && (!p.borneOut || everyMove) {
		p.borneOut = followed*pushed > 0 && abs(followed) > leastNews
	}
}

// atPeaks returns the want of a node whose job's peaks are being looked for, unless the node has fallen far under them.
// It rests a stride lower, in case the knee was put too high.
func (n *Node) atPeaks(now clock.Time, want float32) float32 {
	switch p := &n.job.peaks; {
	case p.reach <= 0 || n.limits.lately.highest() < p.draw-dipDepth:
		return want
	case n.history.last.pinned && n.history.jitter < step:
		return max(want, p.reach)
	default:
		return p.reach - is(n.rests(now))*peakStride
	}
}
