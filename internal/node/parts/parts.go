// Package parts is all that the guard may know of the hardware in a node: the packages,
// GPUs and meters that each have a power limit or a sensor. The drivers are in its
// subpackages, and discover finds the parts of a machine.
package parts

import (
	"errors"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Kind says how much of a node a part covers.
type Kind string

// The kinds of part.
const (
	Node    Kind = "node"    // all of it
	Package Kind = "package" // one processor socket
	GPU     Kind = "gpu"     // one GPU
	Module  Kind = "module"  // a processor and its GPUs, under one limit
	Memory  Kind = "memory"  // the memory of one socket
)

// Access says what a part is opened for.
type Access bool

// With ReadOnly a driver opens nothing for writing, and calls nothing that changes the hardware.
const (
	ReadOnly Access = false
	Writable Access = true
)

// ErrReadOnly is what Set returns for a part that was opened ReadOnly.
var ErrReadOnly = errors.New("it was opened only for reading")

// ErrUndercut comes with a limit that is in force, beside which something else has set a lower one that Set would undo.
var ErrUndercut = errors.New("one of its limits is lower than the other")

// Uncapped is the limit of a part that has none in force. It is above every range.
const Uncapped = power.Max

// Rating is a part's figures.
type Rating struct {
	// The range is the limits that Set takes. If its ends are equal, the part cannot be
	// capped and may draw that much at any time.
	datasheet.Range
	datasheet.Device

	// Boost is how far above Max the part may draw under a limit that the guard did not write, as after a reboot.
	Boost power.Watts
}

// Fixed reports whether the part has no limit that can be set.
func (r Rating) Fixed() bool { return r.Min == r.Max }

// Peak returns the most that the part may draw when nothing is known of its limit.
func (r Rating) Peak() power.Watts { return r.Max + r.Boost }

// Description is what stays the same while a part is open.
type Description struct {
	Name string // unique in its node, and the same after a reboot
	Kind Kind
	Rating

	// These say what the hardware did not give: the first of its range, and the second of anything else.
	RangeAssumed string
	Assumed      []string
}

// Reading is one sample of a part's sensor.
type Reading struct {
	Draw      power.Watts // the mean over the last Window, whether from an energy counter or a meter
	Throttled bool        // the limit is holding the part back; never set unless its Sensor has a Flag

	// Joules is the energy that has been measured since the part was opened, by the hardware's counter if it has one.
	Joules float64
}

// Registers holds the exact values of all that a part's Set overwrites, by the driver's own names.
type Registers map[string]uint64

// Part is one piece of hardware. Any call but Describe may block or fail. Different
// methods may be called at the same time, but never one method twice at once.
type Part interface {
	Describe() Description

	// Limit reads the limit in force from the hardware, rounded up to whole watts.
	// It is Uncapped if there is none, and always Max for a part that is Fixed.
	Limit() (power.Watts, error)

	// Sense reads the sensor, and should be called about once in every Sample. Only
	// the first call waits, for up to a Window.
	Sense() (Reading, error)

	// Set writes a limit, and returns nil only once Limit has read it back.
	// After an error the part may hold the old limit or the new. No limit expires.
	Set(limit power.Watts) error

	// Save reads what Hardware.Restore needs to undo every later Set.
	Save() (Registers, error)

	// Close leaves the limit as it is.
	Close() error
}

// Inventory is the hardware of one node.
type Inventory struct {
	// Parts do not overlap, so their draws and limits add up. A part of kind Node is the only one.
	Parts []Part

	// Meter is nil, or senses the whole node where no limit covers it. It cannot be set.
	Meter Part

	// Unused has a sentence for each thing that was found and left out, with the reason.
	Unused []string

	// Unfit is nil, or says why the node cannot be capped. Parts are then not opened Writable, unless for a last fall.
	Unfit error
}

// Close closes every part.
func (inv Inventory) Close() (err error) {
	for _, p := range inv.Parts {
		err = errors.Join(err, p.Close())
	}
	if inv.Meter != nil {
		err = errors.Join(err, inv.Meter.Close())
	}
	return err
}

// AssumeMin gives a lowest limit to hardware that takes any, however far it is under what the part
// draws when idle. A limit that is taken and cannot be kept would make the floor a lie.
func (d *Description) AssumeMin() {
	d.Min = d.Max / 2
	d.RangeAssumed = "it gives no lowest limit, and is taken to obey half of its highest"
}
