package device

import (
	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
)

// Rack is the devices of one process. Only the goroutine of its lease loop uses it.
type Rack interface {
	// Now reads the clock that the loop sleeps by. The devices' own clocks show the
	// time of its last reading, which saves system calls.
	clock.Clock

	Devices() []Device

	// Expect fetches a part of a device's state from memory, since it is about to be used.
	Expect(index int, part cache.Part)

	// Advance lets the devices act on what was asked of them. It calls changed with the
	// index of each that has a new sample or on which a write has landed, and returns when
	// to call it next. After an error the process must send nothing and end.
	// repeated may be set for a sample that Reading.Repeat would have given.
	Advance(changed func(index int, repeated bool)) (next clock.Time, err error)
}
