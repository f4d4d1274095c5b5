package audit

import (
	"math"
	"slices"

	"wattlease/internal/verify/lockstep"
)

// replayWork plays the synchronous jobs under the record's bounds, which gives the demand that they had.
func (a *auditor) replayWork() *lockstep.Run {
	// Most ticks change no node's level, and a look at its levels would wait for memory.
	type place struct {
		until        int64
		begun, bound int32
	}
	run, places := lockstep.NewWithUnhindered(a.Scenario), slices.Repeat([]place{{until: longAgo}}, a.machine.Nodes)
	for at := a.zero; at < a.end && !run.Over(); at = a.instant(run.Now()) {
		run.Step(func(node int) float64 {
			p := &places[node]
			for ; p.until <= at; p.begun++ {
				levels := a.levels[node][p.begun:]
				if p.bound, p.until = levels[0].bound, never; len(levels) > 1 {
					p.until = levels[1].from
				}
			}
			return float64(p.bound)
		})
	}
	return run
}

// dueWork plays the synchronous jobs a second time. Each gets the sum of its nodes' ideals, divided so
// that every node has the same fraction of its demand above idle, and so runs at the same speed.
func (w *sampler) dueWork() *lockstep.Run {
	ideally := *w
	ideally.demand = lockstep.New(w.Scenario)
	run, r := ideally.demand, ideally.replay()
	r.told = true
	aboveIdle := make([]struct{ ideal, demand float64 }, 1+len(w.Scenario.Jobs)) // the idle nodes, then each job
	for at := w.zero; at < w.end && !run.Over(); at = w.instant(run.Now()) {
		for node, demand := range run.Changed() {
			r.nodes[node].Demand = int32(demand)
		}
		r.advance(at)
		clear(aboveIdle)
		for i := range r.nodes {
			n := &r.nodes[i]
			aboveIdle[1+n.Job].ideal += n.Ideal - float64(n.Idle)
			aboveIdle[1+n.Job].demand += float64(n.Demand) - float64(n.Idle)
		}
		run.Step(func(i int) float64 {
			n := &r.nodes[i]
			job := aboveIdle[1+n.Job]
			if job.ideal >= job.demand || job.demand <= 0 {
				return math.Inf(1)
			}
			return float64(n.Idle) + (float64(n.Demand)-float64(n.Idle))*job.ideal/job.demand
		})
	}
	return run
}

// WorkLostPct is the percentage of their due work that jobs did not do. One job's gain does not offset another's loss.
func WorkLostPct(jobs []JobScore) float64 {
	var lost, due float64
	for _, job := range jobs {
		lost += max(job.DueWork-job.Work, 0)
		due += job.DueWork
	}
	if due == 0 {
		return 0
	}
	return 100 * lost / due
}
