package redfish

import (
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/redfish/bmc"
	"wattlease/internal/protocol/lease"
)

const (
	// lookGap spaces the lease loop's looks at its drivers. It is short beside any BMC, and spares a wake-up for each sample.
	lookGap = 20 * time.Millisecond
	// After a start, or a pause of longPause, the node may have been given to another machine. The roots
	// have had time to say so after verdictWait, and until then nothing is written that no manager asks for.
	longPause, verdictWait = 2 * time.Second, 15 * time.Second
	// stopWait is how long a stopping agent waits for the answers to its writes, so that the next need not doubt them.
	stopWait = 5 * time.Second
)

// Config describes the BMCs of one process.
type Config struct {
	State string
	Host  string // the part of the agents' address before the port
	Nodes []Node
	Log   *slog.Logger

	// Retired, if set, has every node given back its own limits once the cluster has room for that. Any goroutine calls it, once for each.
	Retired func(node string, err error)
}

// Node is a target with its type. That gives its mode, timing and sensor, and its range until the BMC has answered.
type Node struct {
	*Target
	Sheet datasheet.Sheet
}

// Rack implements device.Rack. Each of its devices is a device.Remote.
type Rack struct {
	config  Config
	devices []device.Device
	now     clock.Time
	notices notices

	looked, resumed atomic.Int64 // the times of the last Advance, and of the first since a pause

	mu      sync.Mutex
	changed []*remote

	stop    context.CancelFunc
	drivers sync.WaitGroup
}

// Open locks the nodes' records and starts their drivers. It waits for no BMC.
func Open(config Config) (*Rack, error) {
	r := &Rack{config: config, notices: notices{log: config.Log}}
	r.resumed.Store(int64(r.Now()))
	clients := map[string]*bmc.Client{}
	var drivers []*driver
	for i, node := range config.Nodes {
		address := node.Access.URL
		if clients[address] == nil {
			_, host, _ := strings.Cut(address, "://")
			clients[address] = bmc.NewClient(node.Access, statePath(config.State, host, ".login"))
		}
		shared := &remote{rack: r, index: i, wake: make(chan struct{}, 1)}
		d, err := newDriver(node, clients[address], shared)
		if err != nil {
			for _, opened := range drivers {
				opened.file.close()
			}
			return nil, err
		}
		shared.seen = d.found
		drivers, r.devices = append(drivers, d), append(r.devices, shared)
	}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = func() {
		stop()
		for _, c := range clients {
			c.CloseIdle()
		}
	}
	for _, d := range drivers {
		r.drivers.Go(func() { d.run(ctx) })
	}
	r.drivers.Go(func() { r.notices.run(ctx) })
	return r, nil
}

// Close leaves every limit as it is.
func (r *Rack) Close() {
	r.stop()
	stopped := make(chan struct{})
	go func() {
		r.drivers.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(stopWait):
	}
}

// Now implements device.Rack.
func (r *Rack) Now() clock.Time {
	r.now = now()
	return r.now
}

// now is a variable so that tests can run in simulated time.
var now = clock.Uptime{}.Now

// Devices implements device.Rack.
func (r *Rack) Devices() []device.Device { return r.devices }

// Expect implements device.Rack.
func (*Rack) Expect(int, cache.Part) {}

// ExpectReads implements device.Rack.
func (*Rack) ExpectReads(int) {}

// Advance implements device.Rack.
func (r *Rack) Advance(changed func(int, device.Change)) (clock.Time, error) {
	r.mu.Lock()
	news := r.changed
	for _, d := range news {
		if d.seen, d.listed = d.found, false; d.seen.life != d.asked.life {
			d.asked = asked{life: d.seen.life, disowned: d.asked.disowned}
		}
	}
	r.changed = nil
	r.mu.Unlock()
	// The clock is read last, or an agent would count a cut's settling from before it landed.
	if r.Now().Sub(clock.Time(r.looked.Load())) > longPause {
		r.resumed.Store(int64(r.now))
	}
	r.looked.Store(int64(r.now))
	for _, d := range news {
		changed(d.index, device.Changed)
	}
	return r.now.Add(lookGap), nil
}

