package sim

import (
	"slices"
	"time"
)

// singleFailures must each cost no node its lease.
var singleFailures = []struct {
	name   string
	strike fault
}{
	{"a manager dies", func(s *storm, n *node) { s.takeDown(s.managerFor(n), s.duration()) }},
	{"a manager is paused", func(s *storm, n *node) { s.lasting(s.duration(), s.managerFor(n).pause()) }},
	{"a manager is cut off", func(s *storm, n *node) { s.cut(s.duration(), []*process{s.managerFor(n)}, nil) }},
	{"a manager is cut from the roots", func(s *storm, n *node) { s.cut(s.duration(), []*process{s.managerFor(n)}, processesOf(s.roots)) }},
	{"a manager's clock stops", func(s *storm, n *node) { s.stopClockOf(s.managerFor(n), s.duration()) }},
	{"the leader dies", func(s *storm, _ *node) { s.takeDown(s.leader().self(), s.duration()) }},
	{"the leader is paused", func(s *storm, _ *node) { s.lasting(s.duration(), s.leader().pause()) }},
	{"a manager and the leader die", func(s *storm, n *node) {
		s.takeDown(s.managerFor(n), s.duration())
		s.takeDown(s.leader().self(), s.duration())
	}},
	{"a node is cut off for 2 s", func(s *storm, n *node) { s.cut(2*time.Second, []*process{n.self()}, nil) }},
	{"an agent restarts", (*storm).restartAgent},
}

// runSingleFailure has one failure strike a busy cluster, and lets no lease run out.
func (s *storm) runSingleFailure() {
	s.demandOrder()
	s.run(s.span(0, 2*time.Second))
	n, single := s.anyNode(), pick(s.world, singleFailures...)
	for range s.rng.IntN(4) {
		s.soon(s.span(0, 3*time.Second), func() { pick(s.world, s.acts...)(s, pick(s.world, n, s.anyNode())) })
	}
	s.soon(s.span(0, time.Second), func() { single.strike(s, n) })
	if s.await(7*time.Second, func() bool { return slices.ContainsFunc(s.world.nodes, (*node).lapsed) }) {
		s.fail("floor_drops", "a lease ran out when %s: %s", single.name, s.potentials())
	}
}

// runStormWithFaultyNode runs a storm that leaves one node faulty, and perhaps one manager out of
// action. The other nodes must get their shares all the same.
func (s *storm) runStormWithFaultyNode() {
	n := s.anyNode()
	var repairs []func()
	s.soon(s.span(0, 2*time.Second), func() { repairs = append(repairs, s.breakNode(n)) })
	s.runStorm()
	s.heal()
	if len(s.managers) > 1 && s.chance(0.5) {
		p := s.managerFor(n)
		repairs = append(repairs, pick(s.world, p.down, p.pause)())
	}
	s.demandMachinesFound(n)
	s.demandLastingEndOf(s.outage, n)
	s.lifts = repairs
}

// breakNode takes a node down or spoils its links, until the result is called.
func (s *storm) breakNode(n *node) (repair func()) {
	if s.chance(0.25) {
		return n.down()
	}
	alone := []*process{n.self()}
	r := pick(s.world,
		&rule{match: s.between(alone, nil, false), loss: pick(s.world, 0.5, 0.9, 1)},
		&rule{match: s.between(alone, nil, false), delay: s.duration()},
		&rule{match: s.between(alone, processesOf(s.managers), s.chance(0.5)), loss: 1},
		&rule{match: s.between(processesOf(s.managers), alone, true), loss: 1})
	s.note("for good, %s has bad links (%v)", n, r)
	return s.impose(r)
}
