// Package hardware simulates nodes' power hardware in real time: a cap with a dead-man
// timer, kept in a file that outlives the agent, and a sensor. Package model says how
// they behave.
package hardware

import (
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/filelock"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
)

// Config describes the hardware of one process's nodes.
type Config struct {
	Dir   string // for the devices' files
	Nodes []Node

	// Settings, if set, gets a row for every write. A restarted process must be given
	// the same file.
	Settings *SettingsFile

	// HungUntil returns the end of a node's latest hang, or 0. It is nil outside the lab.
	HungUntil func(index int) clock.Time

	// Clock stands in for clock.Uptime in tests.
	Clock clock.Clock
}

// Rack is the devices of one process. Sensors of one kind take their samples together, so
// that the process wakes once for all. It is not safe for concurrent use.
//
// Writes land only while the process runs. A pause makes them late, and a kill loses them.
type Rack struct {
	config   Config
	devices  []*Device
	samplers []sampler    // by device
	log      *settingsLog // nil outside the lab
	failure  error        // of the log; nothing lands after it

	now      clock.Time
	dues     *clock.Alarms // by device: when a write next lands or sets out
	sampling clock.Time    // when a sample is next taken
	landed   clock.Time    // when writes last landed
	landing  []*Device     // scratch space
	unsteady []int         // the same
}

var _ device.Rack = (*Rack)(nil)

// Open opens the devices, and creates at the lowest setting those that do not exist.
func Open(config Config) (*Rack, error) {
	if len(config.Nodes) == 0 {
		return nil, errors.New("a rack needs a node")
	}
	return openInStepWith(config.Nodes[0].Name, config)
}

// openInStepWith takes the sensors' phase from a name. Real sensors are in step neither
// with other machines' nor with any workload.
func openInStepWith(name string, config Config) (*Rack, error) {
	if config.Clock == nil {
		config.Clock = clock.Uptime{}
	}
	if config.HungUntil == nil {
		config.HungUntil = func(int) clock.Time { return 0 }
	}
	r := &Rack{config: config}
	if err := r.open(); err != nil {
		r.Close()
		return nil, err
	}
	for _, d := range r.devices {
		period := d.node.Sheet.Sample
		d.sampled = clock.Time(digest(name) % uint64(period)).Add(-2 * period)
		r.samplers = append(r.samplers, sampler{period: period, sampled: d.sampled, hold: d.registers.hold()})
		d.refresh()
	}
	return r, nil
}

func (r *Rack) open() (err error) {
	if err := os.MkdirAll(r.config.Dir, 0o755); err != nil {
		return err
	}
	for _, node := range r.config.Nodes {
		if err := r.add(node); err != nil {
			return fmt.Errorf("open %s: %w", Path(r.config.Dir, node.Name), err)
		}
	}
	var logged int64
	if r.config.Settings != nil { // only now that the locks show the last agent to be gone
		if r.log, err = openSettingsLog(r.config.Settings); err != nil {
			return err
		}
		logged = r.log.size
	}
	r.Now()
	r.dues = clock.NewAlarms(len(r.devices))
	for _, d := range r.devices {
		if err := d.resume(logged); err != nil {
			return fmt.Errorf("open %s: %w", Path(r.config.Dir, d.node.Name), err)
		}
	}
	return nil
}

func (r *Rack) add(node Node) (err error) {
	if err := node.Sheet.Check(); err != nil {
		return err
	}
	if node.Dial == nil {
		node.Dial = model.Exact{}
	}
	d := &Device{node: node, front: front{rack: r, index: len(r.devices), dial: node.Dial}}
	path := Path(r.config.Dir, node.Name)
	if d.lock, err = lock(path); err != nil {
		return err
	}
	r.devices = append(r.devices, d)
	d.registers, err = mapFile[registers](path)
	return err
}

// Close lets another agent open the devices. They keep their settings.
func (r *Rack) Close() {
	for _, d := range r.devices {
		unmap(d.registers)
		unmap(d.history)
		_ = filelock.Close(d.lock) // nothing was written through it
	}
	r.devices = nil
	if r.log != nil {
		_ = r.log.file.Close() // nothing is buffered
	}
}

// Devices returns the devices, in the order of Config.Nodes.
func (r *Rack) Devices() []device.Device {
	devices := make([]device.Device, len(r.devices))
	for i, d := range r.devices {
		devices[i] = d
	}
	return devices
}

// Now reads clock.Uptime.
func (r *Rack) Now() clock.Time {
	r.now = r.config.Clock.Now()
	return r.now
}

// Expect implements device.Rack.
func (r *Rack) Expect(index int, part cache.Part) {
	if d := r.devices[index]; part == cache.Value {
		cache.Warm(d)
		cache.Warm(&r.samplers[index])
	} else {
		d.model.Warm()
		cache.Warm(&d.registers.issued)
	}
}

// ExpectReads implements device.Rack.
func (r *Rack) ExpectReads(index int) {
	cache.Warm(&r.devices[index].front)
	cache.Warm(&r.samplers[index].sampled)
}

func (r *Rack) expectWrite(index int, part cache.Part) {
	r.Expect(index, part)
	if d := r.devices[index]; part == cache.Lists && (!d.write.waiting || d.node.Sheet.Write == 0) { // or it will only set out
		cache.Warm(&d.registers.slots[(d.flips+1)%2])
		d.history.warm(d.flips + 1)
	}
}

// Advance implements device.Rack.
func (r *Rack) Advance(changed func(index int, what device.Change)) (next clock.Time, err error) {
	for r.now >= r.dues.First() && r.failure == nil {
		r.failure = r.land(changed)
	}
	if r.now >= r.sampling {
		r.sample(changed)
	}
	return min(r.dues.First(), r.sampling), r.failure
}

// land lands at most one write on each device. It records them with one system call, and
// only then puts them in force. If the process dies in between, the next one to open the
// devices puts in force exactly those whose rows are in the file.
func (r *Rack) land(changed func(index int, what device.Change)) error {
	r.Now()
	for r.log != nil && r.now.Sub(r.landed) < time.Microsecond { // the record's resolution
		r.Now()
	}
	r.landed, r.landing = r.now, r.landing[:0]
	for i := range cache.Ahead(r.dues.Take(r.now), r.expectWrite) {
		d := r.devices[i]
		if d.prepare(r.now) {
			r.landing = append(r.landing, d)
		}
		r.dues.Set(i, d.model.Due())
	}
	if len(r.landing) == 0 {
		return nil
	}
	if err := r.record(); err != nil {
		return err
	}
	for _, d := range r.landing {
		d.flips = d.registers.flips.Add(1)
		d.landed, r.samplers[d.index].steady = d.model.Landed(), 0
		changed(d.index, device.Changed)
	}
	// An agent counts a cut's settling from the time at which it first sees the cut. After
	// a pause in here, the last reading would be from before the cut was in force.
	r.Now()
	return nil
}

func (r *Rack) record() error {
	if r.log == nil {
		return nil
	}
	for _, d := range r.landing {
		row := Row{At: r.now, Node: d.node.Name, Setting: d.model.Landed().Setting, Expires: d.model.Expires()}
		d.registers.spare().rowEnd.Store(r.log.add(row))
	}
	return r.log.flush()
}
