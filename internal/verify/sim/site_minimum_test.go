package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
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

// The freed base passes to the hall's loan. Were its ask still met, it would have nothing to give up, and no cut would show the device.
func TestALowerBaseOfAHallWithBudgetsIsEnforcedOnlyByItsCuts(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	device, _ := datasheet.Named("inband")
	device.WritesPerMin = 60
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &device})
	s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: siteCap - hallBase})
	s.wait(20 * time.Second)
	s.reach(siteCap-hallBase, hallBase)
	for _, n := range s.east.world.nodes[:4] {
		s.east.disobey(n)
	}
	lowering := s.save(state.Request{Kind: state.SetBase, Name: s.east.name, Watts: hallBase})
	if s.await(15*time.Second, func() bool { return s.log.state.Enforced(lowering) }) {
		t.Fatal("the base is called enforced")
	}
}
