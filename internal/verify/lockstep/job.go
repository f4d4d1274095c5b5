package lockstep

import (
	"cmp"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// job is the work clocks of one synchronous job.
type job struct {
	*scenario.Job
	workers []worker
	abreast []scenario.Phase // of each worker, at the lowest work clock; nil unless the run follows that
	barrier time.Duration    // the next, on the work clocks
	lowest  time.Duration    // of the work clocks
}

// worker is one node of a job.
type worker struct {
	node  int // from 0
	trace *scenario.Trace
	idle  power.Watts
	clock time.Duration // how much of the job's work it has done
	waits bool          // it is at the barrier

	demand power.Watts
	phase  scenario.Phase // the last that was looked up

	// gain is the work of one tick under this demand and bound, which seldom change.
	gain       time.Duration
	gainDemand power.Watts
	gainBound  float64
}

func (j *job) start(traces []scenario.Trace, unhindered bool) {
	if unhindered {
		j.abreast = slices.Repeat([]scenario.Phase{{Demand: -1}}, len(j.Nodes))
	}
	j.barrier, j.workers = j.Sync, make([]worker, len(j.Nodes))
	for i, number := range j.Nodes {
		trace := &traces[number-1]
		j.workers[i] = worker{node: number - 1, trace: trace, idle: trace.Idle(), demand: -1}
	}
}

// updateDemand works out a node's demand in the tick that begins now, and reports whether it has changed.
func (w *worker) updateDemand(j *job, now time.Duration) bool {
	w.waits = w.clock >= j.barrier
	if done := min(w.clock, j.barrier-1); !w.phase.Holds(done, now) {
		w.phase = w.trace.Phase(j.Job, done, now)
	}
	before := w.demand
	w.demand = w.phase.Demand
	if w.waits && j.Wait > 0 {
		w.demand = min(w.demand, j.Wait)
	}
	return w.demand != before
}

// updateUnhindered works out what a worker would demand if it were abreast of the slowest, and reports whether that has changed.
func (j *job) updateUnhindered(worker int, now time.Duration) bool {
	phase := &j.abreast[worker]
	before := phase.Demand
	if !phase.Holds(j.lowest, now) {
		*phase = j.workers[worker].trace.Phase(j.Job, j.lowest, now)
	}
	return phase.Demand != before
}

// work advances the clocks by one tick, and passes the barrier once all have reached it.
func (j *job) work(bounds Bounds) {
	j.lowest = math.MaxInt64
	for i := range j.workers {
		if w := &j.workers[i]; !w.waits {
			w.clock += w.gainUnder(bounds(w.node), j.Curve)
			j.lowest = min(j.lowest, w.clock)
		}
	}
	if j.lowest < j.barrier {
		return
	}
	j.barrier += j.Sync
	for i := range j.workers {
		j.workers[i].clock = j.lowest
	}
}

// gainUnder returns the work that a node does in one tick under a bound.
func (w *worker) gainUnder(bound, curve float64) time.Duration {
	if bound >= float64(w.demand) {
		return Tick
	}
	if bound <= float64(w.idle) {
		return 0
	}
	if bound != w.gainBound || w.demand != w.gainDemand {
		speed := Speed(bound-float64(w.idle), float64(w.demand-w.idle), cmp.Or(curve, 1))
		w.gain, w.gainBound, w.gainDemand = time.Duration(math.Round(speed*float64(Tick))), bound, w.demand
	}
	return w.gain
}

// Speed returns a node's share of its full speed, from the watts above idle that it gets and that it demands.
func Speed(gets, demands, curve float64) float64 {
	if gets >= demands {
		return 1
	}
	return math.Pow(max(gets, 0)/demands, curve)
}
