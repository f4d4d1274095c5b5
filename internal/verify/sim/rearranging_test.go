package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// slowRamp gives 10 W a second, so nothing that is lost comes back by itself within a test.
var slowRamp = state.Request{Kind: state.SetRamp, Ramp: 600}

func (s *script) settings() (sum power.Watts) {
	for _, n := range s.world.nodes[:4] {
		sum += n.limit()
	}
	return sum
}

// onEachDevice runs a script on a quick and a slow device, in which any enclave may have one node.
func onEachDevice(t *testing.T, headroom power.Watts, run func(s *script)) {
	for name, device := range map[string]datasheet.Device{"ideal": datasheet.Ideal, "slow": slowToObey} {
		t.Run(name, func(t *testing.T) {
			l := tinyLayout("n", 3, 3, 2, 2, 4*lowest+headroom)
			l.genesis.Device, l.genesis.MinEnclave = device, 1
			for range l.nodes {
				l.sheets = append(l.sheets, datasheet.Sheet{Range: usualRange, Device: device})
			}
			run(newScriptIn(t, l))
		})
	}
}

func TestAHarmlessChangeCostsNothingUnderARamp(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(s *script){
		"a circuit is removed": func(s *script) { s.enforce(state.Request{Kind: state.RemoveCircuit, Name: "rack"}) },
		"floors are lowered":   func(s *script) { s.enforce(floorOf("n[1-4]", lowest)) },
		"floors are raised":    func(s *script) { s.enforce(floorOf("n[1-4]", lowest+900)) },
		"a node moves":         func(s *script) { s.enforce(moveOf("n1", "e002")) },
		"the roots pause": func(s *script) {
			for _, r := range s.roots {
				s.lasting(2500*time.Millisecond, r.pause())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachDevice(t, 4400, func(s *script) {
				s.enforce(rack("n[1-4]", 4, 6000))
				s.enforce(floorOf("n[1-4]", lowest+500))
				s.wait(8 * time.Second)
				s.save(slowRamp)
				s.wait(time.Second)
				s.save(capOf(ample))
				s.wait(7 * time.Second)
				before, began := s.settings(), s.seconds()
				change(s)
				s.watchUntil(s.seconds()+8, func() {
					if most := before + power.Watts(10*(s.seconds()-began)) + 150; s.settings() > most {
						s.t.Fatalf("the settings rose from %v to %v", before, s.settings())
					}
				})
				if s.settings() < before-100 {
					s.t.Errorf("the settings fell from %v to %v", before, s.settings())
				}
			})
		})
	}
}

// By its nodes' ranges, e001's part of the circuit would get less than those have.
func TestACircuitThatBindsNobodyCutsNobodyWhenItIsAdded(t *testing.T) {
	onEachDevice(t, 4200, func(s *script) {
		s.demand(1900, 1900, 0, 0)
		s.wait(12 * time.Second)
		s.save(slowRamp)
		s.wait(time.Second)
		before := s.node(1).limit()
		s.save(rack("n[1-4]", 4, 5000))
		s.watchUntil(s.seconds()+5, func() {
			if s.node(1).limit() < before-50 {
				s.t.Fatalf("n1 fell from %v to %v", before, s.node(1).limit())
			}
		})
	})
}

// The manager's next summary has only news, and so lacks the part, whose wants are no longer among the enclave's.
func TestANewCircuitCutsNobodyThoughItsPartsFirstWantsAreLost(t *testing.T) {
	s := newScript(t, 3, 4200)
	before, lost := s.node(1).limit(), false
	s.lose(func(_, _ *process, m wire.Message) bool {
		summary, ok := m.(*wire.Summary)
		first := ok && !lost && summary.Enclave == "e001" && len(summary.Uses) > 1 && summary.Uses[1].Wants != nil
		lost = lost || first
		return first
	})
	s.save(rack("n[1-4]", 4, 7000))
	s.save(capOf(4100)) // which is news of the whole enclave
	s.watchUntil(s.seconds()+2, func() {
		if s.node(1).limit() < before-100 {
			t.Fatalf("n1 fell from %v to %v", before, s.node(1).limit())
		}
	})
	if !lost {
		t.Error("no summary was lost")
	}
}