// unchallenged reports whether the agent has run for long enough to have been told that it is a copy.
func (r *Rack) unchallenged(now clock.Time) bool {
	return now.Sub(clock.Time(r.looked.Load())) < longPause && now.Sub(clock.Time(r.resumed.Load())) > verdictWait
}

// write is a setting under its serial number.
type write struct {
	device.Setting
	serial uint64
}

// findings go from a driver to the lease loop.
type findings struct {
	life     int
	hardware datasheet.Hardware
	standing device.Standing // but for its Life
	landed   write
	reading  device.Reading
}

// asked goes the other way.
type asked struct {
	life       int   // of the agent that has asked
	wanted     write // the newest; its serial is 0 if there is none
	granted    power.Watts
	raiseUntil clock.Time // up to granted
	cutUntil   clock.Time
	disowned   bool
}

// remote is one node, as the lease loop sees it.
type remote struct {
	trials trials // only its driver uses these

	rack  *Rack
	index int
	wake  chan struct{}

	// These belong to the lease loop.
	seen   findings
	issued uint64

	// These are under the rack's lock.
	found  findings
	listed bool // in the rack's changed
	asked  asked
}

// idOf is the same on every machine, as device.Remote needs.
func idOf(node string) uint64 {
	sum := fnv.New64a()
	fmt.Fprint(sum, "redfish ", node)
	return sum.Sum64() | 1
}

func (d *remote) Now() clock.Time                { return d.rack.now }
func (d *remote) Describe() datasheet.Hardware   { return d.seen.hardware }
func (d *remote) Sense() *device.Reading         { return &d.seen.reading }
func (d *remote) Read() (device.Setting, uint64) { return d.seen.landed.Setting, d.seen.landed.serial }

func (d *remote) Standing() device.Standing {
	s := d.seen.standing
	s.Life, s.Absent = d.seen.life, s.Absent || d.asked.disowned // only this goroutine changes that
	return s
}

func (d *remote) Write(s device.Setting) (uint64, error) {
	d.issued++
	if takes := d.seen.hardware.Range; s.Floor < takes.Min || s.Cap < s.Floor || s.Cap > takes.Max {
		return d.issued, fmt.Errorf("a setting of %v over a floor of %v is outside %v to %v", s.Cap, s.Floor, takes.Min, takes.Max)
	}
	d.ask(func(a *asked) { a.wanted, a.cutUntil = write{s, d.issued}, d.rack.now.Add(lease.NodeTerm) })
	d.ring()
	return d.issued, nil
}

// Extend does nothing, since a device with no timer gets no deadline that is worth keeping.
func (*remote) Extend(uint64, device.Setting) error { return nil }

func (d *remote) Granted(setting power.Watts, until clock.Time) {
	if d.asked.raiseUntil < d.rack.now {
		defer d.ring()
	}
	d.ask(func(a *asked) { a.granted, a.raiseUntil, a.cutUntil = setting, until, max(a.cutUntil, until) })
}

func (d *remote) Disown() {
	d.ask(func(a *asked) { a.disowned = true })
	d.ring()
}

func (d *remote) ask(change func(*asked)) {
	d.rack.mu.Lock()
	defer d.rack.mu.Unlock()
	change(&d.asked)
}

func (d *remote) ring() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// orders is for the driver. What the agent of an earlier life has asked no longer counts.
func (d *remote) orders(life int) asked {
	d.rack.mu.Lock()
	defer d.rack.mu.Unlock()
	if d.asked.life != life {
		return asked{disowned: d.asked.disowned}
	}
	return d.asked
}

// publish is for the driver.
func (d *remote) publish(f findings) {
	r := d.rack
	r.mu.Lock()
	defer r.mu.Unlock()
	if f != d.found && !d.listed {
		d.listed, r.changed = true, append(r.changed, d)
	}
	d.found = f
}
