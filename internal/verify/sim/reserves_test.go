package sim

import (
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
	for _, device := range []string{"bmc", "ideal", "inband"} {
		for _, limit := range []string{"cap", "circuit"} {
			t.Run(device+"/"+limit, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, ample)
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
	for _, device := range []string{"bmc", "inband"} {
		for place, urgent := range map[string]string{"beside it": "n2", "in another enclave": "n3"} {
			t.Run(device+"/"+place, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, room)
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
