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

func TestRampSeeds(t *testing.T) {
	t.Parallel()
	offsets := []uint64{239, 561, 691, 775, 1274, 1380, 2540, 2833, 5208, 6768, 8483, 9125, 9600, 10413, 10452, 10832, 10886, 12786, 12825, 18286} // these once failed
	for offset := range uint64(20) {
		offsets = append(offsets, offset, FirstBandSeed-FirstRampSeed+offset, FirstRestlessSeed-FirstRampSeed+offset)
	}
	for _, offset := range offsets {
		seed := FirstRampSeed + offset
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

// underSlowRamp returns a settled cluster whose nodes want so many watts above their floors.
func underSlowRamp(t *testing.T, device string, headroom power.Watts, demands ...power.Watts) *script {
	sheet, _ := datasheet.Named(device)
	s := newScriptOn(t, sheet, 3, headroom)
	s.demand(demands...)
	s.wait(12 * time.Second)
	s.save(slowRamp)
	s.wait(2 * time.Second)
	return s
}

func (s *script) draw() (sum power.Watts) {
	for _, n := range s.world.nodes[:4] {
		sum += n.draw()
	}
	return sum
}

// demandSlowRise fails if the draw passes what it is now by more than the slow ramp gives.
func (s *script) demandSlowRise(cause func()) {
	s.t.Helper()
	before := s.draw()
	cause()
	s.watchUntil(s.seconds()+8, func() {
		if s.draw() > before+300 {
			s.t.Fatalf("the draw rose from %v to %v", before, s.draw())
		}
	})
}

// demandDrawBack fails unless the draw is soon what it is now.
func (s *script) demandDrawBack(change func()) {
	s.t.Helper()
	before := s.draw()
	change()
	if s.wait(10 * time.Second); s.draw() < before-100 {
		s.t.Errorf("the draw fell from %v to %v", before, s.draw())
	}
}

// everySecond makes a request each second, with 1 W more each time.
func (s *script) everySecond(request func(watts power.Watts) state.Request) {
	for turn := range 20 {
		s.after(time.Duration(turn)*time.Second, func() { s.ask(request(power.Watts(turn + 1))) })
	}
}

// The root has given up on the enclaves by then, or is about to, and still holds their watts while they settle.
func TestARampBoundsTheRiseWhenManagersReturnToSlowDevices(t *testing.T) {
	for outage := 4400 * time.Millisecond; outage < 6*time.Second; outage += 400 * time.Millisecond {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			s := underSlowRamp(t, "bmc", 8000, 1900, 1900, 1900, 1900)
			for _, m := range s.managers {
				s.lasting(outage, m.down())
			}
			s.wait(outage - time.Millisecond)
			s.demandSlowRise(func() {})
		})
	}
}

func TestLoweringIdleNodesFloorsFreesWattsOnlyAtTheRamp(t *testing.T) {
	s := underSlowRamp(t, "ideal", 4000, 0, 0, 1900, 1900)
	s.enforce(floorOf("n[1-2]", 3000))
	s.wait(4 * time.Second)
	s.demandSlowRise(func() { s.save(floorOf("n[1-2]", lowest)) })
}

func TestSmallChangesElsewhereDoNotHideAFallFromARamp(t *testing.T) {
	s := underSlowRamp(t, "ideal", 8000, 1900, 1900, 1900, 1900)
	s.everySecond(func(watts power.Watts) state.Request { return floorOf("n4", lowest+watts) })
	s.enforce(rack("n[1-3]", 3, 300))
	s.wait(time.Second)
	s.demandSlowRise(func() { s.save(s.rackLimit(6000)) })
}

func TestAnIdleJobCutsNobodyUnderARamp(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := underSlowRamp(t, device, 8000, 50, 50, 1900, 1900)
			before := s.draw()
			s.save(state.Request{Kind: state.StartJob, Name: "reads", Nodes: "n[1-2]", Priority: power.High})
			s.watchUntil(s.seconds()+10, func() {
				if s.draw() < before-300 {
					t.Fatalf("the draw fell from %v to %v", before, s.draw())
				}
			})
		})
	}
}

