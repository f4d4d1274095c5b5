package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The roots' clocks are an hour ahead at the first restore, and right at the second.
func TestARestoreWithALowerEpochTakesOver(t *testing.T) {
	s := newScript(t, 3, 4000)
	backup, limit := s.log.state.Snapshot(), s.log.state.Cap
	for _, clockError := range []time.Duration{time.Hour, 0, -time.Hour} {
		for _, r := range s.roots {
			r.clockError = clockError
		}
		s.genesis.Epoch = uint64(s.wallTime().Add(clockError).Unix())
		s.restore(backup, limit)
		s.state.History = nil // or the checker would demand that revisions which lie ahead are known to be lost
		s.keepRepairing()
		s.wait(30 * time.Second)
		for number := 1; number <= 4; number++ {
			if s.node(number).limit() == lowest {
				t.Fatalf("under epoch %d, n%d is at its floor", s.log.state.Epoch, number)
			}
		}
	}
}

func (s *script) confirm(kinds ...state.Kind) {
	for _, kind := range kinds {
		s.save(state.Request{Kind: kind})
	}
}

// The backup has no circuit, limit or revocation, and the first of each may have been lost.
func TestARestoreLeasesNothingWithoutEachConfirmation(t *testing.T) {
	for i, last := range confirmations {
		t.Run(string(last), func(t *testing.T) {
			s := newScript(t, 3, 4000)
			s.restore(s.log.state.Snapshot(), s.log.state.Cap)
			s.confirm(slices.Concat(confirmations[:i], confirmations[i+1:])...)
			if s.wait(30 * time.Second); s.log.state.Recovering || s.node(1).limit() != lowest {
				t.Fatalf("without %s, the recovery is not over, or n1 has %v", last, s.node(1).limit())
			}
			s.confirm(last)
			s.settle()
		})
	}
}

// No agent lists the roots of a rehearsal. Their backup has the agents' addresses all the same.
func TestARestoredClusterReachesOnlyAgentsThatHaveAnnouncedThemselves(t *testing.T) {
	s := newScript(t, 3, 4000)
	n, epoch := s.node(1), s.log.state.Epoch
	s.lose(traffic(n.self(), nil, wire.KindAnnounce))
	s.lose(func(_, to *process, m wire.Message) bool {
		call, isCall := m.(*wire.Call)
		if to == n.self() && (isCall && call.Fence.Epoch > epoch || m.Route().Kind == wire.KindProbe) {
			t.Errorf("n1 got %+v", m)
		}
		return false
	})
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	s.confirm(confirmations...)
	s.wait(30 * time.Second)
	s.save(floorOf("n1", lowest))
	s.wait(5 * time.Second)
	s.save(state.Request{Kind: state.NodesOff, Nodes: "n1"})
}

// No node may be powered before its `node on` is enforced, and that waits for the end of the recovery.
func TestARecoveryEndsOnceEveryNodeIsSaidToBeOff(t *testing.T) {
	s := newScript(t, 3, 4000)
	for number := 1; number <= 4; number++ {
		s.powerDown(s.node(number))
	}
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	s.confirm(confirmations...)
	if s.wait(time.Minute); !s.log.state.Recovering {
		t.Fatal("it ended with no word of any node")
	}
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n[1-4]"})
	on := s.save(state.Request{Kind: state.NodesOn, Nodes: "n1"})
	if s.wait(15 * time.Second); !s.log.state.Enforced(on) {
		t.Fatal("n1 may not be powered")
	}
}

func TestAnAgentThatIsAwayUntilAMisdatedEpochHasPassedIsTakenBack(t *testing.T) {
	s := newScript(t, 3, 4000)
	backup, limit := s.log.state.Snapshot(), s.log.state.Cap
	restore := func(clockError time.Duration) {
		for _, r := range s.roots {
			r.clockError = clockError
		}
		s.genesis.Epoch = uint64(s.wallTime().Add(clockError).Unix())
		s.restore(backup, limit)
		s.state.History = nil // or the checker would demand that revisions which lie ahead are known to be lost
		s.keepRepairing()
		s.wait(30 * time.Second)
	}
	restore(time.Minute)
	heal := s.lose(s.between(processesOf(s.nodes[:1]), s.everyone, false))
	restore(0)
	s.wait(10 * time.Second)
	heal()
	if s.wait(30 * time.Second); s.node(1).limit() == lowest {
		t.Fatal("n1 is at its floor")
	}
}
