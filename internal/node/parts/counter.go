package parts

import (
	"time"

	"wattlease/internal/base/datasheet"
)

// Step reads a sensor, and returns the joules that were drawn since it last succeeded,
// which was that long ago. What the first success returns is not used.
type Step func(since time.Duration) (joules float64, err error)

// Spot returns the step of a sensor that gives the watts of a moment.
func Spot(read func() (watts float64, err error)) Step {
	var last float64
	return func(since time.Duration) (float64, error) {
		watts, err := read()
		if err != nil {
			return 0, err
		}
		joules := (last + watts) / 2 * since.Seconds()
		last = watts
		return joules, nil
	}
}

// longestGap is how far apart two readings of a sensor may be. Over a longer time the
// draw is too old to pass for a window's, and a counter may have wrapped twice.
const longestGap = 2 * datasheet.MaxSample

// Counter adds up a sensor's steps. It leaves out the energy of a gap in the
// readings, which would otherwise be billed to whichever job runs when the gap ends.
type Counter struct {
	readAt time.Time
	joules float64
}

// Add takes a step, and returns the joules that have been counted so far.
func (c *Counter) Add(step Step) (joules float64, err error) {
	now := time.Now()
	since := now.Sub(c.readAt)
	if joules, err = step(since); err != nil {
		return 0, err
	}
	if c.readAt = now; since <= longestGap {
		c.joules += joules
	}
	return c.joules, nil
}
