// Package lockstep plays synchronous jobs: those that advance at their slowest node's pace, so
// that their demand depends on the watts that they get. The simulator, the lab and the baselines
// play them as a run goes on, and the auditor plays them again from the run's settings.
package lockstep

import (
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Tick is how often work clocks advance, counted from time zero.
const Tick = 10 * time.Millisecond

// Bounds gives the most that a node, counted from 0, may draw at the start of a tick.
type Bounds func(node int) float64

// Run is every node's demand in one play of a scenario. While nobody steps it, it is safe for concurrent use.
type Run struct {
	traces     []scenario.Trace
	changes    [][]change    // by node: its demand in synchronous jobs, up to the tick that begins at now
	unhindered [][]change    // likewise, if no node waited
	jobs       []*job        // in the scenario's order; nil for one that is not synchronous
	coming     []*job        // by start
	running    []*job        // their demand in the tick that begins at now is known
	now        time.Duration // the start of the next tick to play
}

// change is a node's demand from the start of a tick on.
type change struct{ tick, demand int32 }

// New returns a run at time zero.
func New(s *scenario.Scenario) *Run {
	r := &Run{traces: s.Traces(1, s.Machine.Nodes), changes: make([][]change, s.Machine.Nodes), jobs: make([]*job, len(s.Jobs))}
	r.unhindered = make([][]change, s.Machine.Nodes)
	for i := range s.Jobs {
		if planned := &s.Jobs[i]; planned.Synchronous() {
			r.jobs[i] = &job{Job: planned}
			r.coming = append(r.coming, r.jobs[i])
		}
	}
	sort.SliceStable(r.coming, func(a, b int) bool { return r.coming[a].Start < r.coming[b].Start })
	r.beginTick()
	return r
}

// Now returns the start of the next tick to play. Demand is known up to that tick's end.
func (r *Run) Now() time.Duration { return r.now }

// Over reports whether no synchronous job is left to play.
func (r *Run) Over() bool { return len(r.coming)+len(r.running) == 0 }

// Step plays one tick.
func (r *Run) Step(bounds Bounds) {
	for _, j := range r.running {
		j.work(bounds)
	}
	r.now += Tick
	r.beginTick()
}

// beginTick starts and ends jobs, and notes each node's demand in the tick that begins now.
func (r *Run) beginTick() {
	for ; len(r.coming) > 0 && r.coming[0].Start <= r.now; r.coming = r.coming[1:] {
		r.coming[0].start(r.traces)
		r.running = append(r.running, r.coming[0])
	}
	running := r.running[:0]
	for _, j := range r.running {
		if r.now >= j.End {
			j.workers = nil
			continue
		}
		running = append(running, j)
		for i := range j.workers {
			w := &j.workers[i]
			if w.updateUnhindered(j, r.now) {
				r.unhindered[w.node] = append(r.unhindered[w.node], change{int32(r.now / Tick), int32(w.unhindered.Demand)})
			}
			if w.updateDemand(j, r.now) {
				r.changes[w.node] = append(r.changes[w.node], change{int32(r.now / Tick), int32(w.demand)})
			}
		}
	}
	r.running = running
}

// Work returns the seconds of work that a job's nodes have done together, or 0 if it is not synchronous.
func (r *Run) Work(job int) float64 {
	if j := r.jobs[job]; j != nil {
		return j.lowest.Seconds() * float64(len(j.Nodes))
	}
	return 0
}

// Span returns the stretch of a node's demand that holds a time. Nodes count from 0.
func (r *Run) Span(node int, at time.Duration) scenario.Span {
	return r.span(r.changes[node], node, at)
}

// Unhindered is Span if no node waited: each demands what it would at its job's lowest work clock.
func (r *Run) Unhindered(node int, at time.Duration) scenario.Span {
	return r.span(r.unhindered[node], node, at)
}

func (r *Run) span(changes []change, node int, at time.Duration) scenario.Span {
	span := r.traces[node].Span(at)
	if span.Job < 0 || r.jobs[span.Job] == nil {
		return span
	}
	j, began := r.jobs[span.Job], at.Truncate(Tick)
	span.Until = min(began+Tick, j.End)
	if began < j.Start || began > r.now { // no work clock has been read for this tick
		return span
	}
	tick := int32(at / Tick)
	next := len(changes)
	if changes[next-1].tick > tick {
		next = sort.Search(next, func(i int) bool { return changes[i].tick > tick })
		span.Until = min(time.Duration(changes[next].tick)*Tick, j.End)
	} else {
		span.Until = min(r.now+Tick, j.End)
	}
	span.Demand = power.Watts(changes[next-1].demand)
	return span
}

// Demand returns a node's demand for a device whose true clock showed zero at time zero.
func (r *Run) Demand(node int, zero clock.Time) func(clock.Time) (power.Watts, clock.Time) {
	return func(at clock.Time) (power.Watts, clock.Time) { return r.Span(node, at.Sub(zero)).On(zero, at) }
}
