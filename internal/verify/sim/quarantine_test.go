package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func (s *script) anyQuarantine() bool { return !s.log.state.DistrustFits(0) }

func TestTimeEndsNoQuarantineButAnOperatorDoes(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed ", removed), func(t *testing.T) {
			s, obey := newTrialScript(t)
			if removed {
				s.save(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
			}
			obey()
			if s.wait(7 * time.Minute); !s.anyQuarantine() || !s.node(1).agent.OnTrial() {
				t.Fatal("time has pardoned the device")
			}
			before := s.node(2).limit()
			s.save(state.Request{Kind: state.ClearDevices, Nodes: "n1"})
			if s.wait(time.Minute); s.anyQuarantine() || s.node(2).limit() < before+400 {
				t.Fatalf("n2 had %v before the clearing: %s", before, s.potentials())
			}
			s.disobey(s.node(1))
			s.wait(40 * time.Second)
			if refusal := s.log.state.Check(&state.Request{Kind: state.ClearDevices, Nodes: "n1"}); refusal == nil {
				t.Error("a device that is above its setting can be cleared")
			}
			s.setDemand(s.node(1), lowest)
			if s.wait(7 * time.Minute); !s.anyQuarantine() || s.log.state.Overdraws().Machines > 0 {
				t.Error("a device that was caught again is not in quarantine")
			}
		})
	}
}

func TestAnOperatorsTestCostsNothingUntilALoadDecidesIt(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, 4*(highest-lowest))
			stuck, idle, busy := s.node(1), s.node(2), s.node(3)
			s.disobey(stuck)
			s.setDemand(idle, lowest)
			if s.wait(20 * time.Second); s.anyQuarantine() {
				t.Fatal("the device was caught with no test")
			}
			s.save(state.Request{Kind: state.TestDevices, Nodes: "n[1-3]"})
			s.wait(20 * time.Second)
			saved := func(n *node) *state.Node { return s.log.state.Node(n.name) }
			if !saved(stuck).OnTrial || !saved(idle).Testing || saved(idle).OnTrial || saved(busy).Testing || saved(busy).OnTrial {
				t.Fatalf("stuck: %+v\nidle: %+v\nbusy: %+v", saved(stuck), saved(idle), saved(busy))
			}
			s.setDemand(idle, highest)
			if s.wait(20 * time.Second); saved(idle).Testing || saved(idle).OnTrial || idle.limit() < highest-100 {
				t.Errorf("under load it is %+v: %s", saved(idle), s.potentials())
			}
		})
	}
}

func TestAMachineThatIsCaughtAfterItsRemovalIsQuarantinedToo(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 4, 2*(highest-lowest))
	s.save(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
	s.wait(5 * time.Second)
	s.disobey(s.node(1))
	s.wait(20 * time.Second)
	s.setDemand(s.node(1), lowest)
	if s.wait(time.Minute); s.log.state.Overdraws() != (state.Overdraws{SetAside: highest - lowest}) {
		t.Errorf("while its job idles, the roots count %+v", s.log.state.Overdraws())
	}
}

func TestIdleNodesUnderTestTakeNothingFromABusyOne(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 4, 1000)
	for i := 2; i <= 4; i++ {
		s.setDemand(s.node(i), lowest)
	}
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n[2-4]"})
	if s.wait(20 * time.Second); s.node(1).limit() < lowest+700 || !s.log.state.Node("n2").Testing {
		t.Errorf("the settings are %s", s.potentials())
	}
}

func TestAStuckDevicePassesNoTestUnderALightLoad(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 2, 1500)
	s.disobey(s.node(1))
	s.setDemand(s.node(1), lowest+140)
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n1"})
	if s.wait(time.Minute); !s.log.state.Node("n1").Testing && !s.anyQuarantine() {
		t.Errorf("it has passed: %s", s.potentials())
	}
}

func TestAStuckDevicePassesNoTestUnderALoadThatSweepsThroughItsSettings(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "gpu", "bmc"} {
		for _, length := range []time.Duration{2 * time.Second, 6 * time.Second, 20 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(device, " in ", length), func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 1, ample)
				s.disobey(s.node(1))
				s.setDemand(s.node(1), lowest)
				s.wait(5 * time.Second)
				s.save(state.Request{Kind: state.TestDevices, Nodes: "n1"})
				for range 3 {
					s.sweepDemand(s.node(1), length)
					s.wait(length)
					s.setDemand(s.node(1), lowest)
					s.wait(15 * time.Second)
				}
				if s.log.state.Node("n1").Passed {
					t.Error("it has passed")
				}
			})
		}
	}
}

