package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const (
	// namingLimit is how long a device may draw beyond its grant, once its sensor can have shown that, before the roots have it on record.
	namingLimit = 2 * time.Second
	// forgivingLimit is how long the record may outlast the fault, beyond the device's own delays.
	forgivingLimit = 8 * time.Second
)

// drawsDisobedience has a random stream of its own, so the other seeds keep their stories.
func drawsDisobedience(seed uint64) bool { return rand.New(rand.NewPCG(seed, 36)).IntN(12) == 0 }

// disobey has a device ignore its grants, and its node want all that it can draw, until the result is called.
func (w *world) disobey(n *node) (obey func()) {
	w.note("%s ignores its grants", n)
	n.disobeys = true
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
	s.demandRecovery()
	var mend []func()
	for range 1 + s.rng.IntN(2) {
		mend = append(mend, s.disobey(s.anyNode()))
	}
	slowest := s.slowest()
	delays := 2*slowest.Write + slowest.Settle + slowest.Window + slowest.Sample
	s.run(2*delays + namingLimit + loweringLimit)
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
	if !s.await(2*delays+forgivingLimit, func() bool { return !s.log.state.AnyOverdrawn() }) {
		s.fail("reuse", "a device that obeys again is still on record")
	}
}

// demandRoomForDisobedient lets time pass, and fails if the nodes draw more than some limit.
func (s *storm) demandRoomForDisobedient(d time.Duration) {
	s.await(d, func() bool {
		for _, l := range s.limits {
			if over := s.overdraw(l); over != "" {
				s.fail("cap", "under %s, %s", l, over)
			}
		}
		return false
	})
}

// overdraw says how the nodes' draw passes a limit, unless it would with every sound one at its floor. A device
// that is within its sensor's doubt of its grant cannot be told from a sound one, so it counts at that grant.
func (c *checker) overdraw(l *watchedLimit) string {
	var drawn, least power.Watts
	for _, n := range slices.DeleteFunc(slices.Clone(c.world.nodes), func(n *node) bool { return n.unpowered || !l.has(n.name) }) {
		draw, granted := n.draw(), n.setting.At(n.now())
		hidden := float64(draw)*(1-n.sheet.Error)*(1-n.sheet.Bias) <= float64(granted)*(1+n.sheet.Error)*(1.02+n.sheet.Bias)
		switch {
		case !n.disobeys:
			least += n.setting.Floor
		case hidden:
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
