package sim

import (
	"cmp"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The roots set a caught device's range aside while it is overdrawn, and its manager reserves that range afterwards.
// Each way, the enclave gets a new roster and a new offer, and either may come late.
func TestNoNodeGetsAQuarantinesReserveWhileThatChangesHands(t *testing.T) {
	const room = 3000
	for _, device := range []string{"bmc", "ideal", "inband", "redfish"} {
		for _, limit := range []string{"cap", "circuit"} {
			t.Run(device+"/"+limit, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, ample)
				s.holding = !sheet.HasTimer()
				if limit == "cap" {
					s.enforce(state.Request{Kind: state.SetCap, Watts: 4*lowest + room})
				} else {
					s.enforce(rack("n[1-4]", 4, room))
				}
				stuck := s.node(1)
				s.disobey(stuck)
				s.wait(15 * time.Second)
				watch := func(when string, d time.Duration, done func() bool) {
					s.await(d, func() bool {
						if highest+s.node(2).limit()+s.node(3).limit()+s.node(4).limit() > 4*lowest+room {
							t.Fatalf("%s: %s", when, s.potentials())
						}
						return done()
					})
				}
				never := func() bool { return false }
				for _, late := range []wire.Kind{wire.KindRoster, wire.KindOffer} {
					for _, overdraws := range []bool{false, true} {
						if s.setDemand(stuck, lowest); overdraws {
							s.setDemand(stuck, highest)
						}
						changed := func() bool { return (s.log.state.Node("n1").Overdraw != 0) == overdraws }
						lift := s.lose(func(from, to *process, m wire.Message) bool { return traffic(nil, nil, late)(from, to, m) && changed() })
						watch("before the change", 2*time.Minute, changed)
						if !changed() {
							t.Fatal("the reserve never changed hands")
						}
						watch("while a message is late", 60*time.Millisecond, never)
						lift()
						watch("after the change", 5*time.Second, never)
					}
				}
			})
		}
	}
}

// The nodes that pay for a raise take seconds to obey, and the idle reserve must not stand in for their watts meanwhile.
func TestNoRaiseBorrowsAQuarantinesReserve(t *testing.T) {
	const room = 4000
	for _, device := range []string{"bmc", "inband", "redfish"} {
		for place, urgent := range map[string]string{"beside it": "n2", "in another enclave": "n3"} {
			t.Run(device+"/"+place, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, room)
				s.holding = !sheet.HasTimer()
				s.disobey(s.node(1))
				s.wait(15 * time.Second)
				s.setDemand(s.node(1), lowest)
				s.await(2*time.Minute, func() bool { return s.log.state.Node("n1").Overdraw == 0 })
				s.wait(10 * time.Second)
				s.save(state.Request{Kind: state.StartJob, Name: "urgent", Nodes: urgent, Priority: power.High})
				s.watchUntil(s.seconds()+6, func() {
					if highest+s.node(2).bound()+s.node(3).bound()+s.node(4).bound() > 4*lowest+room {
						t.Fatal(s.potentials())
					}
				})
			})
		}
	}
}

// newReserveScript has n1 stuck and idle, and all others busy, under a cap or a circuit that leaves that much above the floors.
func newReserveScript(t *testing.T, device string, limit state.Request) *script {
	t.Helper()
	sheet, _ := datasheet.Named(device)
	s := newScriptOn(t, sheet, 3, ample)
	s.holding = !sheet.HasTimer()
	s.enforce(limit)
	s.disobey(s.node(1))
	s.wait(15 * time.Second)
	s.setDemand(s.node(1), lowest)
	s.wait(30 * time.Second)
	return s
}

