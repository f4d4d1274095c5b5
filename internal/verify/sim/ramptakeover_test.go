package sim

import (
	"testing"
	"time"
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
