package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// These scripts are the races that broke earlier designs. Most assert nothing
// themselves: the checker fails them at the step that breaks a promise.

func (s *script) startJob(nodes string, priority power.Priority) {
	s.t.Helper()
	s.save(state.Request{Kind: state.StartJob, Name: nodes, Nodes: nodes, Priority: priority})
	s.wait(time.Second)
}

// atEachPhase repeats a script whose race depends on when nodes renew their leases.
func atEachPhase(t *testing.T, run func(t *testing.T, phase time.Duration)) {
	for phase := time.Duration(0); phase < lease.NodeRenewal; phase += lease.NodeRenewal / 5 {
		t.Run(phase.String(), func(t *testing.T) { run(t, phase) })
	}
}

// A lowering's cut to n1 is lost, while n2 is renewed. Then n1 comes first in place of n2.
// A successor could renew n1 as it is, which fits the offer, while its cut to n2 is
// lost in turn.
func TestTrap1ASuccessorDoesNotProlongALostCut(t *testing.T) {
	atEachPhase(t, func(t *testing.T, phase time.Duration) {
		s := newScriptIn(t, tinyLayout("n", 3, 3, 1, 2, 2*lowest+2400))
		s.loseCutsAcrossATakeover(state.Request{Kind: state.SetCap, Watts: 2*lowest + 1600}, phase)
	})
}

// loseCutsAcrossATakeover takes a lowering from 2,400 W of headroom to 1,600 W.
func (s *script) loseCutsAcrossATakeover(lowering state.Request, phase time.Duration) {
	s.demand(1900, 1000)
	s.startJob("n2", power.High)
	// Small cuts pass, as the policy trims a renewal by a few watts now and then.
	s.lose(func(_, to *process, m wire.Message) bool {
		g, ok := m.(*wire.Grant)
		return ok && g.Floor+g.Headroom < to.program.(*node).limit()-100
	})
	// The offer arrives late, so that this renewal of n2 ends after the 5 s.
	offers := s.lose(traffic(nil, nil, wire.KindOffer))
	s.save(lowering)
	s.wait(2500*time.Millisecond + phase)
	offers()
	s.wait(200 * time.Millisecond)
	// n2 keeps its demand, or its agent would lower its setting with no word from a manager.
	s.save(state.Request{Kind: state.EndJob, Name: "n2"})
	s.save(state.Request{Kind: state.StartJob, Name: "n1", Nodes: "n1", Priority: power.High})
	s.mislead(forGood) // or the root's level would have the successor cut both nodes
	s.depose(s.node(1))
	s.finish()
}

// The root proposes that silent enclaves hold nothing. Their renewals arrive before
// the entry commits, and a read barrier does not wait for it.
func TestTrap2ARenewalDoesNotOvertakeItsLapse(t *testing.T) {
	s := newScript(t, 3, 4000)
	ledFrom := s.log.ledFrom
	// Heartbeats still pass, or the leader would hand over and the race would not be run.
	reconnect := s.lose(traffic(nil, nil, wire.KindSummary))
	s.wait(4 * time.Second)
	s.stall(s.roots, 2*time.Second)
	s.wait(time.Second)
	reconnect()
	if s.wait(900 * time.Millisecond); s.log.ledFrom != ledFrom {
		t.Fatal("the leader changed while the lapse was under way")
	}
	s.finish()
}

// A root helps elect a leader and commit a change, forgets both with its disk, and
// joins the two roots that have heard of neither.
func TestTrap3ARootThatForgotItsVoteMakesNoQuorum(t *testing.T) {
	s := newScript(t, 5, 4000)
	old := s.leader()
	minority := []*process{old.self(), s.follower().self()}
	majority := slices.DeleteFunc(processesOf(s.roots), func(p *process) bool { return slices.Contains(minority, p) })
	resume := old.pause()
	reconnect := s.lose(s.between(minority, majority, false))
	s.save(capOf(3000))

	i := slices.IndexFunc(majority, func(p *process) bool { return p != s.leader().self() })
	forgetful := majority[i].program.(*rootProcess)
	forgetful.kill()
	forgetful.disk = consensus.Stored{}
	forgetful.start()
	reconnect()
	minority, majority = append(minority, forgetful.self()), slices.Delete(majority, i, i+1)
	s.lose(s.between(minority, majority, false))
	resume()
	s.wait(100 * time.Millisecond)
	q := s.ask(capOf(5000))
	if s.wait(5 * time.Second); q.answered {
		t.Error("a change was saved without a majority of sound disks")
	}
	s.finish()
}

