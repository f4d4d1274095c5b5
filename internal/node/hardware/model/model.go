// Package model is how a simulated device behaves: its writes take time, its node
// goes on drawing a setting that has fallen, and its sensor blurs and errs. The
// simulator, the lab's hardware and the baselines all use it.
//
// It does no I/O and reads no clock. Times are true times, which the caller passes
// in; only a setting's deadline and a reading's instant are on the device's clock.
package model

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// Dial relates a device's clock to true time.
type Dial interface {
	Reading(at clock.Time) clock.Time
	When(reading clock.Time) clock.Time
}

// Exact is the dial of a clock that shows true time.
type Exact struct{}

// Reading implements Dial.
func (Exact) Reading(at clock.Time) clock.Time { return at }

// When implements Dial.
func (Exact) When(reading clock.Time) clock.Time { return reading }

// Config describes one node's device.
type Config struct {
	datasheet.Device
	Dial   Dial
	Demand Demand
	Seed   uint64               // decides the sensor's bias and errors
	Delay  func() time.Duration // how long a write takes; nil for all that the sheet allows
}

// Write is a setting and its serial number.
type Write struct {
	device.Setting
	Serial uint64
}

// Device is one node's hardware.
type Device struct {
	sensor

	landed   Write
	deadline clock.Time // landed.Until, in true time
	hang     hang

	queue  [2]Write // the write under way, and the one that waits
	queued int
	due    clock.Time // when queue[0] lands
}

// sensor is the part of a device that a sample needs.
type sensor struct {
	config  Config
	expires clock.Time // the deadline, or later in a hang
	steps   []Step     // the recent settings, oldest first; the last is landed.Cap
	hold    power.Watts
	bias    float64
	demand  demandSpan // the last that was looked up
}

// New returns a device that has held a setting for longer than it remembers.
func New(config Config, inForce Write) Device {
	d := Device{sensor: sensor{config: config, expires: config.Dial.When(inForce.Until)}, landed: inForce, due: clock.Never}
	d.deadline, d.steps = d.expires, []Step{{From: longAgo, Setting: inForce.Cap}}
	d.bias = config.Bias * uniform(config.Seed, longAgo)
	return d
}

// Landed returns the last write that landed, as last extended.
func (d *Device) Landed() Write { return d.landed }

// Expires returns when the floor takes over.
func (d *Device) Expires() clock.Time { return d.expires }

// Queued returns the writes that have yet to land, oldest first.
func (d *Device) Queued() []Write { return d.queue[:d.queued] }

// Due returns when Land must be called next, or clock.Never.
func (d *Device) Due() clock.Time { return d.due }

// Write queues a write, in place of one that waits. Only Land puts it in force, even
// if it is due at once.
func (d *Device) Write(now clock.Time, w Write) {
	d.queued = min(d.queued+1, len(d.queue))
	d.queue[d.queued-1] = w
	if d.queued == 1 {
		d.begin(now)
	}
}

// begin works out when the first write in the queue lands.
func (d *Device) begin(now clock.Time) {
	next := &d.queue[0]
	switch {
	case next.Floor == d.landed.Floor && next.At(d.config.Dial.Reading(now)) == d.Setting(now):
		d.due = now
	case d.config.Delay != nil:
		d.due = now.Add(d.config.Delay())
	default:
		d.due = now.Add(d.config.Write)
	}
}

// Land puts the write under way in force if it is due, and reports whether it did.
// The next may then be due too.
func (d *Device) Land(now clock.Time) bool {
	if now < d.due {
		return false
	}
	d.Put(now, d.queue[0])
	d.queue[0], d.due = d.queue[1], clock.Never
	d.queued--
	if d.queued > 0 {
		d.begin(now)
	}
	return true
}

// Abandon drops the writes that have yet to land.
func (d *Device) Abandon() { d.queued, d.due = 0, clock.Never }

// Extend gives the write with that serial the deadline, enclave and manager of s, at
// once. It reports false if that write is not in force or has run out.
func (d *Device) Extend(now clock.Time, serial uint64, s device.Setting) bool {
	if serial != d.landed.Serial || now >= d.deadline {
		return false
	}
	s.Cap, s.Floor = d.landed.Cap, d.landed.Floor
	d.Put(now, Write{s, serial})
	return true
}

// Retime must be called when the dial's rate has changed.
func (d *Device) Retime(now clock.Time) {
	if now < d.deadline {
		d.deadline = d.config.Dial.When(d.landed.Until)
		d.expires = d.fall(now)
	}
}

// Put lands a write at once, whatever the sheet says. It is for restoring a device's past.
func (d *Device) Put(now clock.Time, w Write) {
	if d.expires < now {
		d.record(d.expires, d.landed.Floor)
	}
	d.landed, d.deadline, d.expires = w, d.config.Dial.When(w.Until), now
	if now < d.deadline {
		d.expires = d.fall(now)
		d.record(now, w.Cap)
	} else {
		d.record(now, w.Floor)
	}
	d.forget(now)
}
