package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestFloorsThatWaitToBeLevelledRefuseNoCapThatFitsThem(t *testing.T) {
	s := newScript(t, 3, 1700)
	s.enforce(state.Request{Kind: state.SetFloor, Nodes: "n[1-2]", Watts: lowest + 800})
	reconnect := []func(){s.isolate(s.node(1).self()), s.isolate(s.node(2).self())}
	s.wait(longWait)
	levelling := s.save(state.Request{Kind: state.SetFloor, Nodes: "n[1-4]", Watts: lowest + 400})
	for _, headroom := range []power.Watts{2000, 1600} {
		s.enforce(capOf(headroom))
	}
	if tooLow := capOf(1599); s.log.state.Check(&tooLow) == nil {
		t.Error("a cap under the floors is taken")
	}
	for _, lift := range reconnect {
		lift()
	}
	s.untilEnforced(levelling)
	s.finish()
}

func TestAHigherFloorOfAHungNodeCostsOthersNothingUntilItAnswers(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	s.wait(longWait)
	raise := s.save(state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: lowest + 900})
	s.wait(longWait)
	s.demandNear("a neighbour's setting", s.node(3).limit(), lowest+1000)
	if tooLow := capOf(899); s.log.state.Check(&tooLow) == nil {
		t.Error("a cap under the new floors is taken")
	}
	reconnect()
	s.untilEnforced(raise)
	s.finish()
}

func TestSwitchingAHungNodeOnReservesItsRaisedFloor(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	s.wait(longWait)
	raise := s.save(floorOf("n1", lowest+900))
	s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n1"})
	reconnect()
	s.untilEnforced(raise)
	s.finish()
}

func TestLevelledFloorsWaitIfALaterLimitHasNoRoomForOldAndNew(t *testing.T) {
	for _, circuit := range []string{"", "row"} {
		t.Run(circuit, func(t *testing.T) {
			s := newScript(t, 3, 6000)
			s.enforce(state.Request{Kind: state.AddCircuit, Name: "row", Nodes: "n[1-4]", Watts: allFloors + 6000})
			s.enforce(floorOf("n[1-2]", lowest+800))
			later := limitOf("dr", 1700, 40, 100)
			later.Circuit = circuit
			s.save(later)
			s.isolate(s.node(1).self())
			s.isolate(s.node(2).self())
			s.save(floorOf("n[1-4]", lowest+400))
			s.save(state.Request{Kind: state.SetLoad, Name: "cooling", Watts: 200, Terms: state.LoadTerms{TTL: new(int64(60)), Fallback: new(power.Watts(200))}})
			s.wait(time.Second)
			s.save(state.Request{Kind: state.RemoveLoad, Name: "cooling"})
			if s.watchUntil(45, func() {}); s.above() > 1700 {
				t.Errorf("the settings pass the limit by %v", s.above()-1700)
			}
		})
	}
}

func withLevellingHall(t *testing.T) *siteScript {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(floorOf("n[1-2]", lowest+400))
	s.wait(3 * time.Second)
	for _, n := range s.east.world.nodes[:2] {
		s.isolate(n.self())
	}
	s.wait(longWait)
	s.east.ask(floorOf("n[1-4]", lowest+200))
	s.wait(3 * time.Second)
	return s
}

func TestAHallThatLevelsItsFloorsTellsOfAWholeOverdraw(t *testing.T) {
	s := withLevellingHall(t)
	s.east.disobey(s.east.world.nodes[2])
	s.save(state.Request{Kind: state.SetCap, Watts: 2*hallBase + 2000})
	s.wait(longWait)
	if got, most := s.east.log.state.Terms().Floors, hallBase+highest-lowest; got < most {
		t.Errorf("it tells of %v, and can draw %v", got, most)
	}
}

func TestASiteCountsNoMoreThanTheBaseOfAHallThatLevelsItsFloors(t *testing.T) {
	s := withLevellingHall(t)
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2 * hallBase})
	s.east.ask(state.Request{Kind: state.LeaveSite})
	if s.wait(longWait); !s.east.log.state.Bound() || s.east.log.state.Tie.Leaving {
		t.Errorf("it leaves with a cap of %v", s.east.log.state.Cap)
	}
}

func TestRoomIsMadeForAnOverdrawWhoseRaisedFloorWaits(t *testing.T) {
	s := newScript(t, 3, 4400)
	s.enforce(floorOf("n[1-2]", lowest+1200))
	s.isolate(s.node(1).self())
	s.isolate(s.node(2).self())
	s.wait(longWait)
	s.save(floorOf("n[1-4]", lowest+1100))
	s.wait(time.Second)
	s.disobey(s.node(3))
	s.startJob("n4", power.High)
	if s.wait(longWait); s.node(4).limit() > lowest+100 {
		t.Errorf("the last node has %v", s.node(4).limit())
	}
}
