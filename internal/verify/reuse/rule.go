// Package reuse is the rule of the reuse promise: how many watts a healthy cluster may owe its
// nodes, and for how long. The auditor applies it to records, and the simulator to its seeds.
//
// A Gauge looks at the nodes every SamplePeriod and sums the looks up in a Tick. A Judge takes the
// ticks in order. They are apart so that the stretches of a long run can be gauged in parallel.
package reuse

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// The ideal is sampled every SamplePeriod, and what is owed at the last sample of each tick.
const (
	SamplePeriod   = 10 * time.Millisecond
	TickPeriod     = 100 * time.Millisecond
	SamplesPerTick = int(TickPeriod / SamplePeriod)
)

// The promise breaks when too much is owed for Within in all, during one healthy Window.
const (
	Within = 10 * time.Second
	Window = 20 * time.Second
)

// reactionTime is what a controller gets on top of its devices' delays, before watts are owed.
const reactionTime = time.Second

// A node's allowance is a share of its highest setting, and a job's a share of its nodes' ranges.
const (
	baseShare      = 0.005
	sharePerSecond = 0.01 // of the delays of the node's device
	jobShare       = 0.08
	slowJobShare   = 0.16 // if some device's delays are longer than slowDelays
	slowDelays     = time.Second
)

// Where devices are ideal and demand is calm, no more than this may go unused throughout Within.
const (
	shortfallShare = 0.005 // of the cap
	jobShortfall   = 150   // watts a node

	calmNoise = 0.1
	calmStep  = 200 * time.Millisecond
)

// Rule is the promise's terms for one machine.
type Rule struct {
	// Memory is how long a node's ideal must stay above its bound before the watts are owed.
	Memory time.Duration

	wiring   *scenario.Wiring
	shares   []float64 // the allowances, as shares of the cap and then of each circuit's limit
	jobShare float64
	strict   bool // the shortfall is judged too
}

// NewRule returns the terms for nodes with these sheets, of which the first is node 1 of the
// wiring. calm says whether IsCalm holds for the jobs.
func NewRule(wiring *scenario.Wiring, sheets []datasheet.Sheet, calm bool) *Rule {
	r := &Rule{wiring: wiring, shares: make([]float64, len(wiring.Parent)), jobShare: jobShare, strict: calm}
	weights := make([]float64, len(r.shares))
	var longest time.Duration
	for i, sheet := range sheets {
		delays := sheet.Delays()
		longest, r.strict = max(longest, delays), r.strict && sheet.Device == datasheet.Ideal
		allowance := baseShare + sheet.Error + sheet.Bias + sharePerSecond*delays.Seconds()
		for c := range wiring.Around(i + 1) {
			r.shares[c] += allowance * float64(sheet.Max)
			weights[c] += float64(sheet.Max)
		}
	}
	for c := range r.shares {
		r.shares[c] /= max(weights[c], 1)
	}
	if longest > slowDelays {
		r.jobShare = slowJobShare
	}
	r.Memory = reactionTime + (longest + TickPeriod - 1).Truncate(TickPeriod)
	return r
}

// lower takes its allowance off the cap, or off a circuit's limit.
func (r *Rule) lower(circuit int, limit power.Watts) power.Watts {
	return limit - power.Watts(r.shares[circuit]*float64(limit)+0.5)
}

// IsCalm reports whether the demand of some jobs changes so little, and so seldom, that an ideal device can follow it.
func IsCalm(jobs []scenario.Job) bool { return !slices.ContainsFunc(jobs, isRestless) }

func isRestless(job scenario.Job) bool {
	for i, step := range job.Power[1:] {
		lastOfPeriod := i+2 == len(job.Power) && job.Period > 0
		if step.At-job.Power[i].At < calmStep || lastOfPeriod && job.Period-step.At < calmStep {
			return true
		}
	}
	return job.Noise > calmNoise
}
