package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

// newDisobedientScript has n1 on record as ignoring its grants, and the other nodes cut for it.
func newDisobedientScript(t *testing.T, l layout) (s *script, obey func()) {
	t.Helper()
	s = newScriptIn(t, l)
	s.enforce(rack("n[1,3]", 2, 2200))
	obey = s.disobey(s.node(1))
	s.wait(namingLimit)
	s.demandRoomForDisobedient(time.Second)
	s.verdict()
	return s, obey
}

func TestOtherNodesAreCutForADeviceThatIgnoresItsGrants(t *testing.T) {
	s, obey := newDisobedientScript(t, tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000))
	s.isolate(s.node(1).self())
	s.lasting(forGood, s.leader().down())
	s.demandRoomForDisobedient(8 * time.Second)
	s.heal()
	obey()
	s.wait(forgivingLimit)
	s.settle()
}

func TestNoFloorRisesIntoWhatADisobedientDeviceDraws(t *testing.T) {
	s, _ := newDisobedientScript(t, tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000))
	s.save(floorOf("n3", lowest+1000))
	if s.wait(loweringLimit); s.node(3).setting.Floor != lowest {
		t.Errorf("n3 has a floor of %v in a rack that n1 fills", s.node(3).setting.Floor)
	}
}

func TestARemovedNodeIsMadeRoomForUntilItObeys(t *testing.T) {
	l := tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000)
	l.genesis.MinEnclave = 1
	s, obey := newDisobedientScript(t, l)
	s.lose(s.between([]*process{s.node(1).self()}, processesOf(s.roots), true))
	s.enforce(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
	lowering := s.save(capOf(3900))
	s.wait(time.Second)
	if s.demandRoomForDisobedient(10 * time.Second); s.log.state.Enforced(lowering) {
		t.Error("the lowering is called enforced")
	}
	s.verdict()
	s.heal()
	obey()
	s.wait(forgivingLimit)
	s.until("the lowering is enforced", func() bool { return s.log.state.Enforced(lowering) })

	s.disobey(s.node(1))
	s.until("the stray is on record again", func() bool { return s.log.state.Overdraws().Machines == 1 })
}

// n1 has its highest setting, so nothing shows that its device ignores its grants until it is cut.
func TestTheLoweringThatFindsOutADeviceIsNotCalledEnforced(t *testing.T) {
	for name, lowering := range map[string]state.Request{
		"a cap": capOf(3000), "a circuit": rack("n[1,3]", 2, 2000), "a maximum": {Kind: state.SetHardware, Nodes: "n1", Max: 2000},
		"a load": loadOf(ample-3000, 60, 0),
	} {
		for _, device := range []string{"bmc", "ideal", "inband"} {
			t.Run(name+" on "+device, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, ample)
				s.wait(5 * time.Second)
				obey := s.disobey(s.node(1))
				revision := s.save(lowering)
				enforced := func() bool { return s.log.state.Enforced(revision) }
				if s.await(10*time.Second, enforced) {
					t.Fatalf("it is called enforced, and n1 draws %v", s.node(1).draw())
				}
				obey()
				s.wait(forgivingLimit)
				s.until("it is enforced", enforced)
			})
		}
	}
}

func TestSensorsThatAgreeDelayALoweringOnlyByTheirOwnTime(t *testing.T) {
	for device, most := range map[string]time.Duration{"ideal": 300 * time.Millisecond, "inband": 700 * time.Millisecond, "bmc": loweringLimit} {
		t.Run(device, func(t *testing.T) {
			atEachPhase(t, func(t *testing.T, phase time.Duration) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, ample)
				s.wait(5*time.Second + 2*phase)
				began := s.now
				if s.enforce(capOf(3000)); s.now.Sub(began) > most {
					t.Errorf("it took %v", s.now.Sub(began))
				}
			})
		})
	}
}

func TestALoweringThatIsUndoneBeforeTheSensorsAgreeIsReplaced(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, ample)
	s.enforce(rack("n[1,3]", 2, 3800))
	s.wait(5 * time.Second)
	s.disobey(s.node(1))
	lowering := s.save(s.rackLimit(2000))
	s.untilOnlySensorsAreAwaited()
	raise := s.save(s.rackLimit(3800))
	if outcome := s.log.state.Outcome(lowering); outcome.ReplacedBy != raise {
		t.Errorf("%+v", outcome)
	}
}

