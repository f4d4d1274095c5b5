package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// poorest is the slowest device, with the worst sensor, that a data sheet may describe.
var poorest = datasheet.Device{
	Timing: datasheet.Timing{Write: 500 * time.Millisecond, Settle: 2 * time.Second, Sample: time.Second, Window: time.Second},
	Sensor: datasheet.Sensor{Error: 0.05, Bias: 0.05},
}

// disobey holds a node's device at its highest setting until the script ends its faults.
func (s *script) disobey(n *node) {
	s.suspects[n.name] = true
	n.holdAt(n.sheet.Max)
	s.lasting(forGood, func() { n.holdAt(0) })
}

// watch lets time pass in which the true draw must fit every limit.
func (s *script) watch(d time.Duration) {
	s.t.Helper()
	if s.await(d, func() bool { return s.drawsOver() != nil }) {
		s.t.Fatalf("the draw passes %s: %s", s.drawsOver(), s.potentials())
	}
	s.verdict()
}

func TestTheOthersMakeRoomForADeviceThatIgnoresItsGrants(t *testing.T) {
	for name, device := range map[string]datasheet.Device{"ideal": datasheet.Ideal, "poorest": poorest} {
		t.Run(name, func(t *testing.T) {
			s := newScriptOn(t, device, 3, 4000)
			s.enforce(rack("n[1-2]", 2, 2100))
			s.disobey(s.node(1))
			s.wait(loweringLimit + s.delays())
			s.watch(2 * probation)
			// Of the headroom, n1 takes 1900 W. That leaves 200 W in the rack, and 1900 W outside it.
			if inside, outside := s.node(2).limit()-lowest, s.node(3).limit()+s.node(4).limit()-2*lowest; inside < 150 || outside < 1800 {
				t.Errorf("the others have only %d W in the rack and %d W outside it", inside, outside)
			}
			s.heal()
			s.watchProbation([]*node{s.node(1)})
			s.settle()
		})
	}
}

func TestAnOverdrawOutlastsATakeoverAnElectionAMoveAndItsAgent(t *testing.T) {
	s := newScript(t, 3, 4000)
	held := s.node(1)
	s.disobey(held)
	s.wait(time.Second)
	for _, strike := range []func(){
		func() { s.takeDown(s.managerFor(held), time.Second) },
		func() { s.takeDown(s.leader().self(), time.Second) },
		func() { s.ask(moveOf("n1", "e002")) },
		func() { s.takeDown(held.self(), probation) },
	} {
		strike()
		s.watch(probation + 2*time.Second)
	}
	s.heal()
	s.restart(held.self())
	s.watchProbation([]*node{held})
	s.settle()
}

// The node peaks for a tenth of each second, which its reports and the leader's readings may always miss.
func TestADeviceThatIsHighOnlyForMomentsStaysCounted(t *testing.T) {
	s := newScript(t, 3, 4000)
	const peak = 100 * time.Millisecond
	s.node(1).device.SetDemand(s.now, model.Demand(func(at clock.Time) (power.Watts, clock.Time) {
		into := at.Sub(0) % time.Second
		if into < peak {
			return highest, at.Add(peak - into)
		}
		return lowest, at.Add(time.Second - into)
	}))
	s.disobey(s.node(1))
	reconnect := s.isolate(s.node(1).self())
	s.wait(loweringLimit)
	s.wait(time.Second/2 - s.now.Sub(0)%time.Second + time.Second)
	reconnect()
	s.wait(2 * time.Second)
	s.watch(2 * probation)
}

func TestNoFloorRisesWhileAnOverdrawTakesItsRoom(t *testing.T) {
	s := newScript(t, 3, 2000)
	s.disobey(s.node(1))
	s.wait(time.Second)
	raise := s.save(floorOf("n3", lowest+500))
	if s.watch(loweringLimit); s.log.state.Enforced(raise) {
		t.Error("a floor has risen by 500 W, with room for 100 W")
	}
	s.finish()
}

