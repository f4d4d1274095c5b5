package memnet

import (
	"time"

	"wattlease/internal/base/clock"
)

// Clock follows package time, and so is virtual under package synctest.
type Clock struct{ Booted time.Time }

// NewClock returns the clock of a machine that booted an hour ago.
func NewClock() Clock { return Clock{time.Now().Add(-time.Hour)} }

// Now implements clock.Clock.
func (c Clock) Now() clock.Time { return clock.Time(time.Since(c.Booted)) }
