// Package reuse judges whether a healthy cluster owes its nodes too many watts for 10 s of any 20.
// The auditor applies it to records, and the simulator to its seeds.
//
// A Gauge looks at the nodes every SamplePeriod and sums the looks up in a Tick. A Judge takes the
// ticks in order. They are apart so that the stretches of a long run can be gauged in parallel.
package reuse

import (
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

// ReactionTime is what a controller gets on top of its devices' delays, before watts are owed.
const ReactionTime = time.Second

// A node's allowance is a share of its highest setting, and a job's a share of its nodes' ranges.
const (
	baseShare      = 0.005
	sharePerSecond = 0.01 // of the delays of the node's device
	jobShare       = 0.08
	slowJobShare   = 0.16 // if some device's delays are longer than slowDelays
	slowDelays     = time.Second
)

// Rule is the promise's terms for one machine.
type Rule struct {
	// Memory is how long a node's ideal must stay above its bound before the watts are owed.
	Memory time.Duration

	wiring   *scenario.Wiring
	shares   []float64 // the allowances, as shares of the cap and then of each circuit's limit
	jobShare float64
}

// NewRule returns the terms for nodes with these sheets, of which the first is node 1 of the
// wiring.
func NewRule(wiring *scenario.Wiring, sheets []datasheet.Sheet) *Rule {
	r := &Rule{wiring: wiring, shares: make([]float64, len(wiring.Parent)), jobShare: jobShare}
	weights := make([]float64, len(r.shares))
	var longest time.Duration
	for i, sheet := range sheets {
		delays := Delays(sheet.Timing)
		longest = max(longest, delays)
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
	r.Memory = ReactionTime + (longest + TickPeriod - 1).Truncate(TickPeriod)
	return r
}

// lower takes its allowance off the cap, or off a circuit's limit.
func (r *Rule) lower(circuit int, limit power.Watts) power.Watts {
	return limit - power.Watts(r.shares[circuit]*float64(limit)+0.5)
}

// Delays is how long a change of demand may take to be seen, and a cut to take effect.
func Delays(t datasheet.Timing) time.Duration { return t.Write + t.Settle + t.Sample + t.Window }
