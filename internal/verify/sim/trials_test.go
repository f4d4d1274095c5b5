package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// newTrialScript has a stuck device, n1, that has served its probation while its job idled.
func newTrialScript(t *testing.T) (s *script, obey func()) {
	t.Helper()
	sheet, _ := datasheet.Named("bmc")
	s = newScriptOn(t, sheet, 3, 3000)
	obey = s.disobey(s.node(1))
	s.wait(15 * time.Second)
	s.setDemand(s.node(1), lowest)
	s.wait(30 * time.Second)
	return s, obey
}

func TestATrialKeepsItsReserve(t *testing.T) {
	for name, event := range map[string]func(s *script, stuck *node){
		"under a lower maximum": func(s *script, stuck *node) {
			s.save(state.Request{Kind: state.SetHardware, Nodes: stuck.name, Max: 1700})
		},
		"in a takeover while it is silent": func(s *script, stuck *node) {
			s.isolate(stuck.self())
			s.lasting(forGood, s.managerFor(stuck).down())
		},
		"when its agent restarts in a takeover": func(s *script, stuck *node) {
			s.lasting(forGood, s.managerFor(stuck).down())
			s.lasting(100*time.Millisecond, stuck.down())
		},
		"when its agent restarts after its removal": func(s *script, stuck *node) {
			s.save(state.Request{Kind: state.RemoveNodes, Nodes: stuck.name})
			s.wait(10 * time.Second)
			s.lasting(100*time.Millisecond, stuck.down())
		},
		"once it is removed": func(s *script, stuck *node) {
			s.save(state.Request{Kind: state.RemoveNodes, Nodes: stuck.name})
		},
		"once its key is revoked": func(s *script, stuck *node) {
			s.save(state.Request{Kind: state.RevokeKeys, Nodes: stuck.name})
		},
		"in a move while it is silent": func(s *script, stuck *node) {
			s.isolate(stuck.self())
			s.save(moveOf("n[1-2]", "e003"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newTrialScript(t)
			event(s, s.node(1))
			s.wait(40 * time.Second)
			s.setDemand(s.node(1), highest)
			if s.await(10*time.Second, func() bool { return s.overdraw(s.limits[0]) != "" }) {
				t.Fatal(s.overdraw(s.limits[0]))
			}
		})
	}
}

func TestATrialThatIsPassedLeavesTheRecord(t *testing.T) {
	s, obey := newTrialScript(t)
	s.lasting(forGood, s.managerFor(s.node(1)).down())
	obey()
	s.setDemand(s.node(1), highest)
	if s.wait(20 * time.Second); s.log.state.Node("n1").OnTrial || s.node(2).limit() < lowest+700 {
		t.Errorf("the node is %+v: %s", s.log.state.Node("n1"), s.potentials())
	}
}

func TestNeitherFloorsNorMinimumsTakeATrialsReserve(t *testing.T) {
	s, _ := newTrialScript(t)
	job := state.Request{Kind: state.StartJob, Name: "j", Nodes: "n[2-4]", Priority: power.Normal, Ranges: map[string]power.JobRange{"j": {Min: lowest + 900}}, Reason: "by hand"}
	if refusal := s.log.state.Check(&job); refusal == nil || refusal.Code != state.Conflict {
		t.Errorf("a minimum that has no room gets %v", refusal)
	}
	s.demandPending(s.save(state.Request{Kind: state.SetFloor, Nodes: "n[2-4]", Watts: lowest + 900}))
	if s.node(2).limit() > lowest+400 {
		t.Error(s.potentials())
	}
}

func TestACapWithNoRoomForATrialIsNotEnforced(t *testing.T) {
	s, _ := newTrialScript(t)
	s.demandNeverEnforced(s.save(capOf(1000)))
}

func TestATakeoverReservesAHeldNodesTrialOnce(t *testing.T) {
	for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting, datasheet.Hold(20 * time.Second)} {
		t.Run(hold.String(), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", hold)
			stuck := s.node(1)
			s.disobey(stuck)
			s.wait(15 * time.Second)
			s.setDemand(stuck, lowest)
			s.wait(30 * time.Second)
			s.isolate(stuck.self())
			s.wait(6 * time.Second)
			before := s.node(3).limit()
			s.lasting(forGood, s.managerFor(stuck).down())
			s.setDemand(stuck, highest)
			amiss := func() bool { return s.overdraw(s.limits[0]) != "" }
			if s.await(10*time.Second, amiss) || s.node(3).limit() < before-100 || s.await(40*time.Second, amiss) {
				t.Errorf("n3 had %v: %s %s", before, s.overdraw(s.limits[0]), s.potentials())
			}
		})
	}
}

