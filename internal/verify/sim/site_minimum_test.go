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

func TestAHallsMinimumComesBeforeAJobsMinimumElsewhere(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.save(state.Request{Kind: state.SetMinimum, Name: s.east.name, Watts: 10_000})
	s.askOf(s.west, state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-4]", Ranges: map[string]power.JobRange{"j": {Min: 2700}}})
	s.wait(loweringLimit)
	s.reach(10_000, siteCap-10_000)
}

func TestMinimumsThatPassTheCapAreMetInProportionWithTheirBases(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.enforce(state.Request{Kind: state.SetBase, Name: s.west.name, Watts: hallBase + 2500})
	s.save(state.Request{Kind: state.SetMinimum, Name: s.east.name, Watts: 11_000})
	s.save(state.Request{Kind: state.SetMinimum, Name: s.west.name, Watts: 11_000})
	s.wait(loweringLimit)
	s.reach(siteCap/2, siteCap/2)
}

func TestAJobsMinimumIsRefusedIfItsSiteCouldNeverLendThat(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.askOf(s.east, state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-4]"})
	const most = (siteCap - hallBase) / 4
	for least, fits := range map[power.Watts]bool{most: true, most + 1: false} {
		if refusal := s.east.log.state.Check(&state.Request{Kind: state.SetJobRange, Name: "j", NewRange: state.RangeChange{Min: &least}}); (refusal == nil) != fits {
			t.Errorf("a minimum of %v: %v", least, refusal)
		}
	}
}
