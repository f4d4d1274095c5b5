package sim

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
)

// localClock is one machine's clock. Each has its own origin, so that code which
// compares the readings of two clocks fails at once.
type localClock struct {
	since   clock.Time // true time of the last change of rate
	reading clock.Time // at since
	drift   float64    // 0.05 is 5% fast, and -1 is stopped
}

// Reading returns the reading at a true time.
func (c *localClock) Reading(now clock.Time) clock.Time {
	elapsed := now - c.since
	return c.reading + elapsed + clock.Time(float64(elapsed)*c.drift)
}

// When returns a true time at which the clock has just reached a reading, if its rate stays.
func (c *localClock) When(reading clock.Time) clock.Time {
	switch {
	case reading <= c.reading:
		return c.since
	case reading == clock.Never || c.drift <= -1:
		return clock.Never
	case c.drift == 0:
		return c.since + reading - c.reading
	}
	return c.since + clock.Time(math.Ceil(float64(reading-c.reading)/(1+c.drift))) + 1
}

func (c *localClock) setDrift(now clock.Time, drift float64) {
	*c = localClock{since: now, reading: c.Reading(now), drift: drift}
}

// firstWallTime is when every run begins: a minute before Berlin's clocks go from 02:00 to 03:00.
var firstWallTime = time.Date(2027, time.March, 28, 0, 59, 0, 0, time.UTC)

// wallTime returns the true time of day.
func (w *world) wallTime() time.Time { return firstWallTime.Add(w.later + time.Duration(w.now)) }
