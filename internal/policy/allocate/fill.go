package allocate

import (
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// resolution is the smallest change of level worth looking for.
const resolution = 1e-5

// firstStride is how far from the old level the search looks first.
const firstStride = 1e-3

// fill returns a level from low to top at which taken leaves between nothing and
// slack of the budget unused. It keeps the old level if that one does, so small
// changes of wants move nobody else's watts. taken must not fall as the level rises.
func fill(old, low, top water.Level, budget power.Watts, slackAt, taken func(water.Level) power.Watts) water.Level {
	unused, slack := budget-taken(old), slackAt(old)
	if unused >= 0 && unused <= slack {
		return old
	}
	// A search that cannot reach the budget would creep up to its end, with a walk over the nodes for each step.
	if unused > slack && budget-taken(top) > slackAt(top) {
		return top
	}
	if unused < 0 && budget-taken(low) < 0 {
		return low
	}
	// Gallop away from the old level until the aim is bracketed, then bisect.
	high := top
	level, stride := old, water.Level(firstStride)
	for {
		if unused >= slack/2 {
			low = level
			level = min(low+stride, (low+high)/2)
		} else {
			high = level
			level = max(high-stride, (low+high)/2)
		}
		if high-low < resolution {
			if high == top && taken(top) <= budget {
				return top
			}
			return low
		}
		stride *= 4
		unused, slack = budget-taken(level), slackAt(level)
		if unused >= slack*3/8 && unused <= slack*5/8 {
			return level
		}
	}
}

// dither returns the i-th of a sequence that covers [0, 1) evenly, whatever its
// length. Shares move in steps, and their dithers make them take turns.
func dither(i int) float64 {
	_, fraction := math.Modf(float64(i) * math.Phi)
	return fraction
}
