package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

// newHiddenScript has slow sensors, and devices that ignore their grants. Those are their highest settings, so nothing shows it yet.
func newHiddenScript(t *testing.T) *script {
	t.Helper()
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, ample)
	s.wait(5 * time.Second)
	s.disobey(s.node(1))
	s.disobey(s.node(2))
	return s
}

func (s *script) demandNeverEnforced(revision uint64) {
	s.t.Helper()
	if s.await(10*time.Second, func() bool { return s.log.state.Enforced(revision) }) {
		s.t.Fatalf("it is called enforced, and n1 draws %v", s.node(1).draw())
	}
	s.verdict()
}

func (s *script) untilOnlySensorsAreAwaited() {
	s.t.Helper()
	s.until("it waits only for the sensors", func() bool { oldest, _ := s.log.state.AwaitingSensors(); return oldest != 0 })
}

func TestACapThatFitsOnEarlierCutsWaitsForTheirSensors(t *testing.T) {
	s := newHiddenScript(t)
	s.save(capOf(2000))
	s.untilOnlySensorsAreAwaited()
	s.demandNeverEnforced(s.save(capOf(3000)))
}

func TestAFailureIsNoWordFromTheSensorsOfAnEnclaveAtItsFloors(t *testing.T) {
	for name, victim := range map[string]func(*script) *process{
		"the leader":  func(s *script) *process { return s.leader().self() },
		"the manager": func(s *script) *process { return s.managerFor(s.node(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newHiddenScript(t)
			s.disobey(s.node(3))
			lowering := s.save(capOf(0))
			s.untilOnlySensorsAreAwaited()
			s.lasting(forGood, victim(s).down())
			s.demandNeverEnforced(lowering)
		})
	}
}

func TestANodeThatLeavesItsEnclaveIsNotLostToTheSensors(t *testing.T) {
	for name, leave := range map[string]state.Request{"a move": moveOf("n[1-2]", "e003"), "a removal": {Kind: state.RemoveNodes, Nodes: "n[1-2]"}} {
		t.Run(name, func(t *testing.T) {
			s := newHiddenScript(t)
			s.setDemand(s.node(3), lowest)
			s.setDemand(s.node(4), lowest)
			s.wait(5 * time.Second)
			lowering := s.save(capOf(3000))
			s.save(leave)
			s.demandNeverEnforced(lowering)
		})
	}
}

func TestAHigherFloorIsNotEnforcedUntilTheSensorsConfirmItsRoom(t *testing.T) {
	for name, raise := range map[string]state.Request{"a floor": floorOf("n4", 3000), "a minimum": {Kind: state.SetHardware, Nodes: "n4", Min: 3000}} {
		t.Run(name, func(t *testing.T) {
			bmc, _ := datasheet.Named("bmc")
			s := newScriptOn(t, bmc, 3, 3*(highest-lowest)+200)
			s.setDemand(s.node(4), lowest)
			s.wait(20 * time.Second)
			s.disobey(s.node(1))
			s.disobey(s.node(2))
			obey := s.disobey(s.node(3))
			revision := s.save(raise)
			s.demandNeverEnforced(revision)
			obey()
			s.wait(forgivingLimit)
			const moreSteps = 2 // down to the floor and back, each of which may wait for a renewal
			if !s.await(reuseLimit+moreSteps*(s.delays()+lease.NodeRenewal), func() bool { return s.log.state.Enforced(revision) }) {
				t.Error("it is not enforced once the mended device can have passed its test")
			}
		})
	}
}

func TestALowerFloorWaitsForNoOtherNodesSensor(t *testing.T) {
	s := newScript(t, 3, 2000)
	s.enforce(floorOf("n4", 2000))
	s.disobey(s.node(1))
	s.until("it is on record", s.log.state.AnyOverdrawn)
	s.enforce(floorOf("n4", 1900))
}

func TestADeviceThatNoManagerReachesIsFoundOutByItsAnnouncements(t *testing.T) {
	s := newScript(t, 3, ample)
	s.wait(5 * time.Second)
	obey := s.disobey(s.node(1))
	s.lose(s.between(processesOf(s.managers), []*process{s.node(1).self()}, false))
	if s.wait(lease.NodeTerm + namingLimit); !s.log.state.AnyOverdrawn() {
		t.Fatal("it is not on record")
	}
	obey()
	if s.wait(2 * forgivingLimit); s.log.state.AnyOverdrawn() {
		t.Error("it is still on record")
	}
}

func TestASlightLoweringFindsOutADeviceWithAnExactSensor(t *testing.T) {
	s := newScript(t, 3, 4*(highest-lowest)+200)
	s.wait(5 * time.Second)
	for i := range 4 {
		s.disobey(s.node(i + 1))
	}
	s.demandNeverEnforced(s.save(capOf(4*(highest-lowest) - 50)))
}

func TestAPriorityThatAJobIsStartedWithByHandWaitsForItsNodes(t *testing.T) {
	s := newScript(t, 3, 3000)
	lift := s.isolate(s.node(1).self())
	revision := s.save(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-2]", Priority: power.High, Reason: "by hand"})
	if s.wait(time.Second); s.log.state.Enforced(revision) {
		t.Fatal("it is called enforced")
	}
	lift()
	s.until("it is enforced", func() bool { return s.log.state.Enforced(revision) })
}

func TestARampIsEnforcedOnceIdleNodesHaveGivenUpTheirSpareWatts(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, ample)
			for _, n := range s.world.nodes {
				s.setDemand(n, lowest)
			}
			s.wait(15 * time.Second)
			spare := s.above()
			if s.enforce(slowRamp); s.above() > spare/4 {
				t.Errorf("the nodes had %v to spare, and still have %v", spare, s.above())
			}
		})
	}
}

