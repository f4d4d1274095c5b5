// Package device is all that an agent may know of its node's hardware.
package device

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// SensorPeriod is how often a sensor is refreshed.
const SensorPeriod = 50 * time.Millisecond

// Setting is what a device holds. It is written atomically.
type Setting struct {
	Cap     power.Watts // in force until Until
	Floor   power.Watts // in force from Until on, whether or not any process runs
	Until   clock.Time  // on the device's clock
	Enclave string      // who granted it, for outside readers
	Manager uint32
}

// At returns the limit in force when the device's clock reads t.
func (s Setting) At(t clock.Time) power.Watts {
	if t < s.Until {
		return s.Cap
	}
	return s.Floor
}

// Reading is the sensor's latest sample. A write shows in it only from the
// next refresh on.
type Reading struct {
	Draw      power.Watts
	Throttled bool       // the node would have drawn more
	At        clock.Time // when it was sampled
}

// Device is one node's power hardware. One agent at a time has it open, and
// by then every write of an earlier agent has landed or never will.
type Device interface {
	clock.Clock

	// Sense returns the latest sample.
	Sense() Reading

	// Write asks for a setting and returns its serial number, which is higher
	// than that of every earlier write, an earlier agent's too. A write may
	// land late or never, even after an error, but never after a later one.
	Write(Setting) (serial uint64, err error)

	// Read returns the last write that landed.
	Read() (s Setting, serial uint64)
}
