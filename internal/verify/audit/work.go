package audit

import (
	"math"

	"wattlease/internal/verify/lockstep"
)

// replayWork plays the synchronous jobs under the record's bounds, which gives the demand that they had.
func (a *auditor) replayWork() *lockstep.Run {
	run, begun := lockstep.New(a.Scenario), make([]int, a.machine.Nodes) // how many of each node's levels have begun
	for at := a.zero; at < a.end && !run.Over(); at = a.instant(run.Now()) {
		run.Step(func(node int) float64 {
			levels := a.levels[node]
			for begun[node] < len(levels) && levels[begun[node]].from <= at {
				begun[node]++
			}
			return float64(levels[begun[node]-1].bound)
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
	aboveIdle := make([]struct{ ideal, demand float64 }, 1+len(w.Scenario.Jobs)) // the idle nodes, then each job
	for at := w.zero; at < w.end && !run.Over(); at = w.instant(run.Now()) {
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
