package model

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// hang is a time in which the device's timer does not fire. Its clock runs on.
type hang struct {
	until clock.Time
	hold  datasheet.Hold // after this long, something outside the machine makes it fall all the same
}

// Hang stops the device's timer until a time, in place of any earlier hang. It reports whether that changes when the setting falls.
func (d *Device) Hang(now, until clock.Time, hold datasheet.Hold) bool {
	before := d.expires
	if d.hang = (hang{until, hold}); now < before {
		d.expires = d.fall(now)
	}
	return d.expires != before
}

// fall returns when the setting in force gives way to the floor.
func (d *Device) fall(now clock.Time) clock.Time {
	late := d.hang.until
	if d.deadline < late && !d.hang.hold.Endless() {
		late = min(late, d.deadline.Add(time.Duration(d.hang.hold)))
	}
	return max(d.deadline, late, now)
}
