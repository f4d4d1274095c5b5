package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestUncappedSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstUncappedSeed); seed < FirstUncappedSeed+4; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

func TestARetiredMachineIsCountedInFullAfterItWasOff(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.guard(datasheet.Watch, 1)
	s.wait(3 * time.Second)
	n := s.node(1)
	s.powerDown(n)
	s.wait(10 * time.Second)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: n.name})
	s.enforce(state.Request{Kind: state.NodesOn, Nodes: n.name})
	start := n.down()
	s.powerUp(n)
	if s.wait(10 * time.Second); countedUnder(s.log.state, n.name) != highest {
		t.Errorf("it counts at %v", countedUnder(s.log.state, n.name))
	}
	n.mode = datasheet.Enforce
	start()
	s.until("it counts at its floor", func() bool { return countedUnder(s.log.state, n.name) == lowest })
}

// The checker allows the lowering 5 s.
func TestOtherSlowDevicesAreCutInTimeForOneThatHearsNoCut(t *testing.T) {
	device, _ := datasheet.Named("redfish")
	s := newScriptOn(t, device, 3, 4000)
	s.allowForHolds()
	for round := range 6 {
		s.save(capOf(4000))
		s.wait(time.Minute + time.Duration(round)*170*time.Millisecond)
		lift := s.lose(cutsTo(s.node(1)))
		s.save(capOf(2000))
		s.wait(10 * time.Second)
		lift()
	}
}

func TestOtherSlowDevicesAreCutInTimeForOneWhoseCutWaitsAndThenFails(t *testing.T) {
	device, _ := datasheet.Named("redfish")
	for _, after := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			s := newScriptOn(t, device, 3, 6000)
			s.allowForHolds()
			n := s.node(1)
			s.save(state.Request{Kind: state.SetHardware, Nodes: n.name, Max: lowest + 500})
			s.wait(2 * time.Minute)
			writes := n.writes
			s.ask(state.Request{Kind: state.SetHardware, Nodes: n.name, Max: lowest + 400})
			s.until("a write is under way", func() bool { return n.writes > writes })
			n.flaws.takesNoWrite = true
			s.wait(after)
			s.save(capOf(1000))
			s.wait(loweringLimit - 100*time.Millisecond) // The checker counts a replaced grant until its successor has settled, so this looks at the devices.
			if sum := n.limit() + s.node(2).limit() + s.node(3).limit() + s.node(4).limit(); sum > 4*lowest+1000 {
				t.Errorf("the settings sum to %v: %s", sum, s.potentials())
			}
		})
	}
}