func TestAStuckDevicePassesNoTestAtItsHighestSetting(t *testing.T) {
	sheet, _ := datasheet.Named("bmc")
	s := newScriptOn(t, sheet, 1, ample)
	s.enforce(state.Request{Kind: state.SetFloor, Nodes: "n[1-2]", Watts: highest - 200})
	s.disobey(s.node(1))
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n[1-2]"})
	if s.wait(30 * time.Second); !s.log.state.Node("n1").OnTrial || s.log.state.Node("n2").Testing {
		t.Errorf("the stuck one must fail, and the sound one pass: %s", s.potentials())
	}
}

func TestADeviceWithALowMaximumCanPassItsTest(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 2, 4*(highest-lowest))
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Max: lowest + 400})
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n1"})
	if s.wait(20 * time.Second); s.log.state.Node("n1").Testing || s.node(1).limit() != lowest+400 {
		t.Errorf("it has not passed: %s", s.potentials())
	}
}

func TestATestJustAfterAPassedOneIsMadeAnew(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 2, 4*(highest-lowest))
	test := state.Request{Kind: state.TestDevices, Nodes: "n1"}
	s.save(test)
	if !s.await(10*time.Second, func() bool { return !s.log.state.Node("n1").Testing }) {
		t.Fatal("a sound device has not passed")
	}
	s.disobey(s.node(1))
	s.save(test)
	if s.await(10*time.Second, func() bool { return !s.log.state.Node("n1").Testing }); !s.anyQuarantine() {
		t.Error("the device has passed by its earlier test")
	}
}

func TestSwitchingANodeOffEndsItsQuarantineButNotItsTest(t *testing.T) {
	s, _ := newTrialScript(t)
	s.setDemand(s.node(2), lowest)
	s.wait(5 * time.Second)
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n2"})
	heal := []func(){s.isolate(s.node(1).self()), s.isolate(s.node(2).self())} // like those of BMCs, their agents go on running
	s.wait(2 * reuseLimit)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n[1-2]"})
	s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n[1-2]"})
	heal[0]()
	heal[1]()
	s.wait(20 * time.Second)
	if tested := s.log.state.Node("n2"); s.anyQuarantine() || !tested.Testing || tested.Passed {
		t.Errorf("n2 is %+v: %s", tested, s.potentials())
	}
}

func TestAQuarantineOutlastsARestoreAndARestartOfItsAgent(t *testing.T) {
	s := newScript(t, 3, 3000)
	backup := s.log.state.Snapshot()
	s.disobey(s.node(1))
	s.wait(5 * time.Second)
	s.setDemand(s.node(1), lowest)
	s.wait(10 * time.Second)
	start := s.node(1).down()
	s.restore(backup, s.log.state.Cap)
	start()
	if s.wait(10 * time.Second); !s.anyQuarantine() {
		t.Error("the roots know of no quarantine")
	}
}

func TestALowerMaximumIsNotEnforcedOverAQuarantine(t *testing.T) {
	s, obey := newTrialScript(t)
	revision := s.save(state.Request{Kind: state.SetHardware, Nodes: "n[1-2]", Max: 2000})
	enforced := func() bool { return s.log.state.Enforced(revision) }
	if s.await(reuseLimit, enforced) {
		t.Fatal("it is enforced while the device is stuck")
	}
	obey()
	if s.setDemand(s.node(1), highest); !s.await(time.Minute, enforced) {
		t.Error("it is not enforced once the device has passed")
	}
}

func TestASoundDevicePassesThoughItsNoiseOutlastsATestsUsualTime(t *testing.T) {
	sheet, _ := datasheet.Named("redfish")
	sheet.Error = 0.1
	s := newScriptOn(t, sheet, 1, ample)
	s.allowForHolds()
	s.wait(30 * time.Second)
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n1"})
	if !s.await(5*time.Minute, func() bool { return s.log.state.Node("n1").Passed }) {
		t.Errorf("it has not passed: %s", s.potentials())
	}
}
