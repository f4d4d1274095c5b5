package thrift

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// A job whose nodes are all pinned may need a little more, or much more. A raise that is too large takes longer to undo than `reuse`
// allows, and one that is too small leaves no time for another. So the others are cut for the whole guess, but only a few scouts get it.
// The rest rise by a step that would be no great loss. Watts that have settled move in one write, so the scouts' answer comes in time for both sides.

const (
	scoutEvery = 8
	// A step is so much of the ranges of all the machine's nodes, which is a little less than `reuse` allows.
	stageStep = 0.04
	// A smaller part of the machine is raised at once, since too high a guess for it costs the others little.
	stagedJob = 0.25
	// Only a job with so many of its nodes held gets scouts. In any other, nodes wait for each other, and scouts would wait most.
	solid = 0.9
	// Nor does one in an enclave with more turnover than this, where the level changes before a stage could pay.
	calm = 0.1
	// There is time for stages only if they begin with a job's first readings. They end after stageUntil beats in any case.
	stageWithin, stageUntil = 4, 18
	// The scouts' answer stands for so many beats, in which the others are raised.
	trustBeats = 3
)

// stage is a job's part in that.
type stage struct {
	most    float32 // that the nodes may have that are no scouts; 0 for no limit
	proven  float32 // no raise up to this needs scouts
	shown   float32 // the scouts' answer
	trusted float32 // for how many more beats that stands in for the job's readings
}

// followStage begins a stage, or ends it once the scouts have answered.
func (j *job) followStage(now clock.Time, v *view, e *Enclave) {
	s, d := &j.stage, &j.demand
	s.proven, s.trusted = max(s.proven, v.draw), max(s.trusted-1, 0)
	if s.most == 0 {
		most := max(v.bound+stageStep/j.size, s.proven)
		lends := j.priority != power.Low && e.machine.Level < water.TierPeak // others would use what it does not
		if lends && j.size > stagedJob && v.held > solid && d.high > most+clearly/2 && len(j.members) > 1 && len(d.samples) < stageWithin && e.turnover < calm {
			s.most = most
		}
		return
	}
	var count, draw, held float32
	for _, n := range j.members {
		if r := &n.reading; n.scouts && n.isSeen(now) && r.bound > s.most+clearly/2 {
			count, draw, held = count+1, draw+r.draw-n.lead(r.draw), held+r.held(j.scatter)
		}
	}
	switch {
	case count == 0:
		if v.held < solid && v.bound < s.most-stageStep/j.size/2 { // its demand swings, and so would the answer
			*s = stage{proven: max(s.proven, d.high)}
		} else if j.want < s.most || j.beats > stageUntil {
			s.most = 0
		}
	case held > count/2 || draw/count < d.hungryAt-dipDepth:
		*s = stage{proven: max(s.proven, d.high)}
	default:
		draw /= count
		*s = stage{proven: max(s.proven, draw), shown: draw, trusted: trustBeats}
	}
}

// Stage returns the most that the node may be raised to for now. The rest of its Share is kept ready.
func (n *Node) Stage() power.Watts {
	if most := n.job.stage.most; most > 0 && !n.scouts && n.part(n.Share) > most+clearly/2 {
		return n.watts(most)
	}
	return n.span.Max
}
