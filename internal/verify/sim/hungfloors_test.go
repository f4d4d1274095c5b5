package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestSwitchingAHungNodeOnReservesOnlyAFloorAboveItsSetting(t *testing.T) {
	for floor, want := range map[power.Watts]power.Watts{lowest + 900: lowest, lowest + 1200: lowest + 1200} {
		t.Run(floor.String(), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
			reconnect := s.isolate(s.node(1).self())
			s.wait(longWait)
			raise := s.save(floorOf("n1", floor))
			s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n[1-4]"})
			if got := s.log.state.Node("n1").Reserved; got != want {
				t.Errorf("%v is reserved beside its lease: %s", got, s.potentials())
			}
			reconnect()
			s.untilEnforced(raise)
			s.finish()
		})
	}
}

func TestARaiseThatIsPutOffLaterDoesNotHoldUpSwitchingOn(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	s.isolate(s.node(1).self())
	s.wait(longWait)
	s.lasting(time.Second, s.lose(traffic(nil, s.node(3).self(), wire.KindGrant))) // so the first raise waits for room
	s.save(floorOf("n2", lowest+900))
	on := s.save(state.Request{Kind: state.NodesOn, Nodes: "n[1-2]"})
	if s.save(floorOf("n1", lowest+1200)); s.log.state.Enforced(on) {
		t.Fatal("the second raise came too late to show anything")
	}
	s.untilEnforced(on)
}

func TestRoomIsKeptOnceForAHungNodesFloorAboveItsSetting(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	s.wait(longWait)
	raise := s.save(floorOf("n1", lowest+1900))
	s.wait(longWait)
	s.demandNear("a neighbour's setting", s.node(3).limit(), lowest+700)
	reconnect()
	s.untilEnforced(raise)
	s.finish()
}

// The node answers and is moved before the roots have seen a reading that says so.
func TestANodeThatIsReleasedIsNoLongerHung(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	reconnect := s.isolate(s.node(1).self())
	s.until("it is on record as hung", func() bool { return s.log.state.Node("n1").Hung })
	s.lose(traffic(nil, nil, wire.KindReadings))
	reconnect()
	s.enforce(moveOf("n1", "e002"))
	if s.log.state.Node("n1").Hung {
		t.Error("its new enclave is taken to keep its watts")
	}
}
