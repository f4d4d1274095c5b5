package sim

import (
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/root/state"
)

// These faults are what people do to machines: power them down and up, replace them, name
// them wrongly, and tell the roots too late or not at all.

// powerDown leaves the machine drawing nothing. Its device keeps its floor.
func (s *storm) powerDown(n *node) {
	if n.unpowered {
		return
	}
	s.note("%s is powered down", n)
	n.unpowered = true
	n.kill()
	s.reinstall(n, n.sheet, n.setting.Floor)
}

// powerUp boots the machine, which may give it another ID.
func (s *storm) powerUp(n *node) {
	if !n.unpowered {
		return
	}
	if s.chance(0.7) {
		n.id = s.rng.Uint64() | 1
	}
	s.note("%s is powered up at %v, with a floor of %d W and a range of %v", n, n.addr, n.setting.Floor, n.sheet.Range)
	n.unpowered, s.changed = false, true
	if n.downs == 0 {
		n.start()
	}
}

func (s *storm) reinstall(n *node, sheet datasheet.Sheet, floor power.Watts) {
	demand := n.demand()
	n.install(sheet, floor)
	n.device.SetDemand(s.now, model.Steady(min(max(demand, sheet.Min), sheet.Max)))
	s.replaced(n)
}

// refit gives a machine that is powered down another range, floor or address.
func (s *storm) refit(n *node) {
	if !n.unpowered {
		return
	}
	sheet := n.sheet
	sheet.Range = pick(s.world, sheet.Range, sheet.Range, pick(s.world, otherRanges...))
	if sheet == n.sheet || s.chance(0.7) { // else it is one device, described anew
		n.id = s.rng.Uint64() | 1
	}
	if s.chance(0.2) {
		n.changePort()
	}
	s.reinstall(n, sheet, pick(s.world, sheet.Min, sheet.Max, s.watts(sheet.Min, sheet.Max)))
}

// replaceMachine swaps a node's hardware, and tells nobody.
func (s *storm) replaceMachine(n *node) {
	s.rearranged = true
	s.powerDown(n)
	s.refit(n)
	s.lasting(s.duration(), func() { s.powerUp(n) })
}

// maintain takes a node through `node off` and `node on`. It may be powered up too early.
func (s *storm) maintain(n *node) {
	s.rearranged = true
	s.powerDown(n)
	off := s.duration()
	on := off + s.duration()
	s.soon(off, func() { s.request(state.Request{Kind: state.NodesOff, Nodes: n.name}) })
	if s.chance(0.8) {
		s.soon(on, func() { s.request(state.Request{Kind: state.NodesOn, Nodes: n.name}) })
	}
	s.lasting(pick(s.world, on+s.duration(), s.duration()), func() { s.powerUp(n) })
}

// misinform says that nodes are off or on, whatever they are. It may silence one first.
func (s *storm) misinform(n *node) {
	s.rearranged = true
	if s.chance(0.6) {
		pick(s.world, func() { s.isolateNode(n) }, func() { s.lasting(s.duration(), n.pause()) })()
	}
	s.soon(s.duration()/2, func() {
		s.repeat(func(odd bool) {
			kind := pick(s.world, state.NodesOff, state.NodesOff, state.RemoveNodes)
			if odd {
				kind = state.NodesOn
			}
			s.request(state.Request{Kind: kind, Nodes: s.group(n), Spare: kind == state.NodesOff && s.chance(0.2)})
		})
	})
}

func (w *world) spare() *node { return w.nodes[len(w.nodes)-1] }

// plugIn powers the spare machine up, under its own name or as a second machine under a node's.
func (s *storm) plugIn(n *node) {
	s.rearranged = true
	spare := s.spare()
	s.powerDown(spare)
	spare.name = pick(s.world, n.name, n.name, s.layout.nodes[spare.number])
	s.refit(spare)
	s.powerUp(spare)
	if s.chance(0.5) {
		s.soon(s.span(0, time.Second), func() { s.lasting(s.duration(), n.pause()) })
	}
	if s.chance(0.3) {
		s.soon(s.duration(), func() {
			s.powerDown(spare)
			s.soon(s.duration(), func() { s.request(state.Request{Kind: state.NodesOff, Nodes: spare.name, Spare: true}) })
		})
	}
}
