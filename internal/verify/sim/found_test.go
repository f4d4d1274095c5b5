package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// These scripts each repeat a bug that a seed or a run found.

func TestALateReportFromAnOldAddressDoesNotStrandANode(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	deliver := s.delayFirst(traffic(n.self(), nil, wire.KindReport))
	s.wait(500 * time.Millisecond)
	n.changePort()
	s.restart(n.self())
	s.wait(2 * time.Second)
	deliver()
	s.wait(5 * time.Second)
	s.settle()
}

func TestAnAbsurdDrawIsReportedAndStarvesNobody(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.node(1).flaws.absurd = &device.Reading{Draw: 1 << 62, Throttled: true}
	s.wait(5 * time.Second)
	for number := 1; number <= 4; number++ {
		if limit := s.node(number).limit(); limit < lowest+900 || limit > lowest+1100 {
			t.Errorf("n%d has %d W, not an equal share", number, limit)
		}
	}
}

func TestARestoreReservesFloorsThatWereRaisedAfterTheBackup(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.enforce(floorOf("n3", 2500))
	backup := s.log.state.Snapshot()
	s.enforce(floorOf("n3", lowest))
	s.enforce(floorOf("n1", 3000))
	s.isolate(s.node(1).self())
	s.restore(backup, s.log.state.Cap)
	s.finish()
	if one, three := s.node(1).setting.Floor, s.node(3).setting.Floor; one != lowest || three != 2500 {
		t.Errorf("the floors are %d W and %d W, not the backup's", one, three)
	}
}

func TestARestoreTakesAMovedNodeThroughItsFloor(t *testing.T) {
	s := newScript(t, 3, 4*(highest-lowest))
	backup := s.log.state.Snapshot()
	s.enforce(moveOf("n1", "e002"))
	s.settle()
	s.lose(cutsTo(s.node(1)))
	s.restore(backup, s.log.state.Cap)
	s.finish()
}

func TestANodeIsNotLeftJustShortOfAProbe(t *testing.T) {
	s := newScript(t, 3, 3000)
	for headroom := power.Watts(3000); headroom < 3100; headroom += 10 {
		s.enforce(capOf(headroom))
		s.setDemand(s.node(1), lowest)
		s.setDemand(s.node(2), lowest)
		s.wait(time.Second)
		s.setDemand(s.node(2), highest)
		s.lasting(200*time.Millisecond, s.hold(traffic(nil, nil, wire.KindOffer)))
		s.settle()
	}
}

func TestNodesThatNoManagerReachesDoNotStrandWattsForGood(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	s.lose(s.between(processesOf(s.managers), []*process{n.self()}, false))
	s.until("the others have the watts of n1", func() bool { return s.node(3).limit() > lowest+1250 })
}

func TestANodeThatNeverTakesItsNewFloorDoesNotKeepItsShare(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	s.enforce(floorOf("n1", lowest+100))
	n.flaws.ignore = 1
	s.save(floorOf("n1", lowest))
	s.wait(time.Second)
	s.setDemand(n, lowest)
	s.until("the others have the watts of n1", func() bool { return s.node(3).limit() > lowest+1250 })
}

func TestJobsStartedByOneListAreNotTakenForOneJob(t *testing.T) {
	s := newScript(t, 3, 4000)
	jobs := map[string]uint32{}
	s.lose(func(_, _ *process, m wire.Message) bool {
		if grant, ok := m.(*wire.Grant); ok {
			jobs[grant.Node] = grant.Job
		}
		return false
	})
	s.save(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "a", Nodes: "n[1,3]"}, {Name: "b", Nodes: "n[2,4]"}}})
	s.wait(time.Second)
	if jobs["n1"] != jobs["n3"] || jobs["n2"] != jobs["n4"] || jobs["n1"] == jobs["n2"] {
		t.Errorf("the nodes were told the jobs %v", jobs)
	}
}

