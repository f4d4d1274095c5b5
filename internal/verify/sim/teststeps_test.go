package sim

import (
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
