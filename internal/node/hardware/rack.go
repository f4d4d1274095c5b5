// Package hardware simulates nodes' power hardware: a cap with a dead-man timer,
// kept in a file that outlives the agent, and a sensor.
package hardware

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// Config describes the hardware of one process's nodes.
type Config struct {
	Dir      string // for the devices' files
	Min, Max power.Watts
	Nodes    []Node

	// Settings, if set, is a settings file of the lab's record, which gets a row
	// for every write. A restarted process must be given the same one.
	Settings string

	// Clock stands in for clock.Uptime in tests.
	Clock clock.Clock
}

// Rack is the devices of one process. Their sensors refresh together, so that the
// process wakes once for all. It is not safe for concurrent use.
type Rack struct {
	config  Config
	devices []*Device
	locks   []int
	log     *settingsLog // nil outside the lab
	failure error        // of the log; nothing lands after it

	phase     clock.Time // of the refreshes
	now       clock.Time
	refreshed clock.Time // the last refresh up to now
	landed    clock.Time // when writes last landed

	pending []*Device
	late    []lateWrite
}

type lateWrite struct {
	write
	device *Device
	due    clock.Time
}

// Open opens the devices, and creates at the lowest setting those that do not exist.
func Open(config Config) (*Rack, error) {
	if len(config.Nodes) == 0 {
		return nil, errors.New("a rack needs a node")
	}
	if config.Clock == nil {
		config.Clock = clock.Uptime{}
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	// Real sensors are in step neither with each other nor with any workload.
	digest := sha256.Sum256([]byte(config.Nodes[0].Name))
	r := &Rack{config: config, phase: clock.Time(binary.BigEndian.Uint64(digest[:]) % uint64(device.SensorPeriod))}
	if err := r.open(); err != nil {
		r.Close()
		return nil, err
	}
	r.Now()
	return r, nil
}

func (r *Rack) open() (err error) {
	for _, node := range r.config.Nodes {
		if node.Dial == nil {
			node.Dial = exact{}
		}
		path := Path(r.config.Dir, node.Name)
		held, err := lock(path)
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		r.locks = append(r.locks, held)
		registers, err := mapRegisters(path)
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		r.devices = append(r.devices, &Device{node: node, rack: r, registers: registers, sampled: clock.Never})
	}
	var logged int64
	if r.config.Settings != "" { // only now that the locks show the last agent to be gone
		if r.log, err = openSettingsLog(r.config.Settings); err != nil {
			return err
		}
		logged = r.log.size
	}
	for _, d := range r.devices {
		if err := d.registers.resume(r.config.Min, logged); err != nil {
			return fmt.Errorf("open %s: %w", Path(r.config.Dir, d.Name()), err)
		}
		s := d.registers.inForce()
		d.newest = write{s.setting(), s.serial}
	}
	return nil
}

// Close lets another agent open the devices. They keep their settings.
func (r *Rack) Close() {
	for _, d := range r.devices {
		d.registers.unmap()
	}
	for _, fd := range r.locks {
		_ = unix.Close(fd) // nothing was written through it
	}
	r.devices, r.locks = nil, nil
	if r.log != nil {
		_ = r.log.file.Close() // nothing is buffered
	}
}

// Devices returns the devices, in the order of Config.Nodes.
func (r *Rack) Devices() []*Device { return r.devices }

// Now reads clock.Uptime, and brings every device's clock and sensor up to it.
// One reading for the whole rack saves system calls.
func (r *Rack) Now() clock.Time {
	const period = clock.Time(device.SensorPeriod)
	r.now = r.config.Clock.Now()
	r.refreshed = r.now - (r.now+period-r.phase)%period
	return r.now
}

// NextRefresh returns when the sensors refresh next, as of the last Now.
func (r *Rack) NextRefresh() clock.Time { return r.refreshed.Add(device.SensorPeriod) }

// Commit lands the writes made since the last Commit. After an error none lands
// any more, and the process must send nothing and end.
func (r *Rack) Commit() error {
	r.late = slices.DeleteFunc(r.late, func(w lateWrite) bool {
		if w.due <= r.now {
			w.device.accept(w.write)
		}
		return w.due <= r.now
	})
	r.land()
	return r.failure
}

// land records the pending writes with one system call, and only then puts them
// in force. If the process dies in between, the next one to open the devices
// puts in force exactly those whose rows are in the file.
func (r *Rack) land() {
	if len(r.pending) == 0 || r.failure != nil {
		return
	}
	r.Now()
	for r.log != nil && r.now.Sub(r.landed) < time.Microsecond { // the record's resolution
		r.Now()
	}
	r.landed = r.now
	for _, d := range r.pending {
		d.Sense()
		spare := d.registers.spare()
		spare.fill(d.newest, d.node.Dial.When(d.newest.Until))
		if r.log != nil {
			spare.rowEnd.Store(r.log.add(r.now, d.Name(), d.newest.Setting, spare.expires))
		}
	}
	if r.log != nil {
		if r.failure = r.log.flush(); r.failure != nil {
			return
		}
	}
	for _, d := range r.pending {
		d.registers.flips.Add(1)
		d.pending = false
	}
	r.pending = r.pending[:0]
}
