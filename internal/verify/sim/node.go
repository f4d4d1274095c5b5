package sim

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
)

var errDevice = errors.New("the device refused the write")

// node is an agent's process and the device that outlives it. They share a clock.
type node struct {
	process
	number    int // from 0
	agent     *agent.Agent
	run       uint64
	refreshed bool // the agent has yet to hear of the latest reading

	demand  func() power.Watts
	reading device.Reading
	setting device.Setting
	serial  uint64  // of setting
	writes  uint64  // asked for so far
	late    []write // still to land, oldest first
	flaws   flaws
}

type write struct {
	setting device.Setting
	serial  uint64
}

// flaws are the ways in which a device misbehaves. The zero value is a sound device.
type flaws struct {
	fail, ignore, late float64       // chances for each write; a failed one may land all the same
	lateBy             time.Duration // at most
	absurd             *device.Reading
}

func steady(w power.Watts) func() power.Watts { return func() power.Watts { return w } }

// limit is the node's setting now.
func (n *node) limit() power.Watts { return n.setting.At(n.now()) }

func (n *node) draw() power.Watts { return min(n.demand(), n.limit()) }

func (n *node) boot() {
	// Opening a device settles the writes of the agent before.
	for _, late := range n.late {
		if n.w.chance(0.5) {
			n.land(late)
		}
	}
	n.late, n.run = nil, n.w.rng.Uint64()
	n.agent = agent.New(agent.Config{Node: n.name, Run: n.run, Roots: n.w.rootAddrs}, n, &n.process)
}

func (n *node) receive(_ clock.Time, from netip.AddrPort, m wire.Message) { n.agent.Receive(from, m) }

func (n *node) step(clock.Time) clock.Time {
	if n.refreshed {
		n.refreshed = false
		n.agent.Tick()
	}
	return clock.Never
}

// Now implements device.Device.
func (n *node) Now() clock.Time {
	n.effect()
	return n.now()
}

// Sense implements device.Device.
func (n *node) Sense() device.Reading { return n.reading }

// Describe implements device.Device.
func (n *node) Describe() datasheet.Hardware {
	g := &n.w.genesis
	return datasheet.Hardware{ID: uint64(n.number + 1), Sheet: datasheet.Sheet{Range: datasheet.Range{Min: g.Min, Max: g.Max}, Device: datasheet.Ideal}}
}

// Extend implements device.Device.
func (n *node) Extend(serial uint64, s device.Setting) error {
	n.effect()
	if serial == n.serial && n.now() < n.setting.Until {
		s.Cap, s.Floor = n.setting.Cap, n.setting.Floor
		n.land(write{s, serial})
	}
	return nil
}

// Read implements device.Device.
func (n *node) Read() (device.Setting, uint64) {
	n.effect()
	return n.setting, n.serial
}

// Write implements device.Device.
func (n *node) Write(s device.Setting) (serial uint64, err error) {
	n.effect()
	n.writes++
	w, asked := n.w, write{s, n.writes}
	if w.chance(n.flaws.fail) {
		err = errDevice
	}
	switch {
	case w.chance(n.flaws.ignore) || err != nil && w.chance(0.7):
	case w.chance(n.flaws.late):
		n.late = append(n.late, asked)
		w.after(w.span(0, n.flaws.lateBy), func() {
			if slices.Contains(n.late, asked) {
				n.land(asked)
			}
		})
	default:
		n.land(asked)
	}
	return asked.serial, err
}

func (n *node) land(asked write) {
	if w, old, s := n.w, n.setting, asked.setting; w.trace != nil && (w.verbose || n.limit() != s.At(n.now()) || old.Floor != s.Floor) {
		w.note("%s is set to %d W for %v, then %d W, by manager:%d of %s", n, s.Cap, s.Until.Sub(n.now()), s.Floor, s.Manager, s.Enclave)
	}
	n.setting, n.serial = asked.setting, asked.serial
	for len(n.late) > 0 && n.late[0].serial <= n.serial {
		n.late = n.late[1:]
	}
	for _, o := range n.w.observers {
		o.landed(n)
	}
}

// sensors are the nodes whose readings are refreshed at the same instants.
type sensors []*node

func (w *world) startSensors() {
	for group := range slices.Chunk(w.nodes, max(w.nodesPerSensor, 1)) {
		w.queue.push(w.now.Add(w.span(0, device.SensorPeriod)), new(sensors(group)))
	}
}

func (s *sensors) happen() {
	w := (*s)[0].w
	for _, n := range *s {
		demand, limit := n.demand(), n.limit()
		n.reading = device.Reading{Draw: min(demand, limit), Throttled: demand > limit}
		if n.flaws.absurd != nil {
			n.reading = *n.flaws.absurd
		}
		n.reading.At, n.refreshed = n.now(), true
		n.wake()
	}
	w.queue.push(w.now.Add(device.SensorPeriod), s)
}