func TestATrialsRangeIsNotFreeForAMomentAfterATakeover(t *testing.T) {
	for _, hold := range []time.Duration{0, 20 * time.Second} {
		t.Run(hold.String(), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.Hold(hold))
			stuck := s.node(1)
			s.disobey(stuck)
			s.wait(15 * time.Second)
			s.setDemand(stuck, lowest)
			s.wait(30 * time.Second)
			s.isolate(stuck.self())
			s.wait(6 * time.Second)
			s.lasting(forGood, s.managerFor(stuck).down())
			s.setDemand(stuck, highest)
			s.after(10*time.Second, func() { s.lasting(forGood, s.leader().down()) })
			if s.await(time.Minute, func() bool { return s.overdraw(s.limits[0]) != "" }) {
				t.Error(s.overdraw(s.limits[0]))
			}
		})
	}
}

// newSiteTrialScript is like newTrialScript, with the device in the east hall.
func newSiteTrialScript(t *testing.T) (s *siteScript, stuck *node, obey func()) {
	t.Helper()
	s = newSiteScript(t, "bmc", 0)
	stuck = s.east.world.nodes[0]
	obey = s.east.disobey(stuck)
	s.wait(15 * time.Second)
	s.setDemand(stuck, lowest)
	s.wait(30 * time.Second)
	return s, stuck, obey
}

func TestASitesCapWithNoRoomForATrialWaitsUntilThatIsPassed(t *testing.T) {
	s, stuck, obey := newSiteTrialScript(t)
	s.enforce(state.Request{Kind: state.SetCap, Watts: hallBase + 3*lowest + highest})
	lowering := s.save(state.Request{Kind: state.SetCap, Watts: hallBase + 3*lowest + highest - 1})
	enforced := func() bool { return s.log.state.Enforced(lowering) }
	if s.await(30*time.Second, enforced) {
		t.Fatal("the cap is called enforced")
	}
	obey()
	if s.setDemand(stuck, highest); !s.await(15*time.Second, enforced) {
		t.Fatal("the cap still waits")
	}
}

func TestASiteKeepsTheReserveOfATrialInAHallThatIsCutOff(t *testing.T) {
	s, _, _ := newSiteTrialScript(t)
	s.lose(s.between(processesOf(s.roots), processesOf(s.east.roots), false))
	if s.wait(30 * time.Second); !s.west.has(siteCap - 3*lowest - highest) {
		t.Error(s.west.potentials())
	}
}

func TestWhatIsSetAsideForATrialLeavesRoomForItsTest(t *testing.T) {
	s, obey := newTrialScript(t)
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Max: lowest + 1200})
	lowering := s.save(capOf(500))
	if s.wait(10 * time.Second); s.node(2).limit() != lowest || s.node(3).limit() != lowest {
		t.Errorf("sound nodes have the reserve: %s", s.potentials())
	}
	obey()
	s.setDemand(s.node(1), highest)
	s.untilEnforced(lowering)
}

func TestAFloorThatWaitsHidesNoneOfATrialsRange(t *testing.T) {
	s, _ := newTrialScript(t)
	lowering := s.save(capOf(1500))
	s.save(floorOf("n1", lowest+900))
	s.demandNeverEnforced(lowering)
}

func TestAFloorThatWaitsForAQuarantineLeavesRoomForItsTest(t *testing.T) {
	s, obey := newTrialScript(t)
	s.save(state.Request{Kind: state.SetCap, Watts: 4*lowest + 1000})
	s.setDemand(s.node(1), highest)
	s.wait(10 * time.Second)
	floors := s.save(state.Request{Kind: state.SetFloor, Nodes: "n2", Watts: lowest + 990})
	obey()
	if !s.await(time.Minute, func() bool { return s.log.state.Enforced(floors) }) {
		t.Errorf("the floor still waits: %s", s.potentials())
	}
}

func TestAFloorBesideAQuarantineInAHallRisesOnlyIntoRoomThatWasMade(t *testing.T) {
	for name, loan := range map[string]power.Watts{"the site can lend it": 2000, "it cannot": 1100} {
		t.Run(name, func(t *testing.T) {
			s, stuck, obey := newSiteTrialScript(t)
			s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + loan})
			s.wait(5 * time.Second)
			floor := s.askOf(s.east, floorOf("n3", lowest+700)).Revision
			enforced := func() bool {
				if hall := s.east.log.state; hall.Floors()+hall.Held() > hallBase+s.log.state.Enclave(s.east.name).Held {
					t.Fatalf("floors of %v and leases of %v pass the base and the loan", hall.Floors(), hall.Held())
				}
				return s.east.log.state.Enforced(floor)
			}
			if s.await(20*time.Second, enforced) != (loan >= highest-lowest+700-hallSpare) {
				t.Fatalf("the floor is enforced: %v", enforced())
			}
			obey()
			if s.setDemand(stuck, highest); !s.await(time.Minute, enforced) {
				t.Errorf("the floor still waits: %s", s.east.potentials())
			}
			s.verdict()
		})
	}
}