func TestAMoveCostsNothingUnderARampWhateverItMeets(t *testing.T) {
	for name, meet := range map[string]func(s *script){
		"a meter": func(s *script) {
			s.everySecond(func(watts power.Watts) state.Request { return loadOf(watts, 60, watts) })
		},
		"an election": func(s *script) { s.after(time.Second, func() { s.leader().down() }) },
		"a takeover":  func(s *script) { s.after(time.Second, func() { s.managerFor(s.node(2)).down() }) },
	} {
		t.Run(name, func(t *testing.T) {
			s := underSlowRamp(t, "bmc", 9000, 1900, 1900, 1900, 1900)
			s.demandDrawBack(func() {
				meet(s)
				s.save(moveOf("n1", "e002"))
			})
		})
	}
}

func TestAFloorThatIsLoweredInATakeoverCostsNothingUnderARamp(t *testing.T) {
	s := underSlowRamp(t, "inband", 9000, 1900, 1900, 1900, 1900)
	s.enforce(floorOf("n[1-2]", 2400))
	s.wait(3 * time.Second)
	s.demandDrawBack(func() {
		s.managerFor(s.node(1)).down()
		s.save(floorOf("n[1-2]", lowest))
	})
}

// The agent is searching for its new job's peaks when the move takes it to its floor.
func TestAMoveJustAfterAJobsStartCostsNothingUnderARamp(t *testing.T) {
	for gap := 200 * time.Millisecond; gap < time.Second; gap += 100 * time.Millisecond {
		t.Run(gap.String(), func(t *testing.T) {
			s := underSlowRamp(t, "inband", 9000, 1300, 1300, 1300, 1300)
			s.demandDrawBack(func() {
				s.save(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n1"})
				s.wait(gap)
				s.save(moveOf("n1", "e002"))
			})
		})
	}
}

// The managers that had the leader's allowance die with it, while the node is at its floor between two enclaves.
func TestAMoveCostsNothingUnderARampThoughTheLeaderAndAllManagersDie(t *testing.T) {
	s := underSlowRamp(t, "bmc", 9000, 1900, 1900, 1900, 1900)
	s.demandDrawBack(func() {
		s.save(moveOf("n1", "e002"))
		s.wait(1900 * time.Millisecond)
		s.leader().down()
		for _, m := range s.managers {
			s.restart(m.self())
		}
	})
}

// The new circuit's parts begin with what their enclaves hold, which leaves out the watts that are passing between them.
func TestACircuitThatIsAddedAsAJobStartsCostsNothingUnderARamp(t *testing.T) {
	for gap := time.Duration(0); gap < 8*time.Millisecond; gap += time.Millisecond {
		t.Run(gap.String(), func(t *testing.T) {
			s := underSlowRamp(t, "ideal", 3800, 1900, 1900, 1900, 1900)
			s.demandDrawBack(func() {
				s.ask(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-2]", Priority: power.High})
				s.wait(gap)
				s.save(rack("n[1-4]", 4, 7500))
			})
		})
	}
}

// The other enclave has been cut for the job, whose own has yet to be raised. The circuit then hides their wants from the new leader.
func TestANewLeaderKeepsWattsThatAreInNoOfferUntilItKnowsTheWants(t *testing.T) {
	s := underSlowRamp(t, "bmc", 3800, 1900, 1900, 1900, 1900)
	s.save(state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[1-2]", Priority: power.High})
	s.demandDrawBack(func() {
		s.wait(100 * time.Millisecond)
		repair := s.lose(func(_, _ *process, m wire.Message) bool {
			_, isSummary := m.(*wire.Summary)
			return isSummary
		})
		s.leader().down()
		s.save(rack("n[1-4]", 4, 7500))
		repair()
	})
}

// The managers wake to reports from before the leases ran out, and by their slow clocks those leases still hold.
func TestALeaseThatRanOutUnknownToItsManagerComesBackOnlyAtTheRamp(t *testing.T) {
	s := underSlowRamp(t, "inband", 8000, 1900, 1900, 1900, 1900)
	for _, p := range s.processes {
		p.setDrift(-worstDrift(p))
	}
	s.wait(3 * time.Second)
	var resumes []func()
	for _, m := range s.managers {
		resumes = append(resumes, m.pause())
	}
	s.wait(2 * time.Second)
	repair := s.lose(s.between(processesOf(s.world.nodes), nil, true))
	s.until("all are at their floors", func() bool { return s.settings() == 4*lowest })
	repair()
	for _, resume := range resumes {
		resume()
	}
	s.watchUntil(s.seconds()+5, func() {
		if s.settings() > 4*lowest+300 {
			t.Fatalf("the settings rose from the floors to %v", s.settings())
		}
	})
}

// onSlowDevices returns a settled cluster of one enclave.
func onSlowDevices(t *testing.T, nodes int, limit power.Watts) *script {
	l := tinyLayout("n", 3, 3, 1, nodes, limit)
	l.genesis.Device, _ = datasheet.Named("bmc")
	l.sheets = slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: l.genesis.Device}}, len(l.nodes))
	return newScriptIn(t, l)
}

