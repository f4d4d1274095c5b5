package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// twinScript is a script in which n1 is cut off from the roots, and has or gets a copy.
type twinScript struct {
	*script
	original, twin *node
}

func newTwinScript(t *testing.T) *twinScript {
	t.Helper()
	s := newScript(t, 3, 7000)
	s.lose(s.between([]*process{s.node(1).self()}, processesOf(s.roots), false))
	return &twinScript{script: s, original: s.node(1)}
}

func (s *twinScript) startCopy() { s.twin = s.copyMachine(s.original) }

func (s *twinScript) untilCounted() {
	s.t.Helper()
	s.until("both are counted", func() bool { return s.bothCounted(s.original, s.twin) })
}

// untilServed waits for the lease to pass to a machine.
func (s *twinScript) untilServed(n *node) {
	s.t.Helper()
	s.setDemand(n, highest)
	served := func() bool { return n.limit() > n.setting.Floor }
	s.await(findingLimit, served)
	s.until("the lease has passed on", served)
}

func TestAMachineThatOnlyManagersHearKeepsItsLeaseWhenItIsCopied(t *testing.T) {
	s := newTwinScript(t)
	s.startCopy()
	if s.await(10*time.Second, s.original.lapsed) {
		t.Error("its lease ran out")
	}
	s.untilCounted()
	s.finish()
}

func TestACopyIsCountedThoughItsOriginalsManagerDiesAsItStarts(t *testing.T) {
	s := newTwinScript(t)
	s.takeDown(s.managerFor(s.original), forGood)
	s.lasting(time.Second, s.original.pause())
	s.startCopy()
	s.untilCounted()
	s.finish()
}

func TestAnOriginalIsNotTakenForSilentWhileNoManagerCanRelay(t *testing.T) {
	s := newTwinScript(t)
	reconnect := s.lose(s.between(processesOf(s.managers), processesOf(s.roots), false))
	s.startCopy()
	s.wait(8 * time.Second)
	reconnect()
	s.untilCounted()
	s.finish()
}

func TestTheCopyOfASilentMachineIsCountedBesideIt(t *testing.T) {
	for pause := time.Second; pause < 8*time.Second; pause += 700 * time.Millisecond {
		t.Run(pause.String(), func(t *testing.T) {
			s := newTwinScript(t)
			resume := s.original.pause()
			s.startCopy()
			s.wait(pause)
			resume()
			s.wait(300 * time.Millisecond)
			s.takeDown(s.managerFor(s.original), forGood)
			s.untilCounted()
			s.finish()
		})
	}
}

func TestACopyThatHearsNothingIsCounted(t *testing.T) {
	s := newTwinScript(t)
	s.lose(traffic(nil, s.spare().self()))
	s.startCopy()
	s.wait(5 * time.Second)
	s.until("it has a floor", func() bool { return s.log.state.Floors() == 5*lowest })
	if s.finish(); s.log.state.Floors() != 5*lowest {
		t.Errorf("once it hears, floors of %v are reserved", s.log.state.Floors())
	}
}

func TestNeitherTwinAcknowledgesAFloorForTheOther(t *testing.T) {
	s := newTwinScript(t)
	s.startCopy()
	s.untilCounted()
	resume := s.original.pause()
	s.untilServed(s.twin)
	s.enforce(floorOf("n1", 2500))
	restart := s.twin.down()
	resume()
	s.untilServed(s.original)
	s.enforce(floorOf("n1", lowest))
	if floors := s.log.state.Floors(); floors != 4*lowest+2500 {
		t.Errorf("floors of %v are reserved", floors)
	}
	s.takeDown(s.managerFor(s.original), forGood) // its successor must not take the copy's word either
	restart()
	s.finish()
}

func TestAnOverdrawIsSeenOnATwinThatNoManagerHasCalled(t *testing.T) {
	s := newTwinScript(t)
	s.startCopy()
	s.untilCounted()
	resume := s.original.pause()
	s.untilServed(s.twin)
	s.takeDown(s.managerFor(s.twin), forGood)
	resume()
	s.disobey(s.original)
	s.until("its range is set aside", func() bool { return s.log.state.Overdraws().SetAside == highest-lowest })
}