func TestAFloorThatOverdrawsHeldUpDoesNotPassALaterLimit(t *testing.T) {
	s := newScript(t, 3, 4500)
	obey := s.disobey(s.node(1))
	s.disobey(s.node(2))
	s.until("both are on record", func() bool { return s.log.state.Overdraws().Machines == 2 })
	s.wait(5 * time.Second)
	raise := s.save(floorOf("n4", lowest+1000))
	s.wait(time.Second)
	s.save(limitOf("grid", 2500, 0, 1000))
	s.wait(loweringLimit)
	obey()
	s.demandNeverEnforced(raise)
}

func TestLostReportsAreNoWordFromTheSensors(t *testing.T) {
	s := newHiddenScript(t)
	s.setDemand(s.node(3), lowest)
	s.setDemand(s.node(4), lowest)
	s.wait(5 * time.Second)
	lowering := s.save(capOf(3000))
	s.untilOnlySensorsAreAwaited()
	s.after(1200*time.Millisecond, s.lose(s.between([]*process{s.node(1).self(), s.node(2).self()}, processesOf(s.managers), true)))
	s.demandNeverEnforced(lowering)
}

// Every cut falls on n1, whose readings are therefore above its newest bound for as long as the ceiling falls.
func TestSensorsConfirmOlderCutsWhileNewerOnesKeepComing(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, 4*(highest-lowest))
	s.save(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n1", Priority: power.Low})
	s.wait(10 * time.Second)
	var awaited uint64
	for step := range power.Watts(45) {
		if revision := s.save(capOf(4*(highest-lowest) - 40*step)); step == 10 {
			awaited = revision
		}
		s.wait(200 * time.Millisecond)
	}
	if !s.log.state.Enforced(awaited) {
		t.Error("a lowering of 7 s ago still waits")
	}
}

func TestADipAsACutLandsDoesNotConfirmIt(t *testing.T) {
	for _, depth := range []power.Watts{60, 300, 1500} {
		for _, lead := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond} {
			t.Run(fmt.Sprint(depth, " from ", lead, " before"), func(t *testing.T) {
				s := newScript(t, 3, 4*(highest-lowest)+200)
				s.wait(5 * time.Second)
				for _, n := range s.world.nodes {
					s.disobey(n)
					s.setDemand(n, highest-depth)
				}
				s.wait(lead)
				revision := s.save(capOf(4*(highest-lowest) - 50))
				s.wait(200*time.Millisecond - lead)
				for _, n := range s.world.nodes {
					s.setDemand(n, highest)
				}
				s.demandNeverEnforced(revision)
			})
		}
	}
}

func TestTheCapHoldsWhenAStuckDevicesJobGoesOnAfterAnIdleSpell(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, 3000)
			stuck := s.node(1)
			obey := s.disobey(stuck)
			s.wait(15 * time.Second)
			s.setDemand(stuck, lowest)
			s.wait(30 * time.Second)
			s.setDemand(stuck, highest)
			if s.await(10*time.Second, func() bool { return s.overdraw(s.limits[0]) != "" }) {
				t.Fatal(s.overdraw(s.limits[0]))
			}
			obey()
			if !s.await(time.Minute, func() bool { return stuck.limit() > lowest+700 }) {
				t.Errorf("once it obeys: %s", s.potentials())
			}
		})
	}
}

func TestATrialOutlastsARestartOfTheAgent(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, 3000)
			stuck := s.node(1)
			obey := s.disobey(stuck)
			s.wait(15 * time.Second)
			s.setDemand(stuck, lowest)
			for range 2 { // in its probation, and in its trial
				s.restart(stuck.self())
				s.wait(20 * time.Second)
			}
			s.setDemand(stuck, highest)
			if s.await(10*time.Second, func() bool { return s.overdraw(s.limits[0]) != "" }) {
				t.Fatal(s.overdraw(s.limits[0]))
			}
			obey()
			if !s.await(time.Minute, func() bool { return stuck.limit() > lowest+700 }) {
				t.Errorf("once it obeys: %s", s.potentials())
			}
		})
	}
}

func TestASilentNodeOnTrialKeepsItsRangeReserved(t *testing.T) {
	sheet, _ := datasheet.Named("bmc")
	s := newScriptOn(t, sheet, 3, 3000)
	stuck := s.node(1)
	s.disobey(stuck)
	s.wait(15 * time.Second)
	s.setDemand(stuck, lowest)
	s.wait(30 * time.Second)
	s.isolate(stuck.self())
	s.wait(30 * time.Second)
	s.setDemand(stuck, highest)
	if s.await(10*time.Second, func() bool { return s.overdraw(s.limits[0]) != "" }) {
		t.Fatal(s.overdraw(s.limits[0]))
	}
}

// Each enclave has a dead node, whose sensor every successor waits for. They get successors in turn.
func TestTakeoversThatOverlapDoNotHoldUpALowering(t *testing.T) {
	s := newScript(t, 3, ample)
	s.node(2).self().down()
	s.node(4).self().down()
	s.wait(longWait)
	for turn := range 8 {
		s.after(time.Duration(turn)*2*time.Second, func() { s.restart(s.managerFor(s.node(1 + turn%2*2))) })
	}
	s.wait(time.Second)
	lowering := s.save(capOf(1000))
	if !s.await(5*time.Second, func() bool { return s.log.state.Enforced(lowering) }) {
		t.Error("the lowering is not called enforced")
	}
}
