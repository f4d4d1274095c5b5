package clock

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Steady is the clock of managers and roots, which may stop but must not run
// fast. It stops during a suspend and, unlike Go's monotonic clock, no time
// daemon can slew it.
type Steady struct{}

// Now implements Clock.
func (Steady) Now() Time { return read(unix.CLOCK_MONOTONIC_RAW) }

// Uptime is the clock of devices, which must not run slow: Steady plus the time
// spent suspended. All processes of one machine read the same Uptime until it
// reboots.
type Uptime struct{}

// suspended is the best lower bound yet on the time spent suspended.
var suspended atomic.Int64

// Now implements Clock.
func (Uptime) Now() Time {
	// Both clocks are slewed alike, and differ only by suspends. Read in this
	// order, their difference can be too small but never too large.
	boot := read(unix.CLOCK_BOOTTIME)
	bound := int64(boot - read(unix.CLOCK_MONOTONIC))
	for known := suspended.Load(); bound > known && !suspended.CompareAndSwap(known, bound); {
		known = suspended.Load()
	}
	return Steady{}.Now() + Time(suspended.Load())
}

// read makes a raw system call, because an ordinary one wakes the Go runtime's
// monitor thread.
func read(id uintptr) Time {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("clock_gettime: " + errno.Error())
	}
	return Time(ts.Nano())
}