func TestAQuarantinesReserveFollowsItsNode(t *testing.T) {
	const room = 4000
	changes := map[string][]state.Request{
		"a move":    {moveOf("n1", "e002"), moveOf("n1", "e001")},
		"a split":   {moveOf("n1", "e003"), moveOf("n1", "e001")},
		"a removal": {{Kind: state.RemoveNodes, Nodes: "n1"}, {Kind: state.AddNodes, Nodes: "n1", To: "e002"}},
	}
	for _, device := range []string{"bmc", "inband", "redfish"} {
		for under, limit := range map[string]state.Request{"cap": capOf(room), "circuit": rack("n[1-4]", 4, room)} {
			for name, requests := range changes {
				t.Run(device+"/"+under+"/"+name, func(t *testing.T) {
					s := newReserveScript(t, device, limit)
					watch := func(seconds float64) {
						s.watchUntil(s.seconds()+seconds, func() {
							if highest+s.node(2).bound()+s.node(3).bound()+s.node(4).bound() > 4*lowest+room {
								t.Fatal(s.potentials())
							}
						})
					}
					for _, late := range []wire.Kind{wire.KindRoster, wire.KindOffer} {
						for _, r := range requests {
							where := func() string { return cmp.Or(s.log.state.Node("n1"), &state.Node{}).Enclave }
							before := where()
							lift := s.lose(func(from, to *process, m wire.Message) bool {
								return traffic(nil, nil, late)(from, to, m) && where() != before
							})
							s.ask(r)
							watch(2)
							lift()
							if s.holding { // a slow device first settles at its floor
								watch(20)
							}
							if watch(6); where() == before {
								t.Fatalf("n1 is still in %q", before)
							}
						}
					}
				})
			}
		}
	}
}

func TestAQuarantinesReserveIsNotCountedInAnotherEnclavesLease(t *testing.T) {
	s := newReserveScript(t, "inband", capOf(4000))
	s.holding = true
	s.enforce(state.Request{Kind: state.SetHardware, Nodes: "n[3-4]", Hold: datasheet.KeepSetting.Spec()})
	for _, m := range s.managers {
		s.lasting(forGood, m.self().down())
	}
	s.wait(10 * time.Second)
	kept := s.log.state.Held()
	revision := s.save(capOf(kept + 1000))
	if s.wait(10 * time.Second); kept < 1000 || s.log.state.Enforced(revision) {
		t.Errorf("the cap is enforced with no room for the reserve beside the %v that others keep: %s", kept, s.potentials())
	}
}

func TestALoweringTakesNothingFromAReserve(t *testing.T) {
	s := newReserveScript(t, "inband", capOf(5000))
	s.ask(capOf(2500))
	s.until("the cap is saved", func() bool { return s.log.state.Cap == 4*lowest+2500 })
	if own := s.log.state.Enclave("e001"); own.Offer < highest-lowest || own.Offer+s.log.state.Enclave("e002").Offer > 2500 {
		t.Errorf("the entry that saves it leaves the enclave of the stuck device %v", own.Offer)
	}
}

// A second device is caught beside the first. The step that tests it must wait until the others have made room.
func TestANewQuarantinesTestBorrowsNoOtherReserve(t *testing.T) {
	s := newReserveScript(t, "bmc", capOf(5000))
	second := s.node(2)
	s.setDemand(second, lowest)
	s.wait(20 * time.Second)
	s.disobey(second)
	s.setDemand(second, highest)
	s.wait(10 * time.Second) // in which checkReserves watches the first one's
	s.setDemand(second, lowest)
	if s.wait(time.Minute); !second.agent.OnTrial() || second.limit() <= lowest {
		t.Errorf("the second device is not being tested: %s", s.potentials())
	}
}

func TestAReserveIsOfferedToAManagerThatHasYetToHearOfIt(t *testing.T) {
	sheet, _ := datasheet.Named("inband")
	s := newScriptOn(t, sheet, 3, 3000)
	s.disobey(s.node(1))
	s.wait(15 * time.Second)
	s.setDemand(s.node(1), lowest)
	passed := func() bool { return s.log.state.Node("n1").Overdraw == 0 }
	s.lose(func(from, to *process, m wire.Message) bool {
		return traffic(nil, nil, wire.KindRoster)(from, to, m) && passed()
	})
	s.until("its probation is over", passed)
	s.wait(time.Second)
	if e := s.log.state.Enclave(s.log.state.Node("n1").Enclave); e.Offer < highest-lowest {
		t.Errorf("its enclave is offered %v: %s", e.Offer, s.potentials())
	}
}