func TestTrap4ACapMustFitAFloorThatIsNotYetReserved(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.isolate(s.node(3).self())
	s.isolate(s.node(4).self())
	s.save(floorOf("n[1-2]", 3000))
	q := s.ask(capOf(1000))
	if s.wait(time.Second); s.log.state.Floors() != 4*lowest {
		t.Fatal("the floors were reserved too soon for this test")
	}
	if refusal := q.result.Refusal; refusal == nil || refusal.LowestCap != 2*lowest+2*3000 {
		t.Errorf("got %+v, want a refusal that names the lowest cap", refusal)
	}
	s.finish()
}

func TestTrap5ALateAnswerToAnEarlierFloorIsIgnored(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.enforce(floorOf("n1", 2000))
	deliver := s.delayFirst(traffic(nil, nil, wire.KindProgress))
	s.enforce(floorOf("n1", lowest))
	s.enforce(floorOf("n1", 2000))
	s.isolate(s.node(1).self())
	s.save(floorOf("n1", lowest))
	deliver()
	s.finish()
}

func TestTrap5ALateAnswerToAnEarlierMoveIsIgnored(t *testing.T) {
	s := newScript(t, 3, 4000)
	deliver := s.delayFirst(traffic(nil, nil, wire.KindProgress))
	s.enforce(moveOf("n1", "e002"))
	s.enforce(moveOf("n1", "e001"))
	s.settle()
	s.isolate(s.node(1).self())
	s.save(moveOf("n1", "e002"))
	deliver()
	s.finish()
}

// A successor that has heard only n1 is deposed in its turn. Then n2, whose watts
// the third manager is keeping, restarts and tells the second that it has none.
func TestTrap6ADeposedSuccessorDoesNotSpendItsReserve(t *testing.T) {
	s := newScript(t, 3, 3600)
	one, two := s.node(1), s.node(2)
	deaf := s.isolate(two.self())
	s.depose(one)
	s.wait(200 * time.Millisecond)
	second := s.managerFor(one)
	s.lose(func(from, to *process, _ wire.Message) bool { return to == one.self() && from != second })
	s.depose(one)
	third := s.managerFor(one)

	noGrants := s.lose(traffic(nil, two.self(), wire.KindGrant))
	notSecond := s.lose(traffic(second, two.self()))
	deaf()
	s.until("the lease of n2 runs out", func() bool { return two.limit() == lowest })
	notThird := s.lose(s.between([]*process{third}, []*process{two.self()}, false))
	s.setDemand(two, lowest)
	s.wait(100 * time.Millisecond)
	s.restart(two.self())
	notSecond()
	s.wait(500 * time.Millisecond)
	s.lose(s.between([]*process{second}, []*process{two.self()}, false))
	s.setDemand(two, highest)
	s.wait(100 * time.Millisecond)
	notThird()
	noGrants()
	s.finish()
}

// A successor that has fitted is put over its offer, and renews n1 in full on the
// word of a root with a bad policy. Then n2 makes its claim, and the cut to n1 is lost.
func TestALateClaimIsNotRenewedOverTheOffer(t *testing.T) { atEachPhase(t, lateClaim) }

