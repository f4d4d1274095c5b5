package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Real reports whether a seed has real nodes. It has a random stream of its own, so the other seeds keep their stories.
func Real(seed uint64) bool { return rand.New(rand.NewPCG(seed, 23)).IntN(5) == 0 }

// drawNode makes a node of parts, with that chance, and returns its sheet and that of its type.
// Now and then the type does not say what it draws as it boots.
func (w *world) drawNode(l *layout, node int, like datasheet.Sheet, chance float64) (sheet, registered datasheet.Sheet) {
	if !w.chance(chance) {
		return like, like
	}
	made := realLayout{partCount: pick(w, 1, 2, 3, 5), bootDraw: pick(w, like.Min/2, like.Min, w.watts(like.Min, like.Min+like.Span()/3))}
	sheet = sheetOfParts(like)
	registered = sheet
	switch {
	case node == len(l.nodes)-1: // the spare machine may run under any node's name, and so under any type
		made.bootDraw = 0
	case w.chance(0.95):
		registered.Boot = made.bootDraw
	default:
		made.bootDraw = like.Max
	}
	l.real[node] = made
	return sheet, registered
}

// powerRealNodes builds the layout's real nodes, and boots those that have power.
func (s *storm) powerRealNodes() {
	for i, n := range s.world.nodes {
		if made, is := s.real[i]; is {
			s.note("%s is made of %d parts, and draws %d W as it boots", n, made.partCount, made.bootDraw)
			n.real = &realNode{node: n, realLayout: made, storm: s}
			n.real.reset()
			s.after(0, n.real.startGuard)
		}
	}
}

// realFaults strike a real node's guard, kernel or parts.
var realFaults = []func(*storm, *realNode){
	(*storm).hangGuard, (*storm).crashGuard, (*storm).stopGuard, (*storm).hangKernel, (*storm).revertPart,
	(*storm).ambushGuard, (*storm).ambushGuard, (*storm).ambushGuard,
	func(s *storm, r *realNode) { s.spoilDevice(r.node) },
	func(s *storm, r *realNode) { s.reboot(r, "someone says so") },
}

// mixInRealFaults makes about half of a seed's faults those of real nodes.
func (s *storm) mixInRealFaults() {
	drawn := some(s.world, realFaults)
	strike := func(s *storm, n *node) {
		if n.real == nil {
			n = s.anyNode()
		}
		if n.real != nil && !n.unpowered {
			pick(s.world, drawn...)(s, n.real)
		}
	}
	s.faults = slices.Concat(s.faults, slices.Repeat([]fault{strike}, len(s.faults)))
	s.acts = slices.Concat(s.acts, []act{(*storm).setBoot})
}

// briefly draws the length of a fault that may end just before or just after a watchdog fires.
func (s *storm) briefly() time.Duration {
	return s.span(0, 200*time.Millisecond) + s.millis(0, 800, 1700, 4000)
}

func (s *storm) hangGuard(r *realNode) {
	if r.guard != nil {
		s.note("the guard of %s hangs", r)
		s.lasting(s.briefly(), r.hang())
	}
}

// crashGuard kills the guard, at which Linux feeds its watchdog once more. Its agent may be slow to notice.
func (s *storm) crashGuard(r *realNode) {
	if r.guard == nil || r.frozen {
		return
	}
	s.note("the guard of %s is killed", r)
	r.harm()
	r.feedWatchdog()
	r.endGuard()
	if s.chance(0.5) {
		r.kill()
	}
	r.startGuardAfter(s.briefly())
}

// stopGuard stops the guard on purpose, which must leave the node up. It comes back later.
func (s *storm) stopGuard(r *realNode) {
	g := r.guard
	if g == nil {
		return
	}
	s.note("the guard of %s is told to stop", r)
	r.tell(func() {
		r.ready = false
		r.kill()
		g.Stop()
	})
}

// hangKernel stops all that runs on the node until its watchdog fires. An IPMI watchdog is fed once more at a panic.
func (s *storm) hangKernel(r *realNode) {
	if r.watchdog.firesAt == 0 || r.guard == nil || r.frozen {
		return
	}
	s.note("the kernel of %s hangs", r)
	if s.chance(0.5) {
		r.feedWatchdog()
	}
	r.frozen = true
	r.hang()
	r.pause()
}

// revertPart has firmware or a driver's reload uncap a part. The guard must put that right, or the watchdog fire.
func (s *storm) revertPart(r *realNode) {
	if !r.ready {
		return
	}
	i := s.rng.IntN(len(r.parts))
	s.note("part %d of %s loses its limit", i, r)
	s.suspects[r.name] = true
	r.harm()
	r.reverted = s.now.Add(harmMemory + r.sheet.Settle)
	r.setPart(i, r.parts[i].Max)
}

// ambushGuard lets the node's lease run out, and has a fault strike just as the guard would write the floor.
func (s *storm) ambushGuard(r *realNode) {
	r.ambush = func() {
		if s.healed {
			return
		}
		pick(s.world, s.hangGuard, s.hangGuard, s.crashGuard, s.hangKernel, func(r *realNode) { s.spoilDevice(r.node) })(r)
		if s.chance(0.5) {
			s.soon(s.briefly(), func() { s.crashGuard(r) })
		}
	}
	d, manager := 5*time.Second+s.duration(), []*process{s.managerFor(r.node)}
	pick(s.world,
		func() { s.cut(d, []*process{r.self()}, nil) },
		func() { s.takeDown(r.self(), d) },
		func() { s.block(d, traffic(nil, r.self(), wire.KindGrant), "no grant reaches "+r.name) },
		func() { s.cut(d, processesOf(s.managers), processesOf(s.roots)) },
		func() { s.cut(d, append(manager, r.self()), s.allBut(append(manager, r.self()))) },
	)()
}

func (s *storm) allBut(some []*process) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return slices.Contains(some, p) })
}

// reboot resets a machine, whose floor stays reserved. It comes back uncapped, and under another ID.
func (s *storm) reboot(r *realNode, why string) {
	s.note("%s reboots, since %s", r, why)
	s.rearranged = true
	r.kill()
	counted := s.watched(r.self()).counted
	s.reinstall(r.node, r.sheet, r.sheet.Min)
	s.watched(r.self()).counted, r.id = counted, s.rng.Uint64()|1
	r.startGuardAfter(s.duration())
}

// setBoot registers a draw at boot that is no less than the true one.
func (s *storm) setBoot(n *node) {
	if n.drawAtBoot() != 0 {
		s.request(state.Request{Kind: state.SetHardware, Nodes: n.name, Boot: pick(s.world, n.drawAtBoot(), s.watts(n.drawAtBoot(), n.sheet.Max))})
	}
}

// drawAtBoot returns 0 for a simulated device.
func (n *node) drawAtBoot() power.Watts {
	if n.real == nil {
		return 0
	}
	return n.real.bootDraw
}

// demandGuardsReady lets a healed world's real nodes go down, if they must, and boot.
func (s *storm) demandGuardsReady() {
	waiting := func(n *node) bool { return n.real != nil && !n.unpowered && !n.real.sound() }
	if limit := findingLimit; !s.await(limit, func() bool { return !slices.ContainsFunc(s.world.nodes, waiting) }) {
		s.fail("guard", "after a healthy %v, the guard of %s is not running", limit, s.world.nodes[slices.IndexFunc(s.world.nodes, waiting)])
	}
}
