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
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
)

var errDevice = errors.New("the device refused the write")

// node is an agent's process and the device that outlives it. They share a clock.
type node struct {
	process
	number int    // from 0
	id     uint64 // of its hardware
	agent  *agent.Agent
	run    uint64
	unseen bool // a write has landed since the agent's last step began

	sheet      datasheet.Sheet
	device     model.Device
	landing    clock.Time // the last that was scheduled
	reading    device.Reading
	nextSample clock.Time
	setting    device.Setting // as it last landed
	serial     uint64         // of setting
	writes     uint64         // asked for so far
	extensions uint64         // asked for so far
	extended   uint64         // the newest of those that reached the device
	late       []model.Write  // that a flaw keeps from the device for now, oldest first
	flaws      flaws
}

// flaws are the ways in which a device does worse than its sheet. The zero value is a
// sound device.
type flaws struct {
	fail, ignore, late float64       // chances for each write; a failed one may land all the same
	lateBy             time.Duration // at most
	absurd             *device.Reading
	stuck              bool // the sensor takes no new samples
}

// install gives the node its hardware, at that floor.
func (n *node) install(sheet datasheet.Sheet, floor power.Watts) {
	config := model.Config{Device: sheet.Device, Dial: &n.clock, Demand: model.Steady(sheet.Min)}
	if sheet.Error > 0 || sheet.Bias > 0 {
		config.Seed = n.w.rng.Uint64()
	}
	if n.w.variedWrites && sheet.Write > 0 {
		config.Delay = func() time.Duration { return pick(n.w, 0, sheet.Write, n.w.span(0, sheet.Write)) }
	}
	n.sheet, n.setting, n.late = sheet, device.Setting{Cap: floor, Floor: floor}, nil
	n.device = model.New(config, model.Write{Setting: n.setting, Serial: n.serial})
}

// limit is the node's setting now.
func (n *node) limit() power.Watts { return n.device.Setting(n.w.now) }

// lapsed reports whether a lease above the floor has run out.
func (n *node) lapsed() bool { return n.limit() < n.setting.Cap }

// bound is the most that the node can draw now.
func (n *node) bound() power.Watts { return n.device.Bound(n.w.now) }

func (n *node) demand() power.Watts { return n.device.Demand(n.w.now) }

func (n *node) draw() power.Watts { return min(n.demand(), n.bound()) }

func (n *node) boot() {
	// By the time that a device is open, the writes of the agent before have landed or never will.
	for len(n.late) > 0 {
		if n.w.chance(0.5) {
			n.accept(n.late[0])
		} else {
			n.late = n.late[1:]
		}
	}
	n.device.Abandon()
	n.run = n.w.rng.Uint64()
	n.agent = agent.New(agent.Config{Node: n.name, Run: n.run, Roots: n.w.rootAddrs}, n, &n.process)
}

func (n *node) receive(_ clock.Time, from netip.AddrPort, m wire.Message) { n.agent.Receive(from, m) }

func (n *node) step(clock.Time) (next clock.Time) {
	for n.unseen = true; n.unseen; {
		n.unseen = false
		next = n.agent.Step()
	}
	if n.clock.When(next) >= n.nextSample {
		return clock.Never // the sample wakes it first, which saves an event
	}
	return next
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
	return datasheet.Hardware{ID: n.id, Sheet: n.sheet}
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
	asked := model.Write{Setting: s, Serial: n.writes}
	lost, delay, err := n.mishap()
	switch {
	case lost:
	case delay > 0:
		n.late = append(n.late, asked)
		n.afterDelay(delay, func() {
			if slices.Contains(n.late, asked) {
				n.accept(asked)
			}
		})
	default:
		n.accept(asked)
	}
	return asked.Serial, err
}

// Extend implements device.Device.
func (n *node) Extend(serial uint64, s device.Setting) error {
	n.effect()
	for _, o := range n.w.observers {
		o.extending(n, serial, s)
	}
	n.extensions++
	lost, delay, err := n.mishap()
	switch {
	case lost:
	case delay > 0:
		life, number := n.life, n.extensions
		n.afterDelay(delay, func() {
			if n.life == life && n.extended < number {
				n.extend(number, serial, s)
			}
		})
	default:
		n.extend(n.extensions, serial, s)
	}
	return err
}

// mishap draws what the device's flaws do to one write.
func (n *node) mishap() (lost bool, delay time.Duration, err error) {
	w := n.w
	if w.chance(n.flaws.fail) {
		err = errDevice
	}
	lost = w.chance(n.flaws.ignore) || err != nil && w.chance(0.7)
	if !lost && w.chance(n.flaws.late) {
		delay = w.span(0, n.flaws.lateBy)
	}
	return lost, delay, err
}

// afterDelay has the device do something by itself, and wakes the agent if a write lands.
func (n *node) afterDelay(d time.Duration, f func()) {
	n.w.after(d, func() {
		f()
		if n.unseen {
			n.wake()
		}
	})
}

func (n *node) extend(number, serial uint64, s device.Setting) {
	n.extended = number
	if n.device.Extend(n.w.now, serial, s) {
		n.landed()
	}
}

// accept hands a write to the device. No earlier one can follow it.
func (n *node) accept(asked model.Write) {
	for len(n.late) > 0 && n.late[0].Serial <= asked.Serial {
		n.late = n.late[1:]
	}
	n.device.Write(n.w.now, asked)
	n.land()
}

// land lands the writes that are due, and comes back for the next.
func (n *node) land() {
	for n.device.Land(n.w.now) {
		n.landed()
	}
	if due := n.device.Due(); due != clock.Never && due != n.landing {
		n.landing = due
		n.afterDelay(due.Sub(n.w.now), n.land)
	}
}

func (n *node) landed() {
	w, old, s := n.w, n.setting, n.device.Landed()
	if w.trace != nil && (w.verbose || old.At(n.now()) != n.limit() || old.Floor != s.Floor) {
		w.note("%s is set to %d W for %v, then %d W, by manager:%d of %s", n, s.Cap, s.Until.Sub(n.now()), s.Floor, s.Manager, s.Enclave)
	}
	n.setting, n.serial, n.unseen = s.Setting, s.Serial, true
	for _, o := range w.observers {
		o.landed(n)
	}
}

// sensors are the nodes whose samples are taken at the same instants: those of one
// process that have the same kind of device.
type sensors []*node

func (w *world) startSensors() {
	for shared := range slices.Chunk(w.nodes, max(w.nodesPerProcess, 1)) {
		groups := map[datasheet.Device]*sensors{}
		for _, n := range shared {
			kind := n.sheet.Device
			if groups[kind] == nil {
				groups[kind] = new(sensors)
				w.queue.push(w.now.Add(w.span(0, kind.Sample)), groups[kind])
			}
			*groups[kind], n.nextSample = append(*groups[kind], n), clock.Never
		}
	}
}

func (s *sensors) happen() {
	first := (*s)[0]
	w := first.w
	next := w.now.Add(first.sheet.Sample)
	for _, n := range *s {
		switch {
		case n.flaws.stuck:
		case n.flaws.absurd != nil:
			n.reading = *n.flaws.absurd
			n.reading.At = n.now()
		default:
			n.reading = n.device.Sample(w.now)
		}
		n.nextSample = next
		n.wake()
	}
	w.queue.push(next, s)
}
