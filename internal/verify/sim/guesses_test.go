package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func jobOn(name, nodes string) state.Request {
	return state.Request{Kind: state.StartJob, Name: name, Nodes: nodes}
}

// demandSteady fails if one of the nodes is cut by more than so many watts in the next 12 s.
func (s *script) demandSteady(most power.Watts, change func(), numbers ...int) {
	s.t.Helper()
	before := map[int]power.Watts{}
	for _, number := range numbers {
		before[number] = s.node(number).draw()
	}
	change()
	s.watchUntil(s.seconds()+12, func() {
		for _, number := range numbers {
			if draw := s.node(number).draw(); draw < before[number]-most {
				s.t.Fatalf("n%d fell from %v to %v", number, before[number], draw)
			}
		}
	})
}

func onNamedDevices(t *testing.T, test func(t *testing.T, device string)) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) { test(t, device) })
	}
}

func TestUnderARampANodeIsNotCutForItsNeighboursDip(t *testing.T) {
	const nodes = 8
	s := newScriptIn(t, tinyLayout("n", 3, 3, 1, nodes, nodes*highest))
	s.demandEverywhere(lowest + 1700)
	s.save(jobOn("j", "n[1-8]"))
	s.wait(12 * time.Second)
	s.save(slowRamp)
	s.wait(2 * time.Second)
	s.demandSteady(100, func() { s.demand(100, 100, 100, 100) }, 5, 6, 7, 8)
}

func TestUnderARampANoticeCutsNoNodeThatStillDraws(t *testing.T) {
	onNamedDevices(t, func(t *testing.T, device string) {
		sheet, _ := datasheet.Named(device)
		s := newScriptOn(t, sheet, 3, 8000)
		s.demandEverywhere(lowest) // which the agents then expect of a node with no job
		s.wait(5 * time.Second)
		s.save(jobOn("j", "n[1-2]"))
		s.demand(1700, 1700)
		s.wait(20 * time.Second)
		s.save(slowRamp)
		s.wait(2 * time.Second)
		s.demandSteady(100, func() { s.save(state.Request{Kind: state.EndJob, Name: "j"}) }, 1, 2)
	})
}

func TestUnderARampOthersAreNotCutForWattsThatNobodyDraws(t *testing.T) {
	for name, change := range map[string]func(s *script, n *node){
		"an agent restarts": func(s *script, n *node) { s.restart(n.self()) },
		"a light rise":      func(s *script, n *node) { s.setDemand(n, lowest+150) },
	} {
		t.Run(name, func(t *testing.T) {
			onNamedDevices(t, func(t *testing.T, device string) {
				s := underSlowRamp(t, device, 8000, 0, 0, 1800, 1800)
				s.demandSteady(350, func() {
					change(s, s.node(1))
					change(s, s.node(2))
				}, 3, 4)
			})
		})
	}
}

// A new ramp takes the idle nodes' spare watts, and their agents stop before they have acknowledged that.
func TestUnderARampOthersAreNotCutForACutThatIsUnacknowledged(t *testing.T) {
	for name, stop := range map[string]func(s *script, p *process){
		"the agents restart": func(s *script, p *process) { s.restart(p) },
		"the agents die":     func(_ *script, p *process) { p.down() },
	} {
		t.Run(name, func(t *testing.T) {
			onNamedDevices(t, func(t *testing.T, device string) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, 8000)
				s.demand(0, 0, 1800, 1800)
				s.wait(12 * time.Second)
				s.save(slowRamp)
				s.demandSteady(350, func() {
					stop(s, s.node(1).self())
					stop(s, s.node(2).self())
				}, 3, 4)
			})
		})
	}
}

func TestUnderARampAHeavyJobStillGetsItsShareFromOthers(t *testing.T) {
	for device, within := range map[string]time.Duration{"ideal": 4 * time.Second, "inband": 4 * time.Second, "bmc": 20 * time.Second} {
		t.Run(device, func(t *testing.T) {
			s := underSlowRamp(t, device, 8000, 0, 0, 1800, 1800)
			s.save(jobOn("j", "n[1-2]"))
			s.demand(1800, 1800, 1800, 1800)
			if s.wait(within); s.node(1).draw() < lowest+800 {
				t.Errorf("it draws %v", s.node(1).draw())
			}
		})
	}
}

