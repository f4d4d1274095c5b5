package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// cureLimit is how long work may stay with a part that half works, when another could do it.
const cureLimit = 3 * time.Second

// halfFailure is a lasting fault that leaves its victim running. None may cost a node its lease.
type halfFailure struct {
	name string
	// strike returns a test of whether the work has left the victim, or nil if it need not.
	strike func(s *storm, n *node) (cured func() bool)
}

var halfFailures = []halfFailure{
	{"all managers but one reach no node", func(s *storm, n *node) func() bool {
		sound := pick(s.world, s.managersBesides(s.managerFor(n))...)
		deaf := s.managersBesides(sound)
		s.sever(deaf, processesOf(s.world.nodes))
		return func() bool { return !slices.Contains(deaf, s.managerFor(n)) }
	}},
	{"a node is cut from its manager alone", func(s *storm, n *node) func() bool {
		m := s.managerFor(n)
		s.sever([]*process{m}, []*process{n.self()})
		return func() bool { return s.managerFor(n) != m }
	}},
	{"a manager reaches no node, and nor does the leader", func(s *storm, n *node) func() bool {
		m := s.managerFor(n)
		s.spoil(forGood, &rule{match: s.between([]*process{m, s.leader().self()}, processesOf(s.world.nodes), false), loss: 1}, "no node is reached")
		return func() bool { return s.managerFor(n) != m }
	}},
	{"a manager is slow or lossy", func(s *storm, n *node) func() bool {
		m := s.managerFor(n)
		s.hamper(m)
		return func() bool {
			return !slices.ContainsFunc(s.log.state.Enclaves, func(e *state.Enclave) bool { return s.managerOf(e.Name).self() == m })
		}
	}},
	{"a manager's link loses long datagrams", func(s *storm, n *node) func() bool {
		m := s.managerFor(n)
		summaries, rosters := traffic(m, nil, wire.KindSummary), traffic(nil, m, wire.KindRoster)
		s.spoil(forGood, &rule{match: either(summaries, rosters), loss: 1}, "no Summary or Roster passes at "+m.name)
		return func() bool { return s.managerFor(n) != m }
	}},
	{"a manager keeps stopping", func(s *storm, n *node) func() bool {
		m, stop := s.managerFor(n), s.span(100*time.Millisecond, time.Second)
		for at := time.Duration(0); at < 10*time.Second; at += stop + s.span(100*time.Millisecond, 2*time.Second) {
			s.soon(at, func() { s.lasting(stop, m.pause()) })
		}
		return nil
	}},
	{"the leader is slow or lossy", func(s *storm, _ *node) func() bool {
		leader := s.leader()
		s.hamper(leader.self())
		return func() bool { return s.leader() != leader }
	}},
	{"the leader is cut from the managers", func(s *storm, _ *node) func() bool {
		leader := s.leader()
		s.sever([]*process{leader.self()}, processesOf(s.managers))
		return func() bool { return s.leader() != leader }
	}},
	{"the leader is cut from the nodes, and an agent moves to a new port", func(s *storm, n *node) func() bool {
		leader := s.leader()
		s.spoil(forGood, &rule{match: s.between(processesOf(s.world.nodes), []*process{leader.self()}, true), loss: 1}, "the leader hears no node")
		restart := n.down()
		n.changePort()
		restart()
		return func() bool { return s.leader() != leader }
	}},
	{"the leader is cut from one manager", func(s *storm, n *node) func() bool {
		s.sever([]*process{s.leader().self()}, []*process{s.managerFor(n)})
		return nil
	}},
	{"the leader's disk is slow", func(s *storm, _ *node) func() bool {
		leader, usual := s.leader(), s.leader().syncTime
		leader.syncTime = s.millis(100, 500)
		s.lasting(forGood, func() { leader.syncTime = usual })
		return nil
	}},
	{"a follower is slow or lossy", func(s *storm, _ *node) func() bool {
		s.hamper(s.follower().self())
		return nil
	}},
	{"all roots are distant", func(s *storm, _ *node) func() bool {
		s.spoil(forGood, &rule{match: s.between(processesOf(s.roots), s.processes, false), delay: s.millis(50, 100, 200)}, "the roots are distant")
		return nil
	}},
}

func (s *storm) managersBesides(m *process) []*process {
	return slices.DeleteFunc(processesOf(s.managers), func(other *process) bool { return other == m })
}

// sever loses what passes between two sides, one way or both.
func (s *storm) sever(a, b []*process) {
	if s.chance(0.5) {
		a, b = b, a
	}
	oneWay := s.chance(0.5)
	s.spoil(forGood, &rule{match: s.between(a, b, oneWay), loss: 1}, fmt.Sprintf("%v is cut from %v, one way: %t", a, b, oneWay))
}

// hamper delays a process's traffic, or loses much of it.
func (s *storm) hamper(p *process) {
	r := pick(s.world, &rule{delay: s.millis(25, 50, 100, 200), jitter: s.millis(0, 20)}, &rule{loss: pick(s.world, 0.3, 0.5)})
	r.match = s.between([]*process{p}, nil, false)
	s.spoil(forGood, r, p.name+" is hampered")
}

// halfKind says what part a half failure has in a seed.
type halfKind int

const (
	halfAlone   halfKind = iota // it is the only fault, and the service is judged while it lasts
	halfInStorm                 // it comes on top of a storm
	halfKinds   = 10            // the other seeds have none
)

// drawHalfKind has a random stream of its own, so the seeds with no half failure keep their stories.
func drawHalfKind(seed uint64) halfKind {
	return halfKind(rand.New(rand.NewPCG(seed, 1)).IntN(halfKinds))
}

// runHalfFailure has one half failure strike a cluster that is in order.
func (s *storm) runHalfFailure() {
	s.demandOrder()
	s.run(s.span(time.Second, 3*time.Second))
	s.outlast(pick(s.world, halfFailures...), s.anyNode())
}

// outlast demands that the work leaves the victim, that no lease runs out, and that new demands
// are met while the fault lasts.
func (s *storm) outlast(half halfFailure, n *node) {
	s.note("from now on, %s", half.name)
	cured, struck := half.strike(s, n), s.now
	s.soon(s.span(0, 4*time.Second), s.drawDemands)
	s.await(8*time.Second, func() bool {
		if cured != nil && cured() {
			cured = nil
		}
		if cured != nil && s.now.Sub(struck) > cureLimit {
			s.fail("service", "%s, and after %v the work has not moved", half.name, cureLimit)
		}
		if slices.ContainsFunc(s.world.nodes, (*node).lapsed) {
			s.fail("floor_drops", "a lease ran out when %s: %s", half.name, s.potentials())
		}
		return false
	})
	s.demandService(nil)
}

// runStormWithHalfFailure runs a storm in which a half failure begins. Only safety is judged until it ends.
func (s *storm) runStormWithHalfFailure() {
	s.soon(s.span(0, 2*time.Second), func() { pick(s.world, halfFailures...).strike(s, s.anyNode()) })
	s.runStorm()
}