// The idle half of the machine takes all that the allowance has beyond the draw.
func TestTheCushionsCountTowardsARampsMargin(t *testing.T) {
	const half = 16
	s := onSlowDevices(t, 2*half, 2*half*highest)
	nodes := s.world.nodes[:2*half]
	for i, n := range nodes {
		s.setDemand(n, lowest+1300*power.Watts(i/half))
	}
	s.wait(12 * time.Second)
	s.save(slowRamp)
	s.wait(12 * time.Second)
	var rise power.Watts
	for _, n := range nodes {
		rise -= n.draw()
		s.setDemand(n, highest)
	}
	s.wait(15 * time.Second)
	for _, n := range nodes {
		rise += n.draw()
	}
	if most := slowRamp.Ramp.Over(15+6) + 2*half*(highest-lowest)/50; rise > most {
		t.Errorf("the draw rose by %v; the ramp, its lead and 2%% of the enclave's range give %v", rise, most)
	}
}

// Half of the nodes get a low priority, and half of those acknowledge their cuts a little late.
func TestUnderARampASlowHandoverLeavesOnlyThePassingWattsUndrawnForOneWrite(t *testing.T) {
	const half, passing, late = 16, 16 * (highest - 2500), 30 * time.Millisecond
	s := onSlowDevices(t, 2*half, 2*half*2500)
	nodes := s.world.nodes[:2*half]
	s.save(jobOn("j", namesOf(nodes[:half])))
	s.wait(12 * time.Second)
	s.save(slowRamp)
	s.rule(&rule{match: s.between(processesOf(nodes[:half/2]), nil, true), delay: late})
	s.wait(5 * time.Second)
	s.save(state.Request{Kind: state.SetJobPriority, Name: "j", Priority: power.Low})
	var short time.Duration
	for range 400 {
		s.wait(10 * time.Millisecond)
		undrawn, unset := s.genesis.Cap, s.genesis.Cap
		for _, n := range nodes {
			undrawn, unset = undrawn-n.draw(), unset-n.setting.At(n.now())
		}
		if unset > passing+200 {
			t.Fatalf("%v were cut to pass %v on", unset, passing)
		}
		if undrawn > passing/4 {
			short += 10 * time.Millisecond
		}
	}
	if short > s.genesis.Device.Write*3/2 {
		t.Errorf("the draw was short for %v", short)
	}
}

func TestARampFollowsTheDrawOfNodesThatNeverStopMoving(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{FirstRestlessSeed + 117, FirstRestlessSeed + 455} {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}
