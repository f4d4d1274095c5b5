package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestAManagerThatIsCutFromItsNodesIsReplacedInTime(t *testing.T) {
	atEachPhase(t, func(t *testing.T, phase time.Duration) {
		s := newScriptOn(t, slowToObey, 3, 4000)
		s.wait(10*time.Second + phase)
		s.lose(s.between([]*process{s.managerFor(s.node(1))}, processesOf(s.world.nodes), false))
		s.keepLeases(6 * time.Second)
	})
}

// A takeover just as it returns could cost it what is left of its lease.
func TestANodeThatReturnsFromACutDoesNotMoveItsEnclave(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.wait(10 * time.Second)
	n, fence := s.node(1), s.log.state.Enclave("e001").Fence
	announced := false
	reconnect := s.lose(func(from, to *process, m wire.Message) bool {
		_, announces := m.(*wire.Announce)
		announced = announced || announces && from == n.self()
		return !announced && (from == n.self() || to == n.self())
	})
	s.until("n1 announces itself", func() bool { return announced })
	reconnect()
	if s.keepLeases(3 * time.Second); s.log.state.Enclave("e001").Fence != fence {
		t.Fatal("the enclave was moved")
	}
}

// Each move reserves the watts of the node anew, for a term and its time to settle.
func TestASlowNodeThatNoManagerReachesCostsTheOthersOneWait(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 4000)
	s.wait(10 * time.Second)
	s.lose(s.between(processesOf(s.managers), []*process{s.node(1).self()}, false))
	s.managerFor(s.node(1)).down()
	s.until("the others have the watts of n1", func() bool { return s.node(3).limit() > lowest+1250 })
}

// Until the dead node's watts are freed, the successor is over its offer and may renew no lease.
func TestLeasesThatASuccessorMayNotRenewDoNotMoveItsEnclave(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.wait(10 * time.Second)
	first := s.managerFor(s.node(1))
	s.powerDown(s.node(2))
	first.down()
	s.save(capOf(0))
	s.until("e001 has a successor", func() bool { return s.managerFor(s.node(1)) != first })
	fence := s.log.state.Enclave("e001").Fence
	if s.wait(10 * time.Second); s.log.state.Enclave("e001").Fence != fence {
		t.Fatal("the enclave was moved again")
	}
}
