package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const (
	// namingLimit is how long a device may draw beyond its grant, once its sensor can have shown that, before the roots have it on record.
	namingLimit = 2 * time.Second
	// forgivingLimit is how long the record may outlast the fault, beyond the device's own delays.
	forgivingLimit = 8 * time.Second
	// quarantineLimit is how long a mended device may wait for its test or its clearing. Relapses lengthen a probation to 5 minutes.
	quarantineLimit = 5 * time.Minute * 100 / 95
	// exposurePoll is how often the devices that ignore their grants are looked at.
	exposurePoll = 10 * time.Millisecond
)

// drawsDisobedience has a random stream of its own, so the other seeds keep their stories.
func drawsDisobedience(seed uint64) bool { return rand.New(rand.NewPCG(seed, 36)).IntN(12) == 0 }

// disobey has a device ignore its grants, and its node want all that it can draw, until the result is called.
func (w *world) disobey(n *node) (obey func()) {
	w.note("%s ignores its grants", n)
	n.disobeys, n.stuckSince, n.wasFaulty, n.exposure = true, w.now, true, exposure{}
	n.device.Hold(n.sheet.Max)
	w.setDemand(n, highest)
	return func() {
		w.note("%s obeys its grants again", n)
		n.disobeys = false
		n.device.Hold(0)
	}
}

// runDisobedience has some devices ignore their grants in a cluster that is in order. The other nodes must
// make room for them, and the record must outlast a failure and keep a lowering from being called enforced.
func (s *storm) runDisobedience() {
	s.demandOrder()
	var mend []func()
	for range 1 + s.rng.IntN(2) {
		mend = append(mend, s.disobey(s.anyNode()))
	}
	for end := s.now.Add(s.roomLimit()); s.now < end && s.failure == nil; s.run(min(exposurePoll, end.Sub(s.now))) {
		s.followExposures()
	}
	s.demandRoomForDisobedient(time.Second)

	if len(s.managers) > 1 && s.chance(0.7) {
		pick(s.world, singleFailures...).strike(s, s.anyNode())
	}
	s.demandRoomForDisobedient(s.span(0, 4*time.Second))
	s.heal()
	if s.log.state.AnyOverdrawn() {
		q := s.ask(state.Request{Kind: state.SetCap, Watts: s.log.state.Cap})
		s.run(loweringLimit)
		if q.answered && q.result.Refusal == nil && s.log.state.AnyOverdrawn() && s.log.state.Enforced(q.result.Revision) {
			s.fail("cap_change", "the cap is called enforced while a device ignores its grants")
		}
	}

	for _, obey := range mend {
		obey()
	}
	if !s.await(2*s.delays()+forgivingLimit, func() bool { return !s.log.state.AnyOverdrawn() }) {
		s.fail("reuse", "a device that obeys again is still on record")
	}
}

// clearMended does what an operator does after a repair, for the devices that no load can test: their jobs want too little,
// they get no lease, or some limit has no room for them. Any other must pass its test unaided. No check excuses a quarantine.
func (c *checker) clearMended() {
	s := c.log.state
	for _, n := range c.world.nodes {
		if n.isMended() && c.cannotBeTested(n) && s.Format() >= state.Format6 && !c.unanswered() {
			c.ask(state.Request{Kind: state.ClearDevices, Nodes: n.name})
		}
	}
}

func (n *node) isMended() bool {
	return n.wasFaulty && !n.disobeys && (n.guard == nil || !slices.ContainsFunc(n.guard.parts, func(p *part) bool { return p.fault != sound }))
}

