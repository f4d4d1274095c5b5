package thrift

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

const (
	// A straggler is farBehind the mean bound of its job.
	farBehind = 0.1
	// A node counts as held in part while it is within nearBound of its bound, and nearScatters times its job's scatter.
	nearBound, nearScatters = 0.008, 1.7
)

// view is a job at one beat, in all its enclaves.
type view struct {
	nodes, aim        float32
	seen              bool    // some of its nodes have readings
	draw, bound, held float32 // the means of those
	lowest            float32 // the lowest bound that holds a node back under its share; 1 if none does
}

// straggles reports whether the job's readings say nothing of its demand. While one node awaits its
// raise, thousands may wait for it at their barriers. If those were cut for drawing little, each would then hold up the others.
func (v *view) straggles() bool { return v.lowest < v.bound-farBehind }

// hunger says how surely the job would draw more, if nothing else is known of it.
func (v *view) hunger() float32 { return ramp(v.held, unknownFrom, unknownWidth) }

// held is 1 if the node draws all that it may, and 0 if it is clearly free. In a parallel job whose draws scatter, even the slowest node sometimes waits.
func (r *reading) held(scatter float32) float32 {
	if r.pinned || r.draw == 0 {
		return is(r.pinned)
	}
	return 1 - ramp(r.bound-r.draw, 0, nearBound+nearScatters*scatter)
}

// part returns the enclave's part of the job. A node with no reading counts as drawing nothing.
func (j *job) part(now clock.Time) estimate.Part {
	p, each := estimate.Part{Nodes: len(j.members), Want: j.aim, Top: j.aim}, 1/float32(len(j.members))
	for _, n := range j.members {
		if r := &n.reading; n.isSeen(now) {
			held := r.held(j.scatter)
			p.Draw, p.Slack, p.Pinned = p.Draw+each*r.draw, p.Slack+each*(r.bound-r.draw), p.Pinned+each*held
			p.Lag = max(p.Lag, is(held > 0.3 && r.bound < n.part(n.Share)-clearly)*clamp(1-r.bound+n.lead(r.bound), 0, 1))
		} else {
			p.Unseen += each
		}
	}
	return p
}

func (j *job) look(now clock.Time) view {
	all := j.whole
	if now.Sub(j.heard) >= wire.JobPartLife || all.Nodes == 0 {
		all = j.part(now)
	}
	v := view{nodes: float32(all.Nodes), aim: all.Want, lowest: 1 - all.Lag}
	if seen := 1 - all.Unseen; seen > 0.02 {
		v.seen, v.draw, v.bound, v.held = true, all.Draw/seen, (all.Draw+all.Slack)/seen, min(all.Pinned/seen, 1)
	}
	return v
}
