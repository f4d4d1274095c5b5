package hardware

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
)

// Node describes one node's hardware. Times are on clock.Uptime.
type Node struct {
	Name   string
	Demand func(clock.Time) power.Watts
	Dial   Dial          // nil for a clock that does not drift
	Defect func() Defect // asked once for each write; nil for sound hardware
}

// Dial relates a drifting device's clock to clock.Uptime. It must know the drift
// in advance, because a deadline is converted when it is written.
type Dial interface {
	Reading(uptime clock.Time) clock.Time
	When(reading clock.Time) clock.Time
}

type exact struct{}

func (exact) Reading(t clock.Time) clock.Time { return t }
func (exact) When(t clock.Time) clock.Time    { return t }

// Defect is what goes wrong with one write, in a test. The zero value is nothing.
type Defect struct {
	Error  bool          // Write returns an error, whether or not it lands
	Ignore bool          // it never lands
	Late   time.Duration // it lands at the first Commit this much later
}

var errDefect = errors.New("the device reported a failure")

type write struct {
	device.Setting
	serial uint64
}

// Device is one node's simulated hardware.
type Device struct {
	node      Node
	rack      *Rack
	registers *registers

	newest  write      // the last that landed, or that the next Commit lands
	pending bool       // newest waits for Commit
	latest  clock.Time // the highest reading of the device's clock
	sampled clock.Time // when sample was taken, on clock.Uptime
	sample  device.Reading
}

var _ device.Device = (*Device)(nil)

// Name returns the node's name.
func (d *Device) Name() string { return d.node.Name }

// Now returns the device's clock as of the last Rack.Now. A late reading can only
// shorten a lease, like a pause just after a fresh one.
func (d *Device) Now() clock.Time {
	d.latest = max(d.latest, d.node.Dial.Reading(d.rack.now))
	return d.latest
}

// Sense implements device.Device. The sample is worked out when first needed,
// and always before a write lands, so it shows the setting of its own instant.
func (d *Device) Sense() device.Reading {
	if at := d.rack.refreshed; at != d.sampled {
		demand, setting := d.node.Demand(at), d.registers.inForce().at(at)
		d.sampled = at
		d.sample = device.Reading{Draw: min(demand, setting), Throttled: demand > setting, At: d.node.Dial.Reading(at)}
	}
	return d.sample
}

// Write implements device.Device. The setting lands at the next Rack.Commit.
func (d *Device) Write(s device.Setting) (serial uint64, err error) {
	d.registers.issued++
	w := write{s, d.registers.issued}
	if c := &d.rack.config; s.Floor < c.Min || s.Cap < s.Floor || s.Cap > c.Max {
		return w.serial, fmt.Errorf("a cap of %v over a floor of %v is outside the hardware's range, %v to %v", s.Cap, s.Floor, c.Min, c.Max)
	}
	if len(s.Enclave) > wire.MaxName {
		return w.serial, fmt.Errorf("the enclave's name is over %d bytes", wire.MaxName)
	}
	var defect Defect
	if d.node.Defect != nil {
		defect = d.node.Defect()
	}
	switch {
	case defect.Ignore:
	case defect.Late > 0:
		d.rack.late = append(d.rack.late, lateWrite{w, d, d.rack.now.Add(defect.Late)})
	default:
		d.accept(w)
	}
	if defect.Error {
		return w.serial, errDefect
	}
	return w.serial, nil
}

func (d *Device) accept(w write) {
	if w.serial < d.newest.serial {
		return
	}
	if d.pending { // each write gets its own instant and its own row
		d.rack.land()
	}
	d.newest, d.pending = w, true
	d.rack.pending = append(d.rack.pending, d)
}

// Describe implements device.Device.
func (d *Device) Describe() datasheet.Hardware {
	c := &d.rack.config
	return datasheet.Hardware{ID: 1, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: c.Min, Max: c.Max}, Device: datasheet.Ideal}}
}

// Extend implements device.Device.
func (d *Device) Extend(serial uint64, s device.Setting) error {
	if serial == d.newest.serial && d.Now() < d.newest.Until {
		s.Cap, s.Floor = d.newest.Cap, d.newest.Floor
		d.accept(write{s, serial})
	}
	return nil
}

// Read implements device.Device. It already shows a write that waits for
// Rack.Commit, so what it returns must not leave the process before that.
func (d *Device) Read() (device.Setting, uint64) { return d.newest.Setting, d.newest.serial }
