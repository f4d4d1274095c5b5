package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

// The site lends the rest of east's loan to west during the outage, and must take it back before east has its share again.
func TestAHallThatReturnsCutsNoKeepingNodeWhileAnotherGivesTheLoanBack(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		for _, nodes := range []string{"n1", "n[1-2]", "n[1,3]", "n[1-4]"} {
			t.Run(device+" "+nodes, func(t *testing.T) {
				s := newSiteScript(t, device, 0)
				s.east.holding = true
				s.east.ask(state.Request{Kind: state.SetHardware, Nodes: nodes, Hold: datasheet.KeepSetting.Spec()})
				s.save(state.Request{Kind: state.SetCap, Watts: 22_000})
				s.reach(11_000, 11_000)
				outages := 5
				if nodes == "n[1,3]" && device == "bmc" { // about one in five has a manager's pass come before its kernel's fit
					outages = 25
				}
				for outage := range outages {
					s.wait(3 * time.Second)
					keeper := s.east.world.nodes[0]
					before, restart := keeper.limit(), s.killAll(processesOf(s.east.roots))
					s.wait(12*time.Second + time.Duration(outage*110)*time.Millisecond)
					restart()
					if s.await(4*time.Second, func() bool { return keeper.limit() < before-100 }) {
						t.Fatalf("n1 went from %v to %v", before, keeper.limit())
					}
					s.until("the halls share again", func() bool { return s.east.has(11_000) })
				}
			})
		}
	}
}

func TestAHallsLeaderThatWakesAsksTheSiteBeforeItCutsKeepingNodes(t *testing.T) {
	s := newSiteScript(t, "ideal", datasheet.KeepSetting)
	s.wait(3 * time.Second)
	keeper := s.east.world.nodes[0]
	before := keeper.limit()
	for _, r := range s.east.roots {
		s.lasting(3*time.Second, r.pause())
	}
	if s.await(8*time.Second, func() bool { return keeper.limit() < before-100 }) {
		t.Fatalf("n1 went from %v to %v", before, keeper.limit())
	}
	s.verdict()
}
