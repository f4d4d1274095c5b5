package allocate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Range is the hardware's range of settings, and what a node with no job draws.
type Range struct{ Min, Max, Idle power.Watts }

func (r Range) scale(watts float64) power.Watts {
	return power.Watts(math.Ceil(watts * grain(r.Max-r.Min)))
}

// Estimate is a manager's belief about what one node would draw if it could. A
// throttled node's draw says only that it wants more, so the belief is raised by a
// probe: first by about the node's noise, and if that is not enough, by a lot.
type Estimate struct {
	Want  power.Watts // floor included
	Limit power.Watts // the setting that it was last sent

	seen    power.Watts   // its draw when last unthrottled
	drew    power.Watts   // its last draw, throttled or not, or what its job was assumed to draw since
	noise   float64       // mean size of its small changes, in watts
	gap     time.Duration // mean time between its reported samples
	sampled clock.Time    // when the last one arrived
	moved   Direction     // what it showed
	exact   bool          // it was not throttled
}

// noiseMemory is about how many samples the means reach back.
const noiseMemory = 8

// Direction says how a node's demand has moved.
type Direction int8

// The directions. A rise may turn out to be noise; a fall is too large for that.
const (
	Fell Direction = iota - 1
	Steady
	Rose
)

// Assume replaces the belief, on the word of a job notice or of a predecessor.
func (e *Estimate) Assume(want power.Watts, r Range) {
	*e = Estimate{Want: want, Limit: e.Limit, seen: want, drew: want, gap: lease.NodeRenewal, noise: float64(r.scale(usualProbe)) / probeNoises}
}

// Observe takes in a fresh sample, and returns what it shows.
func (e *Estimate) Observe(now clock.Time, draw power.Watts, throttled bool, r Range) Direction {
	draw = min(draw, r.Max)
	e.gap += (min(now.Sub(e.sampled), lease.NodeRenewal) - e.gap) / noiseMemory
	e.sampled, e.moved, e.exact = now, Steady, !throttled
	switch {
	case !throttled:
		e.settle(draw, r)
	case draw < e.Want:
	case e.seen <= r.Idle:
		e.Want, e.moved = r.Max, Rose // it was idle
	case draw-e.seen < e.probe(r):
		e.Want, e.moved = min(draw+e.probe(r), r.Max), Rose
	default:
		e.Want, e.moved = min(draw+(r.Max-r.Min)/2, r.Max), Rose
	}
	e.drew = draw
	return e.moved
}

func (e *Estimate) settle(draw power.Watts, r Range) {
	if draw < min(e.drew, e.Limit)-e.swing(r) {
		e.moved = Fell
	} else if draw > e.Want+e.swing(r) {
		e.moved = Rose
	}
	if change := max(draw-e.seen, e.seen-draw); change > 0 && change < 2*e.swing(r) {
		e.noise += (float64(change) - e.noise) / noiseMemory
	}
	e.Want, e.seen = draw, draw
}

// probe returns a raise that covers nearly all of the node's noise.
func (e *Estimate) probe(r Range) power.Watts {
	return min(max(power.Watts(e.noise*probeNoises), r.scale(leastProbe)), r.scale(mostProbe))
}

// swing returns a change of draw that is too large to be noise.
func (e *Estimate) swing(r Range) power.Watts { return max(r.scale(leastSwing), 2*e.probe(r)) }

// expected returns what the node draws if the belief is right.
func (e *Estimate) expected() power.Watts { return min(e.Want, e.Limit) }
