package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

// busyScript returns a cluster of five managers and 16 enclaves of one node, whose managers have all set a pace.
func busyScript(t *testing.T) *script {
	t.Helper()
	s := newScriptIn(t, tinyLayout("n", 3, 5, 16, 1, 16*(lowest+1000)))
	for round := range 100 {
		s.after(time.Duration(round)*100*time.Millisecond, func() {
			for _, m := range s.managers {
				s.lasting(70*time.Millisecond, m.pause())
			}
		})
	}
	s.keepLeases(4 * time.Second)
	return s
}

// replacing returns how long it takes until another manager has the node.
func (s *script) replacing(n *node, old *process) time.Duration {
	s.t.Helper()
	began := s.now
	s.until("it is replaced", func() bool { return s.managerFor(n) != old })
	return s.now.Sub(began)
}

// Its silence alone would take 675 ms.
func TestAManagerThatEndsOnBusyCoresIsFoundByItsClosedPort(t *testing.T) {
	s := busyScript(t)
	s.refuses = hasEnded
	dead := s.managerFor(s.node(1))
	dead.down()
	if took := s.replacing(s.node(1), dead); took > 300*time.Millisecond {
		t.Errorf("that took %v", took)
	}
}

func TestANewLeaderKnocksWhereItHeardAManagerAsAFollower(t *testing.T) {
	s := busyScript(t)
	s.refuses = hasEnded
	dead, leader := s.managerFor(s.node(1)), s.leader()
	dead.down()
	leader.down()
	s.until("another leads", func() bool { return s.leader() != leader && s.leader().root.Leading() })
	if took := s.replacing(s.node(1), dead); took > 350*time.Millisecond {
		t.Errorf("that took %v", took)
	}
}

func TestAFirewallThatRefusesKnocksMovesNoEnclave(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.refuses = func(*process) bool { return true }
	s.leader().down()
	s.keepManagers(2 * time.Second)
	s.lasting(200*time.Millisecond, s.managerFor(s.node(1)).pause())
	s.keepManagers(2 * time.Second)
}

func TestOnBusyCoresADeadManagersEnclavesDoNotAllGoToTheIdlest(t *testing.T) {
	s := busyScript(t)
	s.lasting(time.Second, s.managerFor(s.node(1)).down())
	s.wait(1200 * time.Millisecond)
	dead := s.managerFor(s.node(2))
	var orphans []*node
	for _, n := range s.world.nodes[:16] {
		if s.managerFor(n) == dead {
			orphans = append(orphans, n)
		}
	}
	dead.down()
	s.replacing(s.node(2), dead)
	heirs := map[*process]bool{}
	for _, n := range orphans {
		heirs[s.managerFor(n)] = true
	}
	if len(orphans) < 3 || len(heirs) < len(orphans) {
		t.Errorf("%d enclaves went to %d managers", len(orphans), len(heirs))
	}
}

// A manager is wrongly taken for dead, and no successor gets its roster for longer than a lease lasts.
func TestADeposedManagerRenewsUntilItsSuccessorCalls(t *testing.T) {
	s := newScript(t, 3, 4000)
	old := s.managerFor(s.node(1))
	s.lasting(3600*time.Millisecond, s.hold(traffic(nil, nil, wire.KindRoster)))
	s.lasting(500*time.Millisecond, old.pause())
	s.replacing(s.node(1), old)
	s.keepLeases(4 * time.Second)
	s.finish()
}

// Three of five managers are late at once, and the successors are slow to get their rosters.
func TestOnBusyCoresLateManagersDoNotLoseAllTheirEnclavesToTheRest(t *testing.T) {
	s := busyScript(t)
	var before []*process
	for _, n := range s.world.nodes[:16] {
		before = append(before, s.managerFor(n))
	}
	s.lasting(time.Second, s.hold(traffic(nil, nil, wire.KindRoster)))
	for _, m := range s.managers[:3] {
		s.lasting(900*time.Millisecond, m.pause())
	}
	s.keepLeases(time.Second)
	moved := 0
	for i, n := range s.world.nodes[:16] {
		if s.managerFor(n) != before[i] {
			moved++
		}
	}
	if moved == 0 || moved > 4 {
		t.Errorf("%d enclaves went to the other two", moved)
	}
	s.keepLeases(3 * time.Second)
}

// An idle manager brings on surveys, whose answers wait in the others' sockets.
func TestOnBusyCoresASurveyIsCheapAndCallsNoLateManagerDeaf(t *testing.T) {
	s := busyScript(t)
	idle, rounds := s.managerFor(s.node(1)), 0
	s.lasting(time.Second, idle.down())
	s.rule(&rule{delay: 2 * time.Second, match: func(_, to *process, m wire.Message) bool {
		if _, isSurvey := m.(*wire.Survey); isSurvey && to != idle {
			rounds++
		}
		pong, isPong := m.(*wire.Pong)
		return isPong && pong.Survey != 0 && to != idle
	}})
	accused := func(m *process) bool { return m != idle && len(s.viewOf(m).Unreached) > 0 }
	if s.await(5*time.Second, func() bool { return slices.ContainsFunc(processesOf(s.managers), accused) }) {
		t.Errorf("the leader sees %+v", s.leader().root.View(s.leader().now()).Managers)
	}
	if rounds == 0 || rounds > 120 {
		t.Errorf("the busy managers were asked for %d rounds of pings in 4 s", rounds)
	}
}

// Two at a time, the survivor would need over 3 s.
func TestOnBusyCoresOneManagerStillRescuesFourThatAreLost(t *testing.T) {
	s := busyScript(t)
	s.rule(&rule{match: traffic(nil, nil, wire.KindRoster), delay: 500 * time.Millisecond})
	s.killAll(processesOf(s.managers[1:]))
	s.keepLeases(5 * time.Second)
}

func TestOnBusyCoresEnclavesOfDeadNodesHoldUpNoTakeover(t *testing.T) {
	s := busyScript(t)
	s.refuses = hasEnded
	s.killAll(processesOf(s.world.nodes[:12]))
	s.wait(2 * time.Second)
	survivor := s.managers[0].self()
	s.killAll(s.managersBesides(survivor))
	began := s.now
	s.until("the living are taken over", func() bool {
		return !slices.ContainsFunc(s.world.nodes[12:16], func(n *node) bool { return s.managerFor(n) != survivor })
	})
	if took := s.now.Sub(began); took > time.Second {
		t.Errorf("that took %v", took)
	}
}

func TestOnBusyCoresAManagerThatIsCutFromItsNodesLosesThem(t *testing.T) {
	s := busyScript(t)
	deaf := s.managerFor(s.node(1))
	s.lose(s.between([]*process{deaf}, processesOf(s.world.nodes), false))
	if took := s.replacing(s.node(1), deaf); took > cureLimit {
		t.Errorf("that took %v", took)
	}
}