func lateClaim(t *testing.T, phase time.Duration) {
	s := newScript(t, 3, 2000)
	one, two := s.node(1), s.node(2)
	s.setDemand(s.node(3), lowest)
	s.setDemand(s.node(4), lowest)
	s.settle()
	calls := s.hold(traffic(nil, two.self(), wire.KindCall))
	s.depose(one)
	s.wait(100 * time.Millisecond)
	s.lose(cutsTo(one))
	s.mislead(forGood)
	offers := s.lose(traffic(nil, nil, wire.KindOffer))
	s.save(capOf(1100))
	s.wait(2500*time.Millisecond + phase)
	offers()
	renewed := one.setting.Until
	s.await(200*time.Millisecond, func() bool { return one.setting.Until > renewed.Add(time.Second/2) })
	calls()
	s.wait(50 * time.Millisecond)
	s.isolate(two.self())
	s.finish()
}

// A grant is on its way when its manager is deposed and the node is cut to its
// floor. The agent restarts, and answers that manager's call.
func TestARestartedAgentRefusesItsPredecessorsGrant(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	deliver := s.delayFirst(traffic(nil, n.self(), wire.KindGrant))
	s.wait(450 * time.Millisecond)
	deposed := s.depose(n)
	s.enforce(capOf(0))
	s.lose(func(from, to *process, _ wire.Message) bool { return to == n.self() && from != deposed })
	s.restart(n.self())
	s.wait(time.Second)
	deliver()
	s.finish()
}

// Whichever send is the manager's last, each watt is either granted or reclaimed.
func TestAManagerDiesInTheMiddleOfARedistribution(t *testing.T) {
	for sends := range 12 {
		t.Run(fmt.Sprint("after ", sends), func(t *testing.T) {
			s := newScript(t, 3, 2400)
			s.startJob("n[1,3]", power.High)
			s.save(state.Request{Kind: state.StartJob, Name: "next", Nodes: "n[1,3]", Priority: power.Low})
			victim := s.managerFor(s.node(1))
			victim.interrupt(sends, func() { s.takeDown(victim, forGood) })
			s.until("the manager dies", func() bool { return !victim.up })
			s.settle()
		})
	}
}

func TestANodeMovesDuringACutOfTwoSeconds(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", oneWay), func(t *testing.T) {
			s := newScript(t, 3, 4000)
			n := s.node(1)
			reconnect := s.lose(s.between([]*process{s.managerFor(n)}, []*process{n.self()}, oneWay))
			s.save(moveOf("n1", "e002"))
			s.wait(2 * time.Second)
			reconnect()
			if s.settle(); n.setting.Enclave != "e002" || n.limit() == lowest {
				t.Errorf("n1 ends with %+v", n.setting)
			}
		})
	}
}

func TestASingleFailureCostsNoNodeItsLease(t *testing.T) {
	for _, single := range singleFailures {
		t.Run(single.name, func(t *testing.T) {
			s := newScript(t, 3, 4000)
			single.strike(s.storm, s.node(1))
			atFloor := func(n *node) bool { return n.limit() == lowest }
			if s.await(8*time.Second, func() bool { return slices.ContainsFunc(s.world.nodes[:4], atFloor) }) {
				t.Errorf("a node fell to its floor: %s", s.potentials())
			}
			s.verdict()
		})
	}
}

// The old manager never learns that the move is done. The next enclave lowers the
// node's floor, and then its agent restarts and forgets that enclave's fence.
func TestAReleasedNodeDoesNotGetItsOldFloorBack(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	s.enforce(floorOf("n1", lowest+500))
	old := s.managerFor(n)
	deliver := s.hold(traffic(old, nil, wire.KindProgress))
	s.save(moveOf("n1", "e002"))
	s.until("n1 is at its floor", func() bool { return n.limit() == lowest+500 })
	s.wait(50 * time.Millisecond)
	s.lose(traffic(nil, old, wire.KindRoster))
	deliver()
	s.enforce(floorOf("n1", lowest))
	s.until("n1 has joined e002", func() bool { return s.managerFor(n) != old })
	s.wait(100 * time.Millisecond)
	s.lose(traffic(s.managerFor(n), n.self()))
	s.restart(n.self())
	s.wait(2 * time.Second)
	s.finish()
}
