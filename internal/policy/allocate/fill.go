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

// straightGuesses is how many trials after that may follow a straight line.
const straightGuesses = 3

// fill returns a level from low to top at which taken leaves between nothing and
// slack of the budget unused. It keeps the old level if that one does, so small
// changes of wants move nobody else's watts. taken must not fall as the level rises.
func fill(old, low, top water.Level, budget power.Watts, slackAt, taken func(water.Level) power.Watts) water.Level {
	unused, slack := budget-taken(old), slackAt(old)
	if unused >= 0 && unused <= slack {
		return old
	}
	if unused > slack && budget-taken(top) >= slackAt(top)/2 {
		return top
	}
	if unused < 0 && budget-taken(low) < 0 {
		return low
	}
	// The shares' sum is nearly straight over a short way, so the first guesses follow the line through the last two trials.
	// Where that fails, gallop away from the old level until the aim is bracketed, and then bisect.
	high := top
	level, stride := old, water.Level(firstStride)
	before, unusedBefore := level, unused
	for trials := 0; ; trials++ {
		guess := level + (level-before)*water.Level(unused-slack/2)/water.Level(unusedBefore-unused)
		before, unusedBefore = level, unused
		if unused >= slack/2 {
			low = level
			level = min(low+stride, (low+high)/2)
		} else {
			high = level
			level = max(high-stride, (low+high)/2)
		}
		if trials <= straightGuesses && low < guess && guess < high && int(guess) == int(before) { // false if the two trials took the same
			level = guess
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
