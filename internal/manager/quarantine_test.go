package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A lower setting may just follow the draw, and the agent's steps from there would be too small to decide anything.
func TestOnlyATestsWholeSettingIsCalledATest(t *testing.T) {
	for offer, isTest := range map[power.Watts]bool{200: false, 5000: true} {
		d := newDeskUnder(offer, 0)
		d.list(2, wire.Member{Floor: 1200, Testing: true})
		for range 4 {
			d.reportThat(wire.Report{Rules: wire.Format6Rules})
			d.wait(100 * time.Millisecond)
		}
		if g := d.granted(); g.Headroom != min(offer, 237) || g.Test != isTest {
			t.Errorf("under an offer of %v it grants %+v", offer, g)
		}
	}
}
