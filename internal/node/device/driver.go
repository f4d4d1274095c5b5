package device

import (
	"context"

	"wattlease/internal/base/datasheet"
)

// Driver is one node's power hardware, behind calls that may block or fail. Drive
// makes a Device of it. Its times are on clock.Uptime.
//
// Different methods are called at the same time, but never one method twice at once.
// A call should return when its context ends. One that does not holds up only the
// later calls of its own method.
//
// Whatever stands behind a driver must put the floor in force at the deadline, even if
// this process is stopped or dead. It must let one process at a time open it, and by then
// every write of an earlier one must have landed or never will.
type Driver interface {
	// Describe does not block, and always returns the same.
	Describe() datasheet.Hardware

	// Sample waits for the sensor's next sample.
	Sample(ctx context.Context) (Reading, error)

	// Write puts a setting in force under a serial number. After an error it may still
	// land, but not after a later one.
	Write(ctx context.Context, serial uint64, s Setting) error

	// Extend gives the write with that serial the deadline, enclave and manager of s, if it
	// is in force and has not run out. Otherwise it does nothing. It must not wait for a Write.
	Extend(ctx context.Context, serial uint64, s Setting) error

	// Read returns what the hardware holds. Only this is believed, because firmware has
	// been known to accept a write and ignore it.
	Read(ctx context.Context) (s Setting, serial uint64, err error)
}