// followCuts returns a function that says by how much live leases have been cut since it was last called. Watts that
// pass to another node are with neither until the cut is confirmed, so such a cut is a low only if it lasts.
func (s *script) followCuts() func() power.Watts {
	before := make([]device.Setting, 4)
	return func() (cut power.Watts) {
		for i, n := range s.world.nodes[:4] {
			cut += max(before[i].At(n.now())-n.limit(), 0)
			before[i] = n.setting
		}
		return cut
	}
}

var outageStep = flag.Duration("outage.step", 50*time.Millisecond, "between the outages that are tried under a ramp")

// The leases run out just before a successor or a new leader could have renewed them.
func TestARampBoundsTheRiseAfterAnOutageOfAnyLength(t *testing.T) {
	for name, victims := range map[string]func(s *script) []*process{
		"of the managers": func(s *script) []*process { return processesOf(s.managers) },
		"of the roots":    func(s *script) []*process { return processesOf(s.roots) },
	} {
		outages := []time.Duration{4092 * time.Millisecond} // which ends just one lease
		for outage := 2 * time.Second; outage < 5*time.Second; outage += *outageStep {
			outages = append(outages, outage)
		}
		for _, outage := range outages {
			t.Run(name+" for "+outage.String(), func(t *testing.T) {
				s := newScript(t, 3, 4000)
				s.save(slowRamp)
				s.wait(time.Second)
				for _, p := range victims(s) {
					s.lasting(outage, p.down())
				}
				least, handedOver := s.settings(), s.followCuts()
				s.watchUntil(s.seconds()+10, func() {
					if least = min(least, s.settings()+handedOver()); s.settings() > least+300 {
						t.Fatalf("the settings rose from %v to %v", least, s.settings())
					}
				})
			})
		}
	}
}

// The roots return as the leases end, so about half of the nodes fall.
func TestNodesThatHaveFallenTakeTheirSharesWithoutSwingingARamp(t *testing.T) {
	const nodes, perSecond, look = 96, 1000, 20 * time.Millisecond
	sheet, _ := datasheet.Named("bmc")
	l := tinyLayout("n", 3, 3, 6, nodes/6, nodes*1875)
	l.genesis.Device, l.sheets = sheet, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: sheet}}, len(l.nodes))
	s := newScriptIn(t, l)
	s.wait(10 * time.Second)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 60 * perSecond})
	s.wait(3 * time.Second)
	s.after(4*time.Second, s.killAll(processesOf(s.roots)))
	low, mostFallen := nodes*highest, 0
	for range 12 * time.Second / look {
		s.wait(look)
		ahead, fallen := power.Watts(-perSecond*s.seconds()), 0 // the settings, less what the ramp has given
		for _, n := range s.world.nodes[:nodes] {
			if ahead += n.limit(); n.lapsed() {
				fallen++
			}
		}
		if low, mostFallen = min(low, ahead), max(mostFallen, fallen); ahead > low+6*perSecond {
			t.Fatalf("the settings are %v ahead of the ramp", ahead-low)
		}
	}
	if mostFallen == 0 || mostFallen == nodes {
		t.Errorf("%d nodes fell, so none had to take from another", mostFallen)
	}
}

func TestACircuitWithNoManagerBindsNobody(t *testing.T) {
	for nodes, count := range map[string]power.Watts{"n[1-2]": 2, "n[1-4]": 4} { // within an enclave, and across two
		onEachDevice(t, 20_000, func(s *script) {
			binds := func() bool {
				r := s.leader()
				return r.root.CircuitLevel(r.now(), r.root.State().Circuit("rack")) < water.TierPeak
			}
			s.enforce(rack(nodes, count, 1500))
			s.wait(8 * time.Second)
			before := binds()
			for _, m := range s.managers {
				m.kill()
			}
			s.wait(5 * time.Second)
			if !before || binds() {
				s.t.Errorf("%s: it binds with managers: %v, and with none: %v", nodes, before, binds())
			}
		})
	}
}
