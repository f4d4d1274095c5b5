package device

import (
	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
)

// Change is what has happened to a device.
type Change int

// A rack may always give an earlier one of these in place of a later.
const (
	Changed  Change = iota // anything
	Sampled                // it has a new sample
	Repeated               // that sample is what Reading.Repeat makes of the last
)

// Rack is the devices of one process. Only the goroutine of its lease loop uses it.
type Rack interface {
	// Now reads the clock that the loop sleeps by. The devices' own clocks show the
	// time of its last reading, which saves system calls.
	clock.Clock

	Devices() []Device

	// Expect fetches a part of a device's state from memory, since it is about to be used.
	Expect(index int, part cache.Part)
	// ExpectReads fetches only what Now, Read and Sense need.
	ExpectReads(index int)

	// Advance lets the devices act on what was asked of them. It calls changed with the
	// index of each that has a new sample or on which a write has landed, and returns when
	// to call it next. After an error the process must send nothing and end.
	Advance(changed func(index int, what Change)) (next clock.Time, err error)
}
