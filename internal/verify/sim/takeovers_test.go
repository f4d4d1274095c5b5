package sim

import (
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
