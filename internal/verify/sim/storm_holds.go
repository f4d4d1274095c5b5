package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

// FirstHoldSeed and the seeds after it, up to FirstCopySeed, all draw holds and hangs beside the other faults.
const FirstHoldSeed = 400_000_000_000

// firstHoldAndLimitSeed and the seeds after it, up to FirstRealSeed, also draw named limits and loads.
const firstHoldAndLimitSeed = 440_000_000_000

const longestDrawnHold = 6 * time.Second

func isHoldSeed(seed uint64) bool { return FirstHoldSeed <= seed && seed < FirstCopySeed }

func (w *world) drawHold() datasheet.Hold {
	if w.partDevices != nil { // nothing outside resets these machines
		return pick(w, 0, datasheet.NeverReclaim, datasheet.KeepSetting)
	}
	return pick(w, 0, datasheet.Hold(w.span(0, longestDrawnHold)), datasheet.NeverReclaim, datasheet.NeverReclaim, datasheet.KeepSetting, datasheet.KeepSetting)
}

func withHolds(draw func(*world) layout) func(*world) layout {
	return func(w *world) layout {
		l := draw(w)
		drawHolds(w, &l)
		return l
	}
}

func drawHolds(w *world, l *layout) {
	l.genesis.Hold = w.drawHold()
	for i := range l.genesis.Types {
		l.genesis.Types[i].Hold = w.drawHold()
	}
}

// hang stops the node's agent and its device's timer. The result ends that, and must be called within d.
func (n *node) hang(d time.Duration, hold datasheet.Hold) (wake func()) {
	w := n.w
	w.note("%s hangs for %v, with %v", n, d, hold)
	retime := func() {
		if n.device.Hang(w.now, slices.Max(append(n.hangs, w.now)), hold) {
			n.landed()
		}
	}
	end, resume, allow := w.now.Add(d), n.pause(), n.keepFromStarting()
	n.hangs, n.hasHung = append(n.hangs, end), n.hasHung || hold != 0
	retime()
	return func() {
		i := slices.Index(n.hangs, end)
		n.hangs = slices.Delete(n.hangs, i, i+1)
		retime()
		if n.guard != nil {
			n.guard.do(func() {})
		}
		resume()
		allow()
	}
}

// hangNode lets a node overstay for as long as the roots have allowed for.
func (s *storm) hangNode(n *node) {
	if _, own := n.reserve(s.log.state); s.hasHoldInForce(n) && len(n.hangs) == 0 {
		d := s.longDuration()
		s.lasting(d, n.hang(d, n.mode.Hold(own.Hold())))
	}
}

// hasHoldInForce reports whether the roots allow for the node's hold, if it has one.
func (s *storm) hasHoldInForce(n *node) bool {
	_, own := n.reserve(s.log.state)
	return own != nil && !own.Unconfirmed && !own.Down && !own.WasDown && !n.unpowered
}

func (s *storm) setHold(n *node) {
	if s.log.state.Format() >= state.Format4 {
		s.request(state.Request{Kind: state.SetHardware, Nodes: s.group(n), Hold: s.drawHold().Spec()})
	}
}

func (s *storm) runStormWithHolds(seed uint64) {
	runStorm := s.runStorm
	if firstHoldAndLimitSeed <= seed && seed < FirstRealSeed {
		runStorm = s.runStormWithLimits
	}
	s.faults = append(slices.Clip(s.faults), (*storm).hangNode, (*storm).hangNode)
	s.acts = append(slices.Clip(s.acts), (*storm).setHold)
	if s.chance(0.15) && s.spare().mode == datasheet.Simulate {
		s.await(reuseLimit, s.serving)
		for range 3 { // once both machines are counted
			s.soon(reuseLimit+s.span(0, 20*time.Second), func() { s.hangNode(pick(s.world, s.world.nodes...)) })
		}
		s.runStormWithCopy()
	} else {
		for range 2 { // so that the second meets what the first has left silent
			s.soon(s.span(0, 3*time.Second), func() { s.hangNode(s.anyNode()) })
			if s.partDevices != nil {
				s.soon(s.span(0, 3*time.Second), func() { s.spoilPart(s.anyNode()) })
			}
			runStorm()
		}
	}
	s.heal()
	if s.spare().mode != datasheet.Simulate {
		s.enforceEverywhere()
	}
	s.freeHeldWatts()
}

// freeHeldWatts does what only an operator can, for each node whose watts are held for a machine that is gone.
func (s *storm) freeHeldWatts() {
	if !s.rearranged && !s.recovered {
		return
	}
	s.run(2 * reuseLimit)
	for _, name := range s.layout.nodes {
		saved := s.log.state.Node(name)
		present := func(n *node) bool { return !n.unpowered && n.name == name && n.addr == saved.Addr }
		overdrawn := slices.ContainsFunc(s.log.state.StraysOf(name), func(stray state.Stray) bool { return stray.Overdraw != 0 })
		if overdrawn || saved != nil && saved.Hold().Endless() && !slices.ContainsFunc(s.world.nodes, present) {
			s.powerCycle(name)
		}
	}
}

// powerCycle takes all the machines under a name through `node off` and `node on`.
func (s *storm) powerCycle(name string) {
	running := slices.DeleteFunc(slices.Clone(s.world.nodes), func(n *node) bool { return n.unpowered || n.name != name })
	for _, n := range running {
		s.powerDown(n)
	}
	s.run(2 * reuseLimit) // for the last echo of its announcements
	s.ask(state.Request{Kind: state.NodesOff, Nodes: name})
	if !s.await(2*reuseLimit, func() bool { return s.log.state.Node(name) == nil && len(s.log.state.StraysOf(name)) == 0 }) {
		s.fail("reuse", "`node off` has not freed the watts of %s", name)
	}
	if len(running) > 0 {
		s.ask(state.Request{Kind: state.NodesOn, Nodes: name})
	}
	for _, n := range running {
		s.powerUp(n)
	}
}
