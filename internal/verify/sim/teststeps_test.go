package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestUnderARampNeighboursTakeTheirTestsStepsInTurn(t *testing.T) {
	for _, device := range []string{"inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 1, ample)
			s.wait(20 * time.Second)
			s.enforce(state.Request{Kind: state.SetRamp, Ramp: 6000})
			s.save(state.Request{Kind: state.TestDevices, Nodes: "n[1-2]"})
			passed := s.await(3*time.Minute, func() bool {
				if s.node(1).limit() == lowest && s.node(2).limit() == lowest {
					t.Fatal("both are at their floors, and will rise together")
				}
				return s.log.state.Node("n1").Passed && s.log.state.Node("n2").Passed
			})
			if !passed {
				t.Errorf("they have not passed: %s", s.potentials())
			}
		})
	}
}

// The load leaves the setting with each step down, so no step decides the test.
func TestATestsStepsKeepToTheBudgetOfWrites(t *testing.T) {
	const minutes = 10
	sheet, _ := datasheet.Named("redfish")
	sheet.WritesPerMin = 1
	s := newScriptOn(t, sheet, 1, ample)
	s.allowForHolds()
	s.wait(2 * time.Minute)
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n1"})
	n, writes := s.node(1), 0
	last := n.limit()
	s.await(minutes*time.Minute, func() bool {
		if n.limit() != last {
			if last, writes = n.limit(), writes+1; last == lowest {
				s.setDemand(n, lowest/2)
			} else {
				s.setDemand(n, highest)
			}
		}
		return false
	})
	if writes < 5 || writes > minutes+2 {
		t.Errorf("it was written %d times in %d minutes", writes, minutes)
	}
}

func TestATestLetsAJobGoThatCannotDecideIt(t *testing.T) {
	sheet, _ := datasheet.Named("bmc")
	s := newScriptOn(t, sheet, 1, ample)
	n := s.node(1)
	s.save(state.Request{Kind: state.StartJob, Name: "dipping", Nodes: n.name})
	s.save(state.Request{Kind: state.TestDevices, Nodes: n.name})
	var held time.Duration
	for range 2 * 180 {
		s.setDemand(n, highest)
		s.wait(300 * time.Millisecond)
		s.setDemand(n, lowest-100)
		if s.wait(200 * time.Millisecond); n.limit() < lowest+300 {
			held += time.Second / 2
		}
	}
	if held > 80*time.Second || !s.log.state.Node(n.name).Testing {
		t.Errorf("the job was held for %v of 3 minutes, and the node is %+v", held, s.log.state.Node(n.name))
	}
	s.setDemand(n, highest)
	s.save(state.Request{Kind: state.StartJob, Name: "steady", Nodes: n.name})
	if s.wait(30 * time.Second); !s.log.state.Node(n.name).Passed {
		t.Errorf("the next job has not decided the test: %s", s.potentials())
	}
}

func TestADeviceWithABudgetGetsTheLastWattsOfItsTest(t *testing.T) {
	sheet, _ := datasheet.Named("redfish")
	s := newScriptOn(t, sheet, 1, ample)
	s.allowForHolds()
	s.wait(time.Minute)
	s.save(capOf(4 * 212))
	s.wait(20 * time.Second)
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n[1-4]"})
	s.wait(10 * time.Second)
	s.save(capOf(ample))
	if s.wait(2 * time.Minute); !s.log.state.Node("n1").Passed || !s.log.state.Node("n4").Passed {
		t.Errorf("they have not passed: %s", s.potentials())
	}
}

func TestDevicesWithBudgetsAllPassUnderARamp(t *testing.T) {
	sheet, _ := datasheet.Named("redfish")
	s := newScriptOn(t, sheet, 1, ample)
	s.allowForHolds()
	s.wait(time.Minute)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 6000})
	s.save(state.Request{Kind: state.TestDevices, Nodes: "n[1-4]"})
	untested := func(name string) bool { return !s.log.state.Node(name).Passed }
	if s.wait(5 * time.Minute); slices.ContainsFunc([]string{"n1", "n2", "n3", "n4"}, untested) {
		t.Errorf("they have not passed: %s", s.potentials())
	}
}
