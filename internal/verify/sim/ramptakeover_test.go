package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Once n1 has dipped, the others have most of its watts. If it took them back, its next dip would be as deep as the first.
func TestANodeThatHasDippedStaysLowThroughATakeover(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := underSlowRamp(t, device, 5000, 1900, 1900, 1900, 1900)
			s.demand(100)
			s.wait(5 * time.Second)
			s.demandEverywhere(highest)
			s.wait(10 * time.Second)
			before := s.node(1).draw()
			s.managerFor(s.node(1)).down()
			if s.wait(25 * time.Second); s.node(1).draw() > before+300 {
				t.Errorf("n1 went from %v to %v", before, s.node(1).draw())
			}
		})
	}
}

// A cap has cut n1 to less than it ever dipped to, so its setting says nothing of its dip.
func TestATakeoverTakesNoCutForADip(t *testing.T) {
	s := underSlowRamp(t, "ideal", 8000, 1900, 1900, 1900, 1900)
	s.demand(1700)
	s.wait(time.Second)
	s.demand(1900)
	s.wait(time.Minute)
	s.enforce(state.Request{Kind: state.SetCap, Watts: s.log.state.Floors() + 4000})
	s.wait(5 * time.Second)
	before := s.node(1).draw()
	s.managerFor(s.node(1)).down()
	s.wait(3 * time.Second)
	s.startJob("n[2-4]", power.Low)
	if s.wait(5 * time.Second); s.node(1).draw() < before+600 {
		t.Errorf("n1 went from %v to only %v", before, s.node(1).draw())
	}
}
