package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

// retire stops a manager as its daemon does, and returns how long that took.
func (s *script) retire(p *process) (seconds float64) {
	s.t.Helper()
	began := s.seconds()
	for _, m := range s.managers {
		if m.self() == p {
			m.manager.Retire(m.now())
			s.until("it has retired", func() bool { return m.manager.Retired(m.now()) })
		}
	}
	p.down()
	return s.seconds() - began
}

func TestAManagerThatIsStoppedCostsNoLeaseOnSlowStorage(t *testing.T) {
	s := newScript(t, 3, 4000)
	for _, r := range s.roots {
		r.syncTime = 3 * time.Second
	}
	s.demandNoDip(4, func() {
		if took := s.retire(s.managerFor(s.node(1))); took < 1 {
			t.Errorf("it ended after %.2f s, before its successor can have been saved", took)
		}
	})
}

func TestAManagerThatIsStoppedLeavesNothingToOneThatMissesTheNodes(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.killAll(processesOf(s.managers[2:]))
	sound, cutOff := s.managers[0].self(), s.managers[1].self()
	s.lose(func(from, to *process, _ wire.Message) bool {
		return from == cutOff && !slices.Contains(processesOf(s.roots), to)
	})
	s.wait(20 * time.Second)
	for _, r := range s.roots {
		r.syncTime = time.Second
	}
	if took := s.retire(sound); took > 0.2 {
		t.Errorf("it handed over for %.2f s", took)
	}
}

func TestAManagerThatIsStoppedWaitsForNoSuccessorInVain(t *testing.T) {
	for name, others := range map[string]func(*script) []*process{
		"the last manager": func(s *script) []*process { return processesOf(s.managers[1:]) },
		"no leader":        func(s *script) []*process { return processesOf(s.roots) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3, 4000)
			s.killAll(others(s))
			s.wait(time.Second)
			if took := s.retire(s.managers[0].self()); took > 0.2 {
				t.Errorf("it waited for %.2f s", took)
			}
		})
	}
}
