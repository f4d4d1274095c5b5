package sim

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
)

// node is an agent's process and the device that outlives it. They share a clock.
type node struct {
	process
	number int    // from 0
	id     uint64 // of its hardware
	agent  *agent.Agent
	run    uint64
	key    uint64 // the serial of its agent's key
	unseen bool   // a write has landed since the agent's last step began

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

	wasFaulty   bool       // its device has been held, or has had a broken part
	disobeys    bool       // its device is held at its highest setting
	stuckSince  clock.Time // when that began; Never if the machine has booted since
	quarantined bool       // as its agents keep it, until the machine boots
	exposure    exposure   // of that
	hidesSettle bool       // its device describes itself as obeying at once, whatever its sheet says

	mode    datasheet.Mode // of its guard, if it has one
	untold  bool           // as in datasheet.Sheet
	ungated bool           // likewise
	guard   *guarded       // nil unless it is made of parts
	waits   bool           // its agent does, to be admitted by that guard
	hangs   []clock.Time   // the ends of those that are on
	hasHung bool           // with a hold, at any time

	likeness
	absence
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
	n.stuckSince, n.quarantined = clock.Never, false
	if n.w.partDevices != nil {
		n.assemble()
	}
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
	if n.waits = n.guard != nil && !n.guard.admit(); n.waits {
		return
	}
	config := agent.Config{Node: n.name, Serial: n.key, Run: n.run, Untold: n.untold, Roots: n.w.rootAddrs}
	config.Quarantined, config.KeepQuarantine = n.quarantined, func(on bool) { n.quarantined = on }
	n.agent = agent.New(config, n, &n.process)
}

func (n *node) receive(_ clock.Time, from netip.AddrPort, m wire.Message) {
	if !n.waits && m.Route().Serial == n.key { // or its signature would not match
		n.agent.Receive(from, m)
	}
}

func (n *node) step(clock.Time) (next clock.Time) {
	if n.waits {
		if n.boot(); n.waits {
			return clock.Never // the next sample wakes it
		}
	}
	for n.unseen = true; n.unseen; {
		n.unseen = false
		next = n.agent.Step()
	}
	if n.clock.When(next) >= n.nextSample {
		return clock.Never // the sample wakes it first, which saves an event
	}
	return next
}