func TestThePoorestSensorIsNeverTakenForAnOverdraw(t *testing.T) {
	s := newScriptOn(t, poorest, 3, 4000)
	for range 100 {
		s.drawDemands()
		s.ask(capOf(s.watts(0, ample)))
		s.wait(s.span(0, 5*time.Second)) // the checker fails a run that blames a sound device
	}
	if s.settle(); s.log.state.AnyOverdrawn() {
		t.Error("a node is overdrawn")
	}
}

// Nothing shows that the devices are held until they are cut, since they draw no more than they are granted.
func TestALoweringThatNeverHeldIsNeverCalledEnforced(t *testing.T) {
	lowerings := map[string]func(*script, power.Watts) state.Request{
		"cap":     func(_ *script, headroom power.Watts) state.Request { return capOf(headroom) },
		"circuit": (*script).rackLimit,
		"limit": func(_ *script, headroom power.Watts) state.Request {
			return state.Request{Kind: state.AddLimit, Name: "storm", Watts: 4*lowest + headroom, Times: &state.Times{}}
		},
	}
	for name, lowering := range lowerings {
		for kind, device := range map[string]datasheet.Device{"ideal": datasheet.Ideal, "poorest": poorest} {
			for _, takeover := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", kind, "/", takeover), func(t *testing.T) {
					s := newScriptOn(t, device, 3, ample)
					s.enforce(rack("n[1-4]", 4, ample))
					s.until("n1 has its highest setting", func() bool { return s.node(1).limit() == highest })
					s.disobey(s.node(1))
					revision := s.save(lowering(s, 1000))
					if takeover {
						s.lose(traffic(s.managerFor(s.node(1)), nil, wire.KindReadings))
						s.until("the ledger fits", s.log.state.Sensing)
						s.takeDown(s.managerFor(s.node(1)), forGood)
					}
					if s.await(2*probation, func() bool { return s.log.state.Enforced(revision) }) {
						t.Fatalf("it is called enforced with n1 at %d W", s.node(1).draw())
					}
					undo := lowering(s, ample)
					if undo.Kind == state.AddLimit {
						undo = state.Request{Kind: state.RemoveLimit, Name: undo.Name}
					}
					if undone := s.save(undo); s.log.state.Outcome(revision).ReplacedBy != undone {
						t.Errorf("its outcome is %+v", s.log.state.Outcome(revision))
					}
				})
			}
		}
	}
}

// The node's acknowledgement arrives, and its next report, which tells of the first high reading, does not.
func TestALostReportOfAHighReadingIsNotTakenForConsent(t *testing.T) {
	for name, device := range map[string]datasheet.Device{"ideal": datasheet.Ideal, "poorest": poorest} {
		t.Run(name, func(t *testing.T) {
			s := newScriptOn(t, device, 3, ample)
			s.until("n1 has its highest setting", func() bool { return s.node(1).limit() == highest })
			s.disobey(s.node(1))
			lost := clock.Never
			s.lose(func(_, _ *process, m wire.Message) bool {
				r, ok := m.(*wire.Report)
				if ok && r.Overdrawn {
					lost = min(lost, s.now)
				}
				return ok && r.Overdrawn && s.now.Sub(lost) < 200*time.Millisecond
			})
			revision := s.save(capOf(1000))
			if s.await(probation, func() bool { return s.log.state.Enforced(revision) }) {
				t.Fatalf("it is called enforced with n1 at %d W", s.node(1).draw())
			}
		})
	}
}

// The lowerings come at each phase of the managers' renewals.
func TestTheWaitForSoundSensorsTakesLittleMoreThanASample(t *testing.T) {
	s := newScript(t, 3, ample)
	for i := range power.Watts(10) {
		s.wait(time.Second + 10*time.Millisecond)
		revision := s.save(capOf(5000 - 400*i))
		s.until("the ledger fits", s.log.state.Sensing)
		began := s.now
		s.until("it is enforced", func() bool { return s.log.state.Enforced(revision) })
		if took := s.now.Sub(began); took > datasheet.Ideal.Sample+30*time.Millisecond {
			t.Errorf("the wait took %v", took)
		}
	}
}
