package hardware

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
)

// Node describes one node's hardware. True time is clock.Uptime.
type Node struct {
	Name   string
	Sheet  datasheet.Sheet
	Demand model.Demand

	// Dial is nil for a clock that does not drift. It must know the drift in advance,
	// because a deadline is converted when it is written.
	Dial model.Dial
}

// Device is one node's simulated hardware: the model, and the files that keep its state.
type Device struct {
	front
	model model.Device

	write, extension request

	node      Node
	lock      *os.File
	registers *registers
	hungUntil clock.Time // as the model has it
	history   *history   // nil if the node forgets a setting as soon as it falls
	flips     uint64     // of the registers, as of the last write in this run
}

// front is the part of a device that every sample needs, besides the model's.
type front struct {
	rack  *Rack
	index int // in the rack
	dial  model.Dial

	landed  model.Write    // as the file has it
	latest  clock.Time     // the highest reading of the device's clock
	sampled clock.Time     // when sample was taken, in true time
	sample  device.Reading // the sampler's later ones have repeated it
}

var _ device.Device = (*Device)(nil)

// digest turns a name into a number that looks random and is the same in every run.
func digest(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// resume takes over from the last agent. logged is the size of the settings file.
func (d *Device) resume(logged int64) (err error) {
	used := d.registers.magic != [8]byte{}
	rebooted, err := d.registers.resume(d.node.Sheet.Range, logged)
	if err != nil {
		return err
	}
	if d.history, err = openHistory(historyPath(d.rack.config.Dir, d.node.Name), d.node.Sheet.Timing, used, rebooted); err != nil {
		return err
	}
	d.landed = d.registers.inForce().write()
	config := model.Config{Device: d.node.Sheet.Device, Dial: d.node.Dial, Demand: d.node.Demand, Seed: digest(d.node.Name)}
	d.model = d.history.replay(config, d.registers.flips.Load(), d.landed, d.rack.now)
	return nil
}

// Now returns the device's clock as of the last Rack.Now. A late reading can only
// shorten a lease, like a pause just after a fresh one.
func (d *Device) Now() clock.Time {
	d.latest = max(d.latest, d.dial.Reading(d.rack.now))
	return d.latest
}

// Describe implements device.Device.
func (d *Device) Describe() datasheet.Hardware {
	return d.node.Sheet.Described(d.registers.id().Load())
}

// Sense implements device.Device.
func (d *Device) Sense() *device.Reading {
	d.catchUp()
	return &d.sample
}

// Read implements device.Device.
func (d *Device) Read() (device.Setting, uint64) { return d.landed.Setting, d.landed.Serial }

// Write implements device.Device. The write sets out at the next Rack.Advance.
func (d *Device) Write(s device.Setting) (serial uint64, err error) {
	serial = d.registers.issued + 1
	return serial, d.writeAs(serial, s)
}

func (d *Device) writeAs(serial uint64, s device.Setting) error {
	d.registers.issued = max(d.registers.issued, serial)
	if r := d.node.Sheet.Range; s.Floor < r.Min || s.Cap < s.Floor || s.Cap > r.Max {
		return fmt.Errorf("a cap of %v over a floor of %v is outside the hardware's range, %v to %v", s.Cap, s.Floor, r.Min, r.Max)
	}
	return d.ask(&d.write, serial, s)
}

// Extend implements device.Device. It lands at the next Rack.Advance, which reads the clock
// afresh: by the last reading, a setting that has lapsed during a pause could be revived.
func (d *Device) Extend(serial uint64, s device.Setting) error { return d.ask(&d.extension, serial, s) }

func (d *Device) ask(r *request, serial uint64, s device.Setting) error {
	if len(s.Enclave) > wire.MaxName {
		return fmt.Errorf("the enclave's name is over %d bytes", wire.MaxName)
	}
	*r = request{model.Write{Setting: s, Serial: serial}, true}
	d.wake()
	return nil
}

// wake has the next Rack.Advance look at the device.
func (d *Device) wake() { d.rack.dues.Ring(d.index) }

// request is a write or an extension that waits for Rack.Advance.
type request struct {
	model.Write
	waiting bool
}

// prepare lets the model land one write, and if it does, fills the spare slot.
func (d *Device) prepare(now clock.Time) (landed bool) {
	if d.write.waiting {
		d.write.waiting = false
		d.model.Write(now, d.write.Write)
	}
	if d.extension.waiting {
		d.extension.waiting = false
		landed = d.model.Extend(now, d.extension.Serial, d.extension.Setting)
	}
	if until := d.rack.config.HungUntil(d.index); until != d.hungUntil {
		d.hungUntil = until
		landed = d.model.Hang(now, d.hungUntil, d.node.Sheet.Hold) || landed
	}
	if !landed && !d.model.Land(now) {
		return false
	}
	d.registers.spare().fill(d.model.Landed(), d.model.Expires())
	d.history.add(d.registers.flips.Load()+1, now, d.model.Expires(), d.model.Landed().Setting)
	return true
}
