package sim

import (
	"fmt"
	"slices"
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

func TestOtherSlowDevicesAreCutInTimeForSeveralWhoseCutsWaitAndThenFail(t *testing.T) {
	device, _ := datasheet.Named("redfish")
	for _, firstLands := range []bool{false, true} {
		for _, after := range []time.Duration{0, 700 * time.Millisecond, 1400 * time.Millisecond} {
			t.Run(fmt.Sprint(after, " and the first lands: ", firstLands), func(t *testing.T) {
				l := tinyLayout("n", 3, 3, 1, 4, 4*lowest+6000)
				l.genesis.Device, l.sheets = device, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: device}}, len(l.nodes))
				s := newScriptIn(t, l)
				s.allowForHolds()
				failing := []*node{s.node(1), s.node(2), s.node(3)}
				s.save(state.Request{Kind: state.SetHardware, Nodes: "n[1-3]", Max: lowest + 500})
				s.wait(2 * time.Minute)
				before := map[*node]uint64{}
				for _, n := range failing {
					before[n], n.flaws.takesNoWrite = n.writes, !firstLands
				}
				s.ask(state.Request{Kind: state.SetHardware, Nodes: "n[1-3]", Max: lowest + 400})
				s.until("writes are under way", func() bool {
					return !slices.ContainsFunc(failing, func(n *node) bool { return n.writes == before[n] })
				})
				for _, n := range failing {
					n.flaws.takesNoWrite = true
				}
				s.wait(after)
				s.save(capOf(1600))
				s.wait(loweringLimit - 100*time.Millisecond)
				if sum := s.node(1).limit() + s.node(2).limit() + s.node(3).limit() + s.node(4).limit(); sum > 4*lowest+1600 {
					t.Errorf("the settings sum to %v: %s", sum, s.potentials())
				}
			})
		}
	}
}