// A scheduler powers a machine as soon as it is told that there is room.
func TestANodeIsNotCalledOnUntilTheSensorsConfirmItsRoom(t *testing.T) {
	for _, device := range []string{"bmc", "ideal", "inband"} {
		t.Run(device, func(t *testing.T) {
			sheet, _ := datasheet.Named(device)
			s := newScriptOn(t, sheet, 3, 3*highest-4*lowest+100)
			s.powerDown(s.node(4))
			s.wait(7 * time.Second)
			s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n4"})
			s.wait(10 * time.Second)
			s.disobey(s.node(1))
			s.disobey(s.node(2))
			obey := s.disobey(s.node(3))
			revision := s.save(state.Request{Kind: state.NodesOn, Nodes: "n4"})
			enforced := func() bool { return s.log.state.Enforced(revision) }
			if s.await(10*time.Second, enforced) {
				t.Fatal("it is called enforced")
			}
			obey() // which leaves room, though two devices are still on record
			s.wait(forgivingLimit)
			s.until("it is enforced", enforced)
		})
	}
}

func TestAMaximumThatEqualsTheFloorWaitsForTheSensor(t *testing.T) {
	s := newScript(t, 3, ample)
	s.enforce(floorOf("n1", 2000))
	s.wait(5 * time.Second)
	obey := s.disobey(s.node(1))
	revision := s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Max: 2000})
	enforced := func() bool { return s.log.state.Enforced(revision) }
	if s.await(10*time.Second, enforced) {
		t.Fatalf("it is called enforced, and n1 draws %v", s.node(1).draw())
	}
	obey()
	if s.wait(forgivingLimit); enforced() {
		t.Fatal("it is called enforced over a quarantine")
	}
	s.save(state.Request{Kind: state.ClearDevices, Nodes: "n1"}) // the maximum leaves no setting to test it with
	s.until("it is enforced", enforced)
}

// While it ignores its floor, n1 draws a little more than that, as if its sensor read high.
func TestADisobedientDeviceTeachesNothingOfItsSensor(t *testing.T) {
	for _, demand := range []power.Watts{lowest + 6, lowest + 10, lowest + 14} {
		t.Run(demand.String(), func(t *testing.T) {
			s := newScriptOn(t, datasheet.Device{Timing: datasheet.Ideal.Timing, Sensor: datasheet.Sensor{Bias: 0.01}}, 3, 4000)
			s.wait(5 * time.Second)
			n := s.node(1)
			obey := s.disobey(n)
			s.until("it is on record", s.log.state.AnyOverdrawn)
			s.wait(time.Second)
			s.setDemand(n, demand)
			s.wait(3 * time.Second)
			obey()
			s.wait(4 * time.Second)
			s.setDemand(n, highest)
			s.settle()
		})
	}
}

// n1 has its highest setting for longer than it takes to name a device, and is then cut for a node that has come to want more.
func TestRoomIsMadeForADeviceThatIsFoundOutLate(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, 3*(highest-lowest)+200)
	s.setDemand(s.node(4), lowest)
	s.wait(20 * time.Second)
	s.disobey(s.node(1))
	s.demandRoomForDisobedient(s.roomLimit() + time.Second)
	s.setDemand(s.node(4), highest)
	s.demandRoomForDisobedient(15 * time.Second)
	if s.verdict(); !s.log.state.AnyOverdrawn() {
		t.Error("it is not on record")
	}
}

// Its lease runs out, and only its reports can show that the device has not fallen to its floor.
func TestADeviceThatGetsNoGrantsIsFoundOutByItsReports(t *testing.T) {
	s := newScript(t, 3, ample)
	s.wait(5 * time.Second)
	obey := s.disobey(s.node(1))
	s.lose(s.between(processesOf(s.managers), []*process{s.node(1).self()}, true))
	if s.wait(lease.NodeTerm + namingLimit); !s.log.state.AnyOverdrawn() {
		t.Fatal("it is not on record")
	}
	obey()
	if s.wait(forgivingLimit); s.log.state.AnyOverdrawn() {
		t.Error("it is still on record")
	}
}

// The cut may settle at any moment between two of the sensor's readings.
func TestASlowSensorNamesADeviceWithinTwoSecondsOfItsSettling(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			s := newHiddenScript(t)
			s.wait(phase)
			n := s.node(1)
			s.save(capOf(3600))
			s.until("n1 is cut", func() bool { return n.setting.At(n.now()) < highest })
			if !s.await(n.sheet.Settle+namingLimit, func() bool { return s.log.state.Node("n1").Overdraw != 0 }) {
				t.Error("n1 is not on record")
			}
		})
	}
}