func TestASlowerRampTakesBackNothingThatANodeHasRegained(t *testing.T) {
	s := newScript(t, 3, 5000)
	high := jobOn("j", "n1")
	high.Priority = power.High
	s.save(high)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 60_000})
	s.wait(2 * time.Second)
	s.setDemand(s.node(1), lowest+100)
	s.wait(2 * time.Second)
	s.setDemand(s.node(1), highest)
	s.until("it is back", func() bool { return s.node(1).draw() == highest })
	s.demandSteady(100, func() { s.save(slowRamp) }, 1)
}

func TestAFloorThatIsLoweredAsItsJobEndsFreesWattsOnlyAtTheRamp(t *testing.T) {
	s := underSlowRamp(t, "bmc", 4000, 0, 0, 1900, 1900)
	s.save(jobOn("j", "n[1-2]"))
	s.enforce(floorOf("n[1-2]", 3000))
	s.demand(1800, 1800, 1900, 1900)
	s.wait(10 * time.Second)
	s.demand(0, 0, 1900, 1900)
	s.save(state.Request{Kind: state.EndJob, Name: "j"})
	s.demandSlowRise(func() { s.save(floorOf("n[1-2]", lowest)) })
}

func TestASilentNodesLowerFloorFreesNothingUntilItArrives(t *testing.T) {
	s := underSlowRamp(t, "inband", 8000, 1800, 1800, 1900, 1900)
	s.enforce(floorOf("n[1-2]", 3000))
	s.enforce(rack("n[3-4]", 2, 200))
	repair := s.lose(s.between(processesOf(s.world.nodes[:2]), nil, false))
	s.wait(8 * time.Second)
	s.save(s.rackLimit(3800))
	s.demandSlowRise(func() { s.save(floorOf("n[1-2]", lowest)) })
	s.demandDrawBack(repair)
}

func TestAFallComesOffTheRampThoughItsReportIsLost(t *testing.T) {
	s := underSlowRamp(t, "inband", 4000, 1800, 1800, 1900, 1900)
	repair := s.lose(s.between(processesOf(s.world.nodes[:2]), nil, true))
	s.demand(0, 0)
	s.wait(700 * time.Millisecond)
	s.demandSlowRise(repair)
}

func TestAFallComesOffTheRampThoughItsAgentRestarts(t *testing.T) {
	s := underSlowRamp(t, "inband", 4000, 1800, 1800, 1900, 1900)
	for _, n := range s.world.nodes[:2] {
		s.lasting(500*time.Millisecond, n.self().down())
	}
	s.demand(0, 0)
	s.wait(400 * time.Millisecond)
	s.demandSlowRise(func() {})
}

func TestUnderARampAHighJobGetsItsWattsBackAtOnceAfterAPlannedCut(t *testing.T) {
	for name, change := range map[string]state.Request{"a move": moveOf("n1", "e002"), "a lower floor": floorOf("n1", lowest)} {
		t.Run(name, func(t *testing.T) {
			sheet, _ := datasheet.Named("bmc")
			s := newScriptOn(t, sheet, 3, 3000)
			high := jobOn("j", "n1")
			high.Priority = power.High
			s.save(high)
			if change.Kind == state.SetFloor {
				s.enforce(floorOf("n1", 3000))
			}
			s.wait(15 * time.Second)
			s.save(slowRamp)
			s.wait(3 * time.Second)
			s.save(change)
			if s.wait(9 * time.Second); s.node(1).draw() < highest-200 {
				t.Errorf("it draws %v", s.node(1).draw())
			}
		})
	}
}

// Such a node wants its highest setting and has a reading, like one that has moved, but it has never been let draw more than its floor.
func TestUnderARampOthersAreNotCutForIdleNodesThatArePoweredUp(t *testing.T) {
	s := underSlowRamp(t, "bmc", 8000, 0, 0, 1800, 1800)
	idle := s.world.nodes[:2]
	for _, n := range idle {
		s.powerDown(n)
	}
	s.wait(7 * time.Second)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n[1-2]"})
	s.wait(8 * time.Second)
	s.demandSteady(350, func() {
		s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n[1-2]"})
		for _, n := range idle {
			s.powerUp(n)
		}
	}, 3, 4)
}
