package estimate

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// A swing may be too quick for the sensor's window. The node then reads under its bound though its peaks are cut off, and each cut to
// its reading would lead to another. Only the slope of the draw against the bound shows that: it is the part of the time that is throttled.
//
// Bounds follow draws too, so the slope takes an experiment. While a job's nodes all read well under their bounds, half of them get
// a little more in one round and the other half in the next. Whatever the demand does meanwhile is the same for both halves.

// peaks is that experiment on one job.
type peaks struct {
	round            int        // the last that was judged
	pushed, followed float32    // how far the turns have moved bounds and draws, summed over nodes.
	bounds, nodes    float32    // the sum of the bounds at which they did, and its count
	resumes          clock.Time // after finding nothing, it waits until then
	slope            float32    // as last measured

	reach     float32 // about how high the peaks are; 0 if there seem to be none
	draw      float32 // the job's mean when the draw last followed
	confirmed clock.Time
}

// rounds is one node's part in the experiment.
type rounds struct {
	number                  int
	count, draws, bounds    float32 // sums over that round's readings
	drawBefore, boundBefore float32 // means over the round before
	spare                   float32 // the bound that it has out of turn, which may be above its want
	knowsBefore             bool
}

func roundAt(at clock.Time, t datasheet.Timing) int {
	return int(uint64(at) / uint64(max(shortestRound, 2*max(t.Window, t.Sample)+t.Settle)))
}

// hasTurn reports whether it is the node's turn for more in a round.
func (n *Node) hasTurn(round int) bool { return (round+n.rank)%2 == 0 }

// push returns how much more a node gets in its turn. The fewer nodes there are to average over, the more it takes.
func (j *job) push(readingError float32) float32 {
	return (step + 2*readingError) * (0.2 + 1/sqrt(j.size()))
}

// experiment returns the node's want with its part in the experiment.
func (n *Node) experiment(now clock.Time, want float32) float32 {
	h, j := &n.history, n.job
	unused := j.mean(stateUnused)
	unexplained := step < unused && unused < deepestSwing && h.unused > step/2 && !h.last.pinned && h.last.draw > dipDepth
	if n.timing.Window == 0 || !unexplained || now < j.peaks.resumes || !n.hasTurn(roundAt(now, n.timing)) {
		n.rounds.spare = h.last.bound * is(now.Sub(h.level.since) > 2*roundTrip(n.timing) && j.peaks.reach == 0)
		return want
	}
	return max(want, n.rounds.spare) + j.push(h.last.error)
}

// followRounds takes in the node's newest reading.
func (n *Node) followRounds(now clock.Time) {
	r, own, p := &n.history.last, &n.rounds, &n.job.peaks
	middle := r.at.Add(-n.timing.Window/2 - time.Duration(r.count-1)*n.timing.Sample/2)
	number := roundAt(middle.Add(-Horizon(n.timing)), n.timing)
	if number > own.number {
		draw, bound := own.draws/max(own.count, 1), own.bounds/max(own.count, 1)
		if sign := 2*is(n.hasTurn(own.number)) - 1; own.knowsBefore && abs(draw-own.drawBefore) < abs(bound-own.boundBefore)+dipDepth {
			p.pushed, p.followed = p.pushed+sign*(bound-own.boundBefore), p.followed+sign*(draw-own.drawBefore)
			p.bounds, p.nodes = p.bounds+(bound+own.boundBefore)/2, p.nodes+1
		}
		*own = rounds{number: number, drawBefore: draw, boundBefore: bound, knowsBefore: own.count > 0 && number == own.number+1 && n.history.unused > step/2}
	}
	own.count, own.draws, own.bounds = own.count+r.count, own.draws+r.count*r.meanDraw, own.bounds+r.count*r.meanBound
	// By then every node has reported since the round ended.
	if judged := roundAt(middle.Add(-Horizon(n.timing)-max(n.timing.Sample, shortestRound/2)), n.timing); judged > p.round {
		p.round = judged
		p.judge(now, n.job, n.timing, r.error)
	}
}

// judge moves the reach towards the bound under which the job is throttled for a little less than half of the time.
func (p *peaks) judge(now clock.Time, j *job, t datasheet.Timing, readingError float32) {
	if now.Sub(p.confirmed) > longMemory {
		p.reach = 0
	}
	push := j.push(readingError)
	if p.pushed < push*j.size()/2 { // there was no experiment, or the sharing left no room for one
		p.pushed, p.followed, p.bounds, p.nodes = p.pushed/2, p.followed/2, p.bounds/2, p.nodes/2
		if now.Sub(p.confirmed) > 2*roundTrip(t)+shortestRound {
			p.reach = clamp(j.mean(stateBound)-push/2, 0, p.reach)
		}
		return
	}
	bound, draw := p.bounds/p.nodes, j.mean(stateDraw)
	before := p.slope
	p.slope = clamp(p.followed/p.pushed, -0.5, 1.5)
	p.pushed, p.followed, p.bounds, p.nodes = 0, 0, 0, 0
	switch {
	case p.slope > 1.1: // the demand has moved by itself
	case p.slope > 0.4 && before <= 0.4 && p.reach == 0 && j.size() < 2*lookoutEvery: // among so few it may have, so it must show again
	case p.slope > 0.4:
		p.reach, p.draw, p.confirmed = max(p.reach, bound+(p.slope-0.45)*3*dipDepth), draw, now
	case p.reach == 0:
		p.resumes = now.Add(longMemory)
	default:
		p.reach = min(p.reach, bound) - (0.4-max(p.slope, 0))*dipDepth
	}
	if p.reach < draw+step/2 {
		p.reach = 0
	}
}

// hidden returns about how high the job's demand swings unseen, or 0 if it has not shown that it does at its present draw.
func (p *peaks) hidden(j *job) float32 { return p.reach * is(j.mean(stateLately) > p.draw-dipDepth) }
