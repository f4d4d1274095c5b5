package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const dipped = lowest + 800

// forEachLoweringInADip has all jobs fall from their highest demand, once prepare has run, and stay down.
func forEachLoweringInADip(t *testing.T, prepare func(*script), check func(s *script, lowering uint64)) {
	lowerings := map[string]state.Request{
		"cap": capOf(7000), "circuit": rack("n[1-2]", 2, 3400), "maximum": {Kind: state.SetHardware, Nodes: "n1", Max: 2600},
		"job": {Kind: state.StartJob, Name: "j", Nodes: "n1", Reason: "by hand", Ranges: map[string]power.JobRange{"j": {Max: 2600}}},
	}
	for _, device := range []string{"ideal", "inband"} {
		for name, lowering := range lowerings {
			for _, dip := range []time.Duration{time.Second, time.Minute} {
				t.Run(device+" "+name+" after "+dip.String(), func(t *testing.T) {
					sheet, _ := datasheet.Named(device)
					s := newScriptOn(t, sheet, 3, ample)
					s.wait(10 * time.Second)
					prepare(s)
					s.demandEverywhere(dipped)
					s.wait(dip)
					check(s, s.save(lowering))
				})
			}
		}
	}
}

func TestALongDipHidesNoStuckDeviceFromALowering(t *testing.T) {
	forEachLoweringInADip(t, func(s *script) { s.disobey(s.node(1)) }, (*script).demandNeverEnforced)
}

func TestATakeoverInADipSkipsNoSpotCheck(t *testing.T) {
	s := newScript(t, 3, ample)
	s.disobey(s.node(1))
	s.demandEverywhere(dipped)
	s.wait(2 * time.Second)
	s.lasting(forGood, s.managerFor(s.node(1)).down())
	s.wait(5 * time.Second)
	s.demandNeverEnforced(s.save(capOf(7000)))
}

func TestASpotCheckCostsASoundNodeLittleAndEnds(t *testing.T) {
	forEachLoweringInADip(t, func(*script) {}, func(s *script, lowering uint64) {
		least := power.Max
		enforced := s.await(8*time.Second, func() bool { least = min(least, s.node(1).draw()); return s.log.state.Enforced(lowering) })
		if s.wait(2 * time.Second); !enforced || least < dipped*85/100 || s.node(1).draw() != dipped {
			s.t.Errorf("enforced: %v, after a draw of %v: %s", enforced, least, s.potentials())
		}
	})
}
