package allocate

import (
	"wattlease/internal/clock"
	"wattlease/internal/power"
)

// Estimate is a manager's belief about what one node would draw if it could. A
// throttled node's draw says only that it wants more, so the belief is raised in
// growing probes until the node stops being throttled.
type Estimate struct {
	Want  power.Watts // floor included
	Limit power.Watts // the setting that it was last sent

	seen    power.Watts // its draw when last unthrottled
	sampled clock.Time  // when its last fresh sample arrived
	moved   direction   // what that sample showed
	exact   bool        // that sample was not throttled
}

type direction int8

const (
	fell direction = iota - 1
	steady
	rose
)

// Assume replaces the belief, on the word of a job notice or of a predecessor.
func (e *Estimate) Assume(want power.Watts) {
	e.Want, e.seen, e.moved = want, want, steady
}

// Observe takes in a fresh sample, and reports whether it may be part of a swing
// of the node's whole job.
func (e *Estimate) Observe(now clock.Time, draw power.Watts, throttled bool, highest power.Watts) bool {
	draw = min(draw, highest)
	e.sampled, e.moved, e.exact = now, steady, !throttled
	switch {
	case !throttled:
		if draw < e.expected()-power.Watts(Swing) {
			e.moved = fell
		} else if draw > e.Want+power.Watts(Swing) {
			e.moved = rose
		}
		e.Want, e.seen = draw, draw
	case draw >= e.Want:
		e.Want = min(draw+max(power.Watts(FirstProbe), 8*(draw-e.seen)), highest)
		e.moved = rose
	}
	return e.moved != steady
}

// expected returns what the node draws if the belief is right.
func (e *Estimate) expected() power.Watts { return min(e.Want, e.Limit) }
