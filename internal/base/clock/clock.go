// Package clock holds readings of monotonic clocks. Nothing in the protocol
// reads a wall clock.
package clock

import (
	"math"
	"time"
)

// Time is a reading of one clock, in nanoseconds from an arbitrary origin.
// Readings of different clocks cannot be compared.
type Time int64

// Never is later than every reading.
const Never Time = math.MaxInt64

// Add returns the reading d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Microseconds returns the reading in the unit of a run's record.
func (t Time) Microseconds() int64 { return time.Duration(t).Microseconds() }

// Clock is a source of readings that never go back.
type Clock interface {
	Now() Time
}
