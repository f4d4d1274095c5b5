package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestAHallGetsItsMinimumBeforeHighJobsElsewhereAndLendsItWhileIdle(t *testing.T) {
	for _, device := range []string{"ideal", "bmc"} {
		t.Run(device, func(t *testing.T) {
			const minimum = 9000
			s := newSiteScript(t, device, 0)
			s.west.ask(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: "n[1-4]", Priority: power.High})
			s.reach(hallBase, siteCap-hallBase)
			s.save(state.Request{Kind: state.SetMinimum, Name: s.east.name, Watts: minimum})
			s.reach(minimum, siteCap-minimum)
			for _, n := range s.east.world.nodes {
				s.setDemand(n, lowest)
			}
			s.until("west has all but east's base", func() bool { return s.west.has(siteCap - hallBase) })
			for _, n := range s.east.world.nodes {
				s.setDemand(n, highest)
			}
			s.wait(5 * time.Second)
			s.reach(minimum, siteCap-minimum)
			s.save(state.Request{Kind: state.SetMinimum, Name: s.east.name})
			s.reach(hallBase, siteCap-hallBase)
			s.verdict()
		})
	}
}