func (c *checker) cannotBeTested(n *node) bool {
	s := c.log.state
	if slices.ContainsFunc(s.StraysOf(n.name), func(stray state.Stray) bool { return stray.Untested() > 0 }) {
		return true
	}
	saved := s.Node(n.name)
	if saved == nil || !saved.OnTrial || saved.Overdraw != 0 {
		return false
	}
	crowded := s.HeldByRecovery() || s.CapUnnamed() || !s.DistrustFits(s.Ceiling()) || s.Bound() && !s.DistrustFits(s.BaseRoom(state.Now).Beside(0))
	for circuit := range saved.Circuit.Outward() {
		crowded = crowded || s.CircuitEnforcement(circuit).Standing == state.Over
	}
	test := n.setting.Floor + n.sheet.Span()/8
	crowded = crowded || s.Floors()+n.sheet.Span()/8 > s.Ceiling() // a floor that waits may stand in for its reserve
	narrow := min(cmp.Or(askedOf(saved).Max, power.Max), saved.Range().Max) < test
	return n.demand() < test || (crowded || narrow) && n.setting.At(n.now()) < test
}

// delays is the longest that a change of a setting can take to be made and to show in a reading.
func (c *checker) delays() time.Duration {
	slowest := c.slowest()
	return 2*slowest.Write + slowest.Settle + slowest.Window + slowest.Sample
}

// roomLimit is how long it may take to find out a device and to cut others for it.
func (c *checker) roomLimit() time.Duration { return 2*c.delays() + namingLimit + loweringLimit }

// exposure says for how long a device that ignores its grants could have been found out. That takes a grant
// under its draw, which may come at any time. The spells add up, so a device gets roomLimit only once.
type exposure struct {
	wasHidden bool
	looked    clock.Time
	shown     time.Duration
}

// hidden reports whether the node is within its sensor's doubt of its grant, and so cannot be told from a sound one.
func (n *node) hidden() bool {
	const rounding = 3
	granted := n.setting.At(n.now()) + rounding
	return float64(n.draw())*(1-n.sheet.Error)*(1-n.sheet.Bias) <= float64(granted)*(1+n.sheet.Error)*(1+n.sheet.Bias)
}

func (c *checker) followExposures() {
	for _, n := range c.world.nodes {
		e := &n.exposure
		switch {
		case !n.disobeys:
		case n.hidden():
			e.wasHidden = true
		case e.wasHidden:
			e.shown += c.now.Sub(e.looked)
		}
		e.looked = c.now
	}
}

// beingFoundOut reports whether the node has been hidden, and has since been exposed for less than roomLimit.
func (c *checker) beingFoundOut(n *node) bool {
	return n.disobeys && n.exposure.wasHidden && !n.hidden() && n.exposure.shown < c.roomLimit()
}

// demandRoomForDisobedient lets time pass, and fails if the nodes draw more than some limit.
// It goes on while a device is being found out, so that each is judged in the end.
func (s *storm) demandRoomForDisobedient(d time.Duration) {
	judge := func() (settled bool) {
		s.followExposures()
		for _, l := range s.limits {
			if over := s.overdraw(l); over != "" {
				s.fail("cap", "under %s, %s", l, over)
			}
		}
		return !slices.ContainsFunc(s.world.nodes, s.beingFoundOut)
	}
	s.await(d, func() bool { judge(); return false })
	if !s.await(time.Duration(len(s.nodes))*s.roomLimit(), judge) { // they may be exposed one after another
		s.fail("cap", "a device that ignores its grants was never judged")
	}
}

// overdraw says how the nodes' draw passes a limit, unless it would with every sound one at
// its floor. A device that is hidden, or is still being found out, counts at its grant.
func (c *checker) overdraw(l *watchedLimit) string {
	var drawn, least power.Watts
	for _, n := range slices.DeleteFunc(slices.Clone(c.world.nodes), func(n *node) bool { return n.unpowered || !l.has(n.name) }) {
		draw, granted := n.draw(), n.setting.At(n.now())
		switch {
		case !n.disobeys:
			least += n.setting.Floor
		case n.hidden() || c.beingFoundOut(n):
			draw, least = min(draw, granted), least+granted
		default:
			least += draw
		}
		drawn += draw
	}
	if drawn > max(l.limit, least) {
		return fmt.Sprintf("the nodes draw %d W of %d W: %s", drawn, l.limit, c.potentials())
	}
	return ""
}
