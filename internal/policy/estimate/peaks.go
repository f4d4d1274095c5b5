package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A swing that fits the sensor's window reads as a steady draw, well under the bound, though its peaks are cut off. No reading says how high
// they are, so a forecast of them drifts. The slope of the draw against the bound does say when they are reached. So such a job's setting
// moves by a stride in each round: up if the draw followed the last move, and otherwise down. It ends by stepping to and fro across the peaks.

const (
	// A round lasts peakRound and two round trips. Less, or a shorter peakStride, is lost in the noise of a small job.
	peakRound, peakStride = time.Second, 0.022
	// Peaks are worth their watts if they take more than about worthwhileDuty of the time.
	worthwhileDuty = 0.45
	// After mostDescents strides down in a row, the swing is taken to have ended.
	mostDescents = 4
)

// peaks is that search, for one job.
type peaks struct {
	reach    float32 // the setting that it has got to; 0 while there is no search
	descents int
	began    clock.Time // the present round

	reports, draws, bounds, plain float32 // sums over its later part. plain counts the reports that looked like no such swing
	draw, bound                   float32 // the means of the round before
}

// followPeaks takes in the node's newest reading. Slow devices are left to the forecast, since their search would take minutes.
func (n *Node) followPeaks(now clock.Time) {
	r, j, p := &n.history.last, n.job, &n.job.peaks
	if j.key == 0 || n.timing.Window == 0 || roundTrip(n.timing) > peakRound {
		return
	}
	into := now.Sub(p.began) - 2*roundTrip(n.timing)
	if into < 0 {
		return
	}
	p.reports, p.draws, p.bounds = p.reports+1, p.draws+r.draw, p.bounds+r.bound
	if p.plain += is(r.bound-n.limits.lately.highest() < step/2+r.error || n.history.jitter > step); into < peakRound {
		return
	}
	before := p.reach
	p.endRound(j)
	if p.began, p.reports, p.draws, p.bounds, p.plain = now, 0, 0, 0, 0; p.reach != before {
		j.moved, j.due, j.enclave.due = true, now, now
	}
}

func (p *peaks) endRound(j *job) {
	draw, bound, long := p.draws/p.reports, p.bounds/p.reports, &j.recent[2]
	pushed, followed := bound-p.bound, draw-p.draw
	switch p.draw, p.bound = draw, bound; {
	case p.plain > p.reports/8, j.inLockstep(), p.descents >= mostDescents, abs(followed) > abs(pushed)+peakStride:
		p.reach, p.descents = 0, 0
	case p.reach == 0:
		p.reach = is(long[sumFollowed] > worthwhileDuty*long[sumPushed] && long[sumPushed] > step*step) * (bound + peakStride)
	case abs(pushed) < peakStride/2: // the sharing, or the highest setting, holds it under its reach
		p.reach = min(p.reach, bound+dipDepth, 1-peakStride)
	case followed/pushed > worthwhileDuty:
		p.reach, p.descents = max(p.reach, bound+peakStride), 0
	default:
		p.reach, p.descents = min(p.reach, bound)-peakStride, p.descents+1
	}
}
