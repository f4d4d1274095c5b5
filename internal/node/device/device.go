// Package device is all that an agent may know of its node's hardware.
package device

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Setting is what a device holds. It is written atomically.
type Setting struct {
	Cap     power.Watts // in force until Until
	Floor   power.Watts // in force from Until on, whether or not any process runs
	Until   clock.Time  // on the device's clock; clock.Never for no deadline
	Enclave string      // who granted it, for outside readers
	Manager uint32
	Counted bool `json:",omitempty"` // it answers Reading.Retiring: the cluster has room for all that the node can draw
}

// Kept reports whether the setting has no deadline.
func (s *Setting) Kept() bool { return s.Until == clock.Never }

// At returns the limit in force when the device's clock reads t.
func (s *Setting) At(t clock.Time) power.Watts {
	if t < s.Until {
		return s.Cap
	}
	return s.Floor
}

// Reading is the sensor's latest sample. A write shows in it only from the
// next refresh on.
type Reading struct {
	Draw      power.Watts // the mean over the sensor's window
	Throttled bool        // the node would have drawn more; never set by a sensor that has no flag
	At        clock.Time  // when it was sampled; 0 if there is no sample yet

	// Counted is the mean draw since the sample before, by the device's energy counter, or 0 if it has none. A sensor
	// whose window is shorter than its sample needs one for jobs' energy, since a job's rhythm can fall in step with it.
	Counted power.Watts

	// Ungoverned says that a limit above the setting may be in force, whatever the node draws. Only a Remote sets it.
	Ungoverned bool `json:",omitempty"`

	// Only a node that is made of parts sets these.
	Incomplete bool        // a sensor has failed, so Counted leaves some energy out
	Guessed    power.Watts // what Draw counts for the parts whose sensors have failed, beyond their limits
	Covers     uint64      // a bit for each part that was measured
	Untested   bool        // a part has passed its limit, and has not been seen to follow it since
	Parts      Parts       `json:",omitzero"` // none while the node is only watched
	Slack      bool        // one of several may not be held at its limit; guards and agents of 0.6.0 know only this, and not Parts
	Unlimited  bool        // a limit is stuck above the setting, so Draw is at least what the limits allow
	Retiring   bool        // the guard only watches, and waits for Setting.Counted before it lifts the limits
	Rest       power.Watts // what is taken to be drawn by all that has no sensor. Counted leaves it out
	Tied       power.Watts // what the node needs beyond Draw, since an idle part ties up its lowest limit
	Withheld   power.Watts // what a watched node draws beyond Draw, which is what it would draw if it obeyed
}

// Parts is where a node's parts stand in their tests, by package proof. Each field has a bit for each part.
type Parts struct {
	Limited    uint64 // it has a limit that can be set
	Averaging  uint64 // its draw is at that, but its sensor's noise calls for more readings
	Held       uint64 // its draw dwells there
	Rose, Fell uint64 // and got there by following a step up, or down
}

// Repeat makes it the next reading of an exact sensor, if the draw stays the same.
func (r *Reading) Repeat(period time.Duration) {
	if r.At = r.At.Add(period); r.Counted > 0 {
		r.Counted = r.Draw
	}
}

// Device is one node's power hardware, as the lease loop sees it: no call blocks.
// One agent at a time has it open, and by then every write of an earlier agent has
// landed or never will.
type Device interface {
	clock.Clock

	// Describe returns the same for as long as the device is open.
	Describe() datasheet.Hardware

	// Sense returns the latest sample. While the sensor fails, that stays the same. It is only lent, until the next call or turn.
	Sense() *Reading

	// Write asks for a setting and returns its serial number, which is higher
	// than that of every earlier write, an earlier agent's too. A write may
	// land late or never, even after an error, but never after a later one.
	Write(Setting) (serial uint64, err error)

	// Extend gives the write with that serial the deadline, enclave and manager of s, if
	// it is in force and has not run out. It does not wait for other writes, and like them
	// may land late or never.
	Extend(serial uint64, s Setting) error

	// Read returns the last write that is known to have landed, as last extended.
	Read() (s Setting, serial uint64)
}
