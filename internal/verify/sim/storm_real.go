package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/node/device"
	"wattlease/internal/root/state"
)

// FirstRealSeed and the seeds after it, up to FirstCopySeed, put every node behind a guard that watches or enforces.
// Those before FirstPartSeed only model what a guard shows its agent.
const FirstRealSeed = 450_000_000_000

func (w *world) drawMode() datasheet.Mode {
	if w.partDevices != nil {
		return datasheet.Enforce
	}
	return pick(w, datasheet.Watch, datasheet.Enforce, datasheet.Enforce)
}

// fitGuards comes before any agent starts. The nodes are registered as simulated until an operator says otherwise.
func (s *storm) fitGuards() {
	for _, n := range s.world.nodes {
		n.mode = s.drawMode()
	}
	if s.partDevices != nil {
		s.faults = append(slices.Clip(s.faults), (*storm).reboot, (*storm).spoilPart, (*storm).spoilPart)
		return
	}
	s.faults = append(slices.Clip(s.faults), (*storm).reboot, (*storm).losePartsSensor)
	s.acts = append(slices.Clip(s.acts), (*storm).setMode)
	if s.chance(0.7) {
		s.after(time.Second, func() { s.request(modeOf(hostlist.Compress(s.layout.nodes[:len(s.layout.nodes)-1]), datasheet.Watch)) })
	}
}

func modeOf(nodes string, mode datasheet.Mode) state.Request {
	return state.Request{Kind: state.SetHardware, Nodes: nodes, Mode: mode.String()}
}

func (s *storm) setMode(n *node) { s.request(modeOf(s.group(n), s.drawMode())) }

// reboot brings a node back at its lowest setting, which covers what it draws until its guard has run. That guard may have either mode.
func (s *storm) reboot(n *node) {
	if n.unpowered {
		return
	}
	s.rearranged = true
	s.powerDown(n)
	s.reinstall(n, n.sheet, n.sheet.Min)
	n.id, n.mode = s.rng.Uint64()|1, s.drawMode()
	s.lasting(s.duration(), func() { s.powerUp(n) })
}

// losePartsSensor has the guard count some part at its peak.
func (s *storm) losePartsSensor(n *node) {
	n.flaws.absurd = &device.Reading{Draw: s.watts(n.sheet.Min, n.sheet.Max), Counted: 1, Incomplete: true}
	s.note("a part of %s has no sensor, so the node reads %d W", n, n.flaws.absurd.Draw)
	s.lasting(s.duration(), func() { n.flaws.absurd = nil })
}

// checkWatched demands that no limit is called enforced over a machine whose guard is known only to watch.
func (c *checker) checkWatched() {
	for _, n := range c.world.nodes {
		if n.mode != datasheet.Watch || n.unpowered {
			continue
		}
		_, own := n.reserve(c.state)
		if own == nil || *own.Hardware != n.Describe() {
			continue
		}
		enforced := c.state.CeilingEnforcement().Standing == state.InForce
		for circuit := range own.Circuit.Outward() {
			enforced = enforced || c.state.CircuitEnforcement(circuit).Standing == state.InForce
		}
		if enforced {
			c.fail("cap_change", "a limit over %s is called enforced, though its guard only watches", n)
		}
	}
}

// enforceEverywhere ends a pilot.
func (s *storm) enforceEverywhere() {
	for _, n := range s.world.nodes {
		if n.mode == datasheet.Watch {
			restart := n.down()
			n.mode = datasheet.Enforce
			restart()
		}
	}
	s.run(2 * reuseLimit) // Nodes that were meant to obey serve their probation.
}
