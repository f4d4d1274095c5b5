package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newTwoEnclaveScript is newHoldScript with n1 and n2 in e001, and the others in e002.
func newTwoEnclaveScript(t *testing.T, nodes string, hold datasheet.Hold) *script {
	s := newHoldScript(t, nodes, hold)
	s.enforce(moveOf("n[3-4]", "e002"))
	s.wait(longWait)
	return s
}

func (s *script) demandAtMost(settings, limit power.Watts) {
	s.t.Helper()
	if settings > limit {
		s.t.Fatalf("the settings sum to %v, where %v is allowed", settings, limit)
	}
}

// The hung node has 1,000 W of the 1,400 W that are left. The roots die while they still count on its cut.
func TestALoweringIsMetThoughTheRootsAreLostBeforeAHangIsKnown(t *testing.T) {
	for name, lowering := range map[string]state.Request{
		"cap":     capOf(1400),
		"circuit": {Kind: state.SetLimit, Name: "row", Watts: 4*lowest + 1400},
	} {
		for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting} {
			for _, lostAfter := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprint(name, " ", hold, " ", lostAfter), func(t *testing.T) {
					s := newTwoEnclaveScript(t, "n[1-4]", hold)
					s.enforce(state.Request{Kind: state.AddCircuit, Name: "row", Nodes: "n[1-4]", Watts: 4 * highest})
					if s.wait(3 * time.Second); lostAfter > time.Second { // the sharing would have told them by then
						s.stopPasses(forGood)
					}
					s.lasting(forGood, s.node(1).hang(forGood, hold))
					s.save(lowering)
					s.wait(lostAfter)
					s.lasting(forGood, s.killAll(processesOf(s.roots)))
					s.wait(loweringLimit - lostAfter)
					s.demandAtMost(s.settings(), lowering.Watts)
					s.finish()
				})
			}
		}
	}
}

func TestALoweringIsMetWithNoSharingThoughTheRootsAndThenAManagerAreLost(t *testing.T) {
	s := newTwoEnclaveScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.stopPasses(forGood)
	s.node(1).hang(forGood, datasheet.NeverReclaim)
	s.save(capOf(1400))
	s.wait(2300 * time.Millisecond)
	s.killAll(processesOf(s.roots))
	s.wait(500 * time.Millisecond)
	s.managerFor(s.node(3)).down()
	s.wait(2200 * time.Millisecond)
	s.demandAtMost(s.settings(), 4*lowest+1400)
}

func TestRootsThatAreLostOnceALoweringIsMetCostNoWatts(t *testing.T) {
	s := newTwoEnclaveScript(t, "n[1-4]", datasheet.KeepSetting)
	s.enforce(capOf(2000))
	s.killAll(processesOf(s.roots))
	s.wait(longWait)
	s.demandNear("the settings", s.settings(), 4*lowest+2000)
}

// Control is lost as the cap is lowered, and the cap is met because e002 falls. It must stay down until e001 has been cut.
func TestNoFallenNodeRisesWhileAnotherEnclaveKeepsItsOldSettings(t *testing.T) {
	s := newTwoEnclaveScript(t, "n[1-2]", datasheet.KeepSetting)
	s.enforce(holdOf("n[3-4]", datasheet.NeverReclaim))
	s.wait(3 * time.Second)
	mend := s.lose(func(_, _ *process, m wire.Message) bool {
		o, isOffer := m.(*wire.Offer)
		return isOffer && o.Enclave == "e001"
	})
	s.stopPasses(forGood)
	s.save(capOf(2200))
	restart := s.killAll(processesOf(s.roots))
	s.wait(longWait)
	restart()
	s.await(loweringLimit, func() bool {
		s.demandAtMost(s.settings(), 4*lowest+2200)
		return false
	})
	mend()
	s.finish()
}

func (s *siteScript) allSettings() (sum power.Watts) {
	for _, n := range slices.Concat(s.east.world.nodes[:4], s.west.world.nodes[:4]) {
		sum += n.limit()
	}
	return sum
}

// Two hung nodes keep all but 100 W of what is left to lend.
func TestSiteLoweringIsMetThoughRootsAreLostBeforeAHangIsKnown(t *testing.T) {
	for _, lost := range []string{"the site's", "all"} {
		for _, lostAfter := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(lost, " ", lostAfter), func(t *testing.T) {
				s := newSiteScript(t, "inband", datasheet.KeepSetting)
				s.east.stopPasses(forGood)
				lowered := hallBase + 2*lowest + 100
				for _, n := range s.east.world.nodes[:2] {
					n.hang(forGood, datasheet.KeepSetting)
					lowered += n.limit()
				}
				s.save(state.Request{Kind: state.SetCap, Watts: lowered})
				s.wait(lostAfter)
				if s.killAll(processesOf(s.roots)); lost == "all" {
					s.killAll(slices.Concat(processesOf(s.east.roots), processesOf(s.west.roots)))
				}
				s.wait(loweringLimit - lostAfter)
				s.demandAtMost(s.allSettings(), lowered)
			})
		}
	}
}
