package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestASlightCutAsTheRootsReturnTakesLittleFromKeepingNodes(t *testing.T) {
	for _, kind := range []state.Kind{state.SetCap, state.SetLimit} {
		t.Run(string(kind), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
			slow, _ := datasheet.Named("bmc")
			s.enforce(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &slow})
			s.enforce(state.Request{Kind: state.SetCap, Watts: 9000})
			s.enforce(state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n[2-3]", Watts: 4200})
			cut := map[state.Kind]state.Request{state.SetCap: {Kind: kind, Watts: 9000}, state.SetLimit: {Kind: kind, Name: "rack", Watts: 4200}}[kind]
			for outage := range 5 {
				s.wait(10 * time.Second)
				restart := s.killAll(processesOf(s.roots))
				s.wait(8*time.Second + time.Duration(outage*110)*time.Millisecond)
				restart()
				cut.Watts -= 20
				s.ask(cut)
				s.await(8*time.Second, func() bool {
					for _, n := range s.world.nodes[:4] {
						if n.limit() < 1950 {
							t.Fatalf("%s has %v", n, n.limit())
						}
					}
					return false
				})
				s.verdict()
			}
		})
	}
}

func TestUnderARampTheRootsReturnTakesNothingFromAHighJobThatKeptItsSettings(t *testing.T) {
	for name, fault := range map[string]func(*process) func(){"killed": (*process).down, "paused": (*process).pause} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n[2-3]", datasheet.KeepSetting)
			quick, _ := datasheet.Named("inband")
			s.enforce(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &quick})
			s.enforce(state.Request{Kind: state.SetCap, Watts: 11_000})
			s.startJob("n[2-3]", power.High)
			s.wait(5 * time.Second)
			s.save(state.Request{Kind: state.SetRamp, Ramp: 30_000})
			for outage := range 8 {
				s.wait(15 * time.Second)
				for _, r := range processesOf(s.roots) {
					s.lasting(8*time.Second+time.Duration(outage*110)*time.Millisecond, fault(r))
				}
				s.demandSteady(150, func() {}, 2, 3)
				s.verdict()
			}
		})
	}
}