// A copy has its original's ID again whenever its agent restarts.
func TestARestartedCopyDoesNotPassForItsSilentOriginal(t *testing.T) {
	for name, copyHasLease := range map[string]bool{"with the lease": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			s := newTwinScript(t)
			s.startCopy()
			s.untilCounted()
			s.lasting(forGood, s.original.pause())
			if copyHasLease {
				s.untilServed(s.twin)
			}
			s.restart(s.twin.self())
			s.finish()
			if floors := s.log.state.Floors(); floors != 5*lowest {
				t.Errorf("floors of %v are reserved", floors)
			}
		})
	}
}

// The two are never heard at once. But the original's run has outlasted the copy's, so it is on another machine.
func TestACopyThatRanOnlyWhileItsOriginalWasPausedKeepsItsFloor(t *testing.T) {
	s := newTwinScript(t)
	resume := s.original.pause()
	s.startCopy()
	s.untilServed(s.twin)
	s.enforce(floorOf("n1", 2500))
	s.takeDown(s.twin.self(), forGood)
	s.takeDown(s.leader().self(), forGood)
	s.wait(time.Second)
	resume()
	s.untilCounted()
	s.untilServed(s.original)
	s.enforce(floorOf("n1", lowest))
	s.finish()
}

func TestAMachineThatOnlyAnswersManagersIsNotTakenForOff(t *testing.T) {
	s := newTwinScript(t)
	s.lose(traffic(s.original.self(), nil, wire.KindReport))
	s.lose(traffic(nil, s.original.self(), wire.KindPing))
	s.wait(longWait)
	q := s.ask(state.Request{Kind: state.NodesOff, Nodes: "n1"})
	if s.until("the request is answered", func() bool { return q.answered }); q.result.Refusal == nil {
		t.Error("`node off` was saved")
	}
}

func TestTheCopyOfASilentMachineIsCountedBesideItAfterARestore(t *testing.T) {
	s := newScript(t, 3, 7000)
	original := s.node(1)
	s.lasting(forGood, original.pause())
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	twin := s.copyMachine(original)
	s.confirm(confirmations...)
	if s.wait(30 * time.Second); !s.bothCounted(original, twin) {
		t.Errorf("%v is reserved for the two", reservedUnder(s.log.state, "n1"))
	}
	s.finish()
}

// The original stands for a machine in production, which answers probes but tells the roots of a rehearsal nothing by itself.
func TestACopyDoesNotLeadARehearsalToItsOriginal(t *testing.T) {
	s := newScript(t, 3, 7000)
	original, epoch := s.node(1), s.log.state.Epoch
	s.lose(func(from, to *process, m wire.Message) bool {
		if call, isCall := m.(*wire.Call); isCall && to == original.self() && call.Fence.Epoch > epoch {
			t.Errorf("the original got %+v", m)
		}
		announcement, announces := m.(*wire.Announce)
		return announces && from == original.self() && announcement.Echo == 0
	})
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	twin := s.copyMachine(original)
	s.confirm(confirmations...)
	if s.wait(30 * time.Second); !twin.hasLeaseOf(s.log.state.Node("n1")) || original.knownAs() != original.id {
		t.Errorf("the lease is at %v, and the original's ID has gone from %d to %d", s.log.state.Node("n1").Addr, original.id, original.knownAs())
	}
}

func TestTheCopyOfASilentStrayIsCountedWhileItsNodeHasNoMachine(t *testing.T) {
	s := newScript(t, 3, 7000)
	n, reconnect, _ := s.bootUnheardBesideTwin()
	s.powerDown(n.node)
	for _, r := range s.roots { // they forget where they have heard each run
		s.restart(r.self())
	}
	n.id, n.copied, s.spare().copied = s.spare().id, true, true
	n.unpowered = false
	n.start()
	reconnect()
	s.until("both are counted", func() bool { return s.log.state.Node("n1").Hardware != nil && s.bothCounted(n.node, s.spare()) })
}