func TestALostRaiseDoesNotWaitForTheNextRenewal(t *testing.T) {
	s := newScript(t, 3, 400)
	n, lost := s.node(1), false
	renewed := false
	s.lose(func(_, to *process, m wire.Message) bool {
		grant, ok := m.(*wire.Grant)
		if !ok || to != n.self() || lost {
			return false
		}
		renewed, lost = true, grant.Headroom == highest-lowest
		return lost
	})
	s.until("n1 has just been renewed", func() bool { return renewed })
	s.save(capOf(4*(highest-lowest) + 1000))
	s.until("its raise is lost", func() bool { return lost })
	if s.wait(100 * time.Millisecond); n.limit() != highest {
		t.Errorf("n1 still has %d W", n.limit())
	}
}

func TestALeaderThatManagersCannotReachHandsOver(t *testing.T) {
	for name, oneWay := range map[string]bool{"both ways": false, "one way": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 5, 4000)
			s.lose(s.between([]*process{s.leader().self()}, processesOf(s.managers), oneWay))
			for range 80 {
				if s.wait(100 * time.Millisecond); s.node(1).limit() == lowest {
					t.Fatal("n1 fell to its floor")
				}
			}
		})
	}
}

func TestALeaderStaysWhileNoManagerIsUp(t *testing.T) {
	s := newScript(t, 3, 4000)
	ledFrom := s.log.ledFrom
	for _, p := range processesOf(s.managers) {
		s.takeDown(p, forGood)
	}
	if s.wait(15 * time.Second); s.log.ledFrom != ledFrom {
		t.Error("there was an election")
	}
}

func TestALoweringIsEnforcedWhileManagersHearNoRoot(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.lose(s.between(processesOf(s.roots), processesOf(s.managers), true))
	s.enforce(capOf(1000))
}

func TestAnEnclaveIsNotMovedAgainAndAgainForADeafNode(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.lose(traffic(nil, s.node(1).self()))
	s.wait(8 * time.Second)
	fence := s.log.state.Enclave("e001").Fence
	if s.wait(20 * time.Second); s.log.state.Enclave("e001").Fence != fence {
		t.Fatal("the enclave was moved again")
	}
}

// Each new manager must wait out the dead node anew (seed 99497).
func TestEveningTheLoadDoesNotDelayANodesRelease(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.powerDown(s.node(1))
	s.powerDown(s.node(2)) // so that the enclave holds nothing, and looks settled
	s.wait(7 * time.Second)
	busy := s.managerFor(s.node(3))
	var restarts []func()
	for _, m := range s.managers {
		if m.self() != busy {
			restarts = append(restarts, m.down())
		}
	}
	s.until("one manager serves all", func() bool { return s.managerFor(s.node(1)) == busy })
	off, fence := s.save(state.Request{Kind: state.NodesOff, Nodes: "n1"}), s.log.state.Enclave("e001").Fence
	restarts[0]()
	s.until("the node is off", func() bool { return s.log.state.Enforced(off) })
	if s.log.state.Enclave("e001").Fence != fence {
		t.Fatal("the enclave was moved first")
	}
}

// n1 was replaced since the backup, and its new machine reaches the roots late. It announces
// itself again once it has the lease, which must not begin the wait anew (seed 9186).
func TestARecoveryFindsAMachineOnlyOnce(t *testing.T) {
	s := newScript(t, 3, 4000)
	backup, n := s.log.state.Snapshot(), s.node(1)
	s.powerDown(n)
	n.id++
	n.changePort()
	s.restore(backup, s.log.state.Cap)
	s.wait(10 * time.Second)
	s.powerUp(n)
	s.until("it is heard", func() bool { return len(s.log.state.StraysOf("n1")) > 0 })
	s.wait(13 * time.Second)
	if saved := s.log.state; saved.Recovering || saved.Node("n1").Hardware.ID != n.id {
		t.Fatalf("recovering: %v; the lease is for %v", saved.Recovering, saved.Node("n1").Addr)
	}
}

// Each of these once left watts owed, or a `node off` refused, for over 10 s.
func TestSeedsThatWereMended(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2978, 4255, 4335, 57014} {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}
