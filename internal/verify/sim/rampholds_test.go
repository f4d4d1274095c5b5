package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

// The hung nodes' watts stay in their enclaves' offers, so they must stay on the ramp until they are freed.
func TestUnderARampAHoldCostsOtherNodesNothing(t *testing.T) {
	for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.Hold(10 * time.Second)} {
		t.Run(fmt.Sprint(hold), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", hold)
			s.wait(longWait)
			s.enforce(slowRamp)
			s.wait(2 * time.Second)
			before := s.node(2).limit()
			s.lose(s.between([]*process{s.node(1).self()}, processesOf(s.managers), false))
			s.watchUntil(s.seconds()+20, func() {
				if now := s.node(2).limit(); now < before-80 || now > before+200 {
					t.Fatalf("a neighbour's setting went from %v to %v", before, now)
				}
			})
		})
	}
}
