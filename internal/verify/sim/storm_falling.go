package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// fallTime is how long a ceiling keeps falling. It is well over what any one change may take.
const fallTime = 24 * time.Second

// drawsFalling has a random stream of its own, so the other seeds keep their stories.
func drawsFalling(seed uint64) bool { return rand.New(rand.NewPCG(seed, 38)).IntN(10) == 0 }

// falls are the ways in which the room for floors shrinks by some watts, a step at a time, over fallTime.
var falls = []func(s *storm, watts power.Watts, step time.Duration){
	(*storm).climbMeter, (*storm).rampDown, (*storm).stepCapDown, (*storm).stepFloorUp,
}

// runFallingCeiling switches a node on and raises a floor in a busy cluster whose ceiling keeps falling. Unless
// a storm is raging too, those and every reading and cap must each be enforced in the time that one alone may take.
func (s *storm) runFallingCeiling() {
	s.rearranged = true
	for _, n := range s.world.nodes {
		s.setDemand(n, highest)
	}
	s.demandRecovery()
	spare, sleeper, raised := s.log.state.Headroom(), s.world.nodes[0], s.world.nodes[1]
	s.powerDown(sleeper)
	s.lasting(forGood, func() { s.powerUp(sleeper) })
	s.run(7 * time.Second)
	s.ask(state.Request{Kind: state.NodesOff, Nodes: sleeper.name})
	s.run(s.span(7*time.Second, 10*time.Second))

	first := len(s.requests)
	for _, i := range s.rng.Perm(len(falls))[:1+s.rng.IntN(2)] {
		falls[i](s, spare/3, pick(s.world, 200*time.Millisecond, time.Second))
	}
	s.soon(s.span(0, 4*time.Second), func() {
		s.powerUpOnceEnforced(sleeper, s.ask(state.Request{Kind: state.NodesOn, Nodes: sleeper.name}))
	})
	s.soon(s.span(0, 4*time.Second), func() {
		s.ask(floorOf(raised.name, min(raised.sheet.Min+s.watts(1, spare/6+1), raised.sheet.Max)))
	})
	if s.chance(0.5) {
		s.run(s.span(0, 3*time.Second))
		s.runStorm()
		return
	}
	s.demandProgress(first)
}

func floorOf(node string, floor power.Watts) state.Request {
	return state.Request{Kind: state.SetFloor, Nodes: node, Watts: floor}
}

// inSteps calls do for fallTime, each time with a larger part of watts.
func (s *storm) inSteps(watts power.Watts, step time.Duration, do func(part power.Watts)) {
	for at := step; at <= fallTime; at += step {
		s.soon(at-step, func() { do(watts * power.Watts(at/step) / power.Watts(fallTime/step)) })
	}
}

func (s *storm) climbMeter(watts power.Watts, step time.Duration) {
	s.inSteps(watts, step, func(part power.Watts) { s.ask(loadOf(part, 60, part)) })
}

func (s *storm) rampDown(watts power.Watts, _ time.Duration) {
	from, rate := s.wallTime().Add(fallTime+10*time.Second).Unix(), power.Rate(float64(watts)/fallTime.Minutes())
	s.ask(state.Request{
		Kind: state.AddLimit, Name: "falling", Watts: s.log.state.Cap - watts, Ramp: max(rate, 1), Times: &state.Times{From: from, Until: from + 1},
	})
	s.lasting(forGood, func() {
		s.ask(state.Request{Kind: state.RemoveLimit, Name: "falling"})
		s.ask(state.Request{Kind: state.RemoveLimit, Name: "falling"}) // which ends its ramp
	})
}

func (s *storm) stepCapDown(watts power.Watts, step time.Duration) {
	from := s.log.state.Cap
	s.inSteps(watts, step, func(part power.Watts) { s.ask(state.Request{Kind: state.SetCap, Watts: from - part}) })
}

// stepFloorUp stands for a scheduler that keeps switching nodes on, which a tiny cluster has too few of.
func (s *storm) stepFloorUp(watts power.Watts, step time.Duration) {
	n := s.world.nodes[2]
	s.inSteps(min(watts, n.sheet.Span()), step, func(part power.Watts) { s.ask(floorOf(n.name, n.sheet.Min+part)) })
}

// demandProgress lets fallTime pass, and fails if one of the requests from the first on is without an outcome for too long.
func (s *storm) demandProgress(first int) {
	most := loweringLimit + 2*s.delays()
	for end := s.now.Add(fallTime); s.now < end && s.failure == nil; s.run(100 * time.Millisecond) {
		for ; first < len(s.requests) && s.requests[first].answered && s.now.Sub(s.requests[first].answeredAt) > most; first++ {
			if q := s.requests[first]; s.log.state.Outcome(q.result.Revision) == (state.Outcome{}) {
				s.fail("cap_change", "%s still waits after %v", describeRequest(&q.Request), most)
			}
		}
	}
}
