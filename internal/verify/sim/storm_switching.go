package sim

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// drawsSwitching has a random stream of its own, so the other seeds keep their stories.
func drawsSwitching(seed uint64) bool { return rand.New(rand.NewPCG(seed, 29)).IntN(3) == 0 }

var switchingActs = []act{
	(*storm).switchOnAndRegret, (*storm).switchOnAndRegret, (*storm).switchOnAndRegret, (*storm).testBoot, (*storm).testBoot,
	(*storm).undoInPart, (*storm).undoInPart, (*storm).lowerCap, (*storm).changePriority,
}

// runStormWithSwitching first switches some nodes off, so that the others take their watts. Operators and
// the scheduler then switch them on, and repeat and undo that and other changes, during a storm.
func (s *storm) runStormWithSwitching() {
	s.switchSomeOff()
	s.run(10 * time.Second)
	if s.chance(0.5) {
		s.lowerCap(nil)
	}
	for range 2 + s.rng.IntN(6) {
		s.soon(s.span(0, 4*time.Second), func() { pick(s.world, switchingActs...)(s, s.anyUnpoweredNode()) })
	}
	s.runStorm()
}

func (s *storm) switchSomeOff() {
	s.rearranged = true
	for range 1 + s.rng.IntN(3) {
		n := s.anyNode()
		s.powerDown(n)
		s.ask(state.Request{Kind: state.NodesOff, Nodes: n.name})
		s.soon(s.span(6*time.Second, 8*time.Second), func() { s.request(state.Request{Kind: state.NodesOff, Nodes: n.name}) })
		s.lasting(forGood, func() { s.powerUp(n) })
	}
}

// anyUnpoweredNode returns any node if all have power.
func (s *storm) anyUnpoweredNode() *node {
	for _, i := range s.rng.Perm(len(s.world.nodes) - 1) {
		if s.world.nodes[i].unpowered {
			return s.world.nodes[i]
		}
	}
	return s.anyNode()
}

// switchOnAndRegret switches a node on, and then does so again or takes it back. Like
// a scheduler, it powers the machine as soon as a request to switch it on is called enforced.
func (s *storm) switchOnAndRegret(n *node) {
	s.repeat(func(odd bool) {
		kind := state.NodesOn
		if odd {
			kind = pick(s.world, state.NodesOn, state.NodesOff, state.RemoveNodes)
		} else if s.log.state.Node(n.name) == nil && s.log.state.OffNode(n.name) == nil {
			kind = state.AddNodes
		}
		q := s.ask(state.Request{Kind: kind, Nodes: pick(s.world, n.name, s.group(n))})
		if kind == state.NodesOn || kind == state.AddNodes {
			s.powerUpOnceEnforced(n, q)
		}
	})
}

func (s *storm) powerUpOnceEnforced(n *node, q *request) {
	s.soon(20*time.Millisecond, func() {
		switch outcome := s.log.state.Outcome(q.result.Revision); {
		case q.dropped:
		case !q.answered || outcome == state.Outcome{}:
			s.powerUpOnceEnforced(n, q)
		case outcome.Enforced:
			s.powerUp(n)
		}
	})
}

// testBoot powers a machine for a moment, which leaves a stray's reserve if its node is off. The node is then switched on.
func (s *storm) testBoot(n *node) {
	if !n.unpowered {
		return
	}
	s.powerUp(n)
	s.soon(s.span(0, time.Second), func() {
		s.powerDown(n)
		s.lasting(forGood, func() { s.powerUp(n) })
		s.switchOnAndRegret(n)
	})
}

// undoInPart makes a change of two nodes, of which one may be slow to obey, and then another change of the other.
func (s *storm) undoInPart(slow *node) {
	other := s.anyNode()
	kind := pick(s.world, state.SetFloor, state.SetHardware, state.MoveNodes)
	draw := func(nodes string) state.Request {
		switch kind {
		case state.SetFloor:
			return state.Request{Kind: kind, Nodes: nodes, Watts: s.watts(other.sheet.Min, other.sheet.Min+200)}
		case state.SetHardware:
			return state.Request{Kind: kind, Nodes: nodes, Max: s.watts(other.sheet.Max-200, other.sheet.Max)}
		default:
			return state.Request{Kind: kind, Nodes: nodes, To: s.anyEnclave()}
		}
	}
	s.request(draw(slow.name + "," + other.name))
	s.soon(s.span(0, time.Second), func() { s.request(draw(other.name)) })
}

func (s *storm) changePriority(n *node) {
	s.startJob(n)
	name := s.requests[len(s.requests)-1].Name
	s.repeat(func(bool) {
		s.request(state.Request{Kind: state.SetJobPriority, Name: name, Priority: pick(s.world, power.High, power.Low)})
	})
}
