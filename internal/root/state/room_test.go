package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// The rack of these tests has floors of 2,000 W, and a load of up to 300 W.

func TestACircuitGainsNoNodesThatOneFeedOrALaterLimitHasNoRoomFor(t *testing.T) {
	a, _ := newWired(t)
	a.ask(tableAt(0, 0, rackLine), "")
	a.wantRefusal(importOf("rack n[115-138] 3000"), UnderFloors, "either of its feeds")
	later := limitFor("cdu", 2400, 1000, 2000)
	later.Circuit = "rack"
	a.ask(later, "")
	a.wantRefusal(importOf("rack n[117-138] 3000"), UnderFloors, "limit cdu")
	a.ask(importOf("rack n[118-138] 3000"), "")
}

func TestALaterLimitOnACircuitWaitsIfItsLoadAndItsHoldsCanBreakIt(t *testing.T) {
	for watts, want := range map[power.Watts]Outcome{2499: underWay, 2500: enforced} {
		a, rack := newWired(t)
		a.hear(machine("n119", 7, 1, 100))
		a.ask(Request{Kind: SetHardware, Nodes: "n119", Hold: datasheet.KeepSetting.Spec()}, "")
		a.confirm("n119")
		a.lease(rack, 200, 200)
		a.ask(tableAt(0, 0, rackLine), "")
		later := limitFor("cdu", watts, 1000, 2000)
		later.Circuit = "rack"
		a.wantOutcome(a.ask(later, ""), want)
	}
}

func TestNoMachineGoesUncappedIntoTheRoomOfACircuitsLoad(t *testing.T) {
	for watts, want := range map[power.Watts]bool{2499: false, 2500: true} {
		a, rack := newWired(t)
		a.lease(rack, 0, 0)
		a.lease(a.Circuit("row"), 0, 0)
		a.hear(machine("n119", 7, 1, 100))
		a.tell(Update{Overdraws: []Overdraw{{Node: "n119", Draw: 300}}})
		a.ask(tableAt(0, 0, rackLine), "")
		later := limitFor("cdu", watts, 1000, 2000)
		later.Circuit = "rack"
		if a.ask(later, ""); a.hasRoomForOverdraws(rack) != want {
			t.Errorf("under %v it has room: %v", watts, !want)
		}
	}
}

func TestALeavingNeedsRoomForTheFallbacks(t *testing.T) {
	for more, want := range map[power.Watts]Code{0: "", 1: UnderFloors} {
		l := newMember(t)
		terms := LoadTerms{TTL: new(int64(600)), Fallback: new(l.Spare() + more)}
		l.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 1, Terms: terms, Now: someTime}, "")
		l.ask(Request{Kind: LeaveSite}, want)
	}
}

func TestAnAcceptedLossNamesNoCapWithoutRoomForAReadersFallback(t *testing.T) {
	for less, named := range map[power.Watts]bool{0: true, 1: false} {
		a := newAsked(t)
		load := sentAt(0, 0, termsOf(30, 200))
		load.Meter.ByReader = true
		a.ask(load, "")
		a.Apply(a.Revision+1, Command{Genesis: &Genesis{Epoch: 2, Recover: true, Cap: a.Floors() + 200*power.Kilowatt - less}})
		if a.CapUnnamed() == named {
			t.Errorf("with %v too little, the cap is %v", less, a.Cap)
		}
	}
}

func TestNoFloorTakesWhatALaterLimitNeedsForNodesThatMayNotFollowIt(t *testing.T) {
	for name, crowd := range map[string]func() asked{
		"a hold": func() asked { return withKeptWatts(t) },
		"an overdraw": func() asked {
			a := newAsked(t)
			a.hear(machine("n001", 7, 1, 100))
			a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}})
			return a
		},
	} {
		t.Run(name, func(*testing.T) {
			a := crowd()
			a.ask(limitFor("dr", a.LowestCap()+250, 1000, 2000), "")
			a.wantRefusal(Request{Kind: SetFloor, Nodes: "n002", Watts: 151}, UnderFloors, "limit dr")
			a.wantRefusal(Request{Kind: AddNodes, Nodes: "m1"}, UnderFloors, "limit dr")
			a.ask(Request{Kind: SetFloor, Nodes: "n002", Watts: 150}, "")
			a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 120}, "") // which counts at its highest setting anyway
		})
	}
}

func TestALaterLimitCountsTheHoldOfANodeThatIsOff(t *testing.T) {
	a := withKeptWatts(t)
	a.switchOff("n001")
	a.wantOutcome(a.ask(limitFor("dr", a.LowestCap()+299, 1000, 2000), ""), underWay)
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
}

func TestARaiseWaitsForAsLongAsItWouldPassALaterLimit(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100), machine("n002", 2, 2, 100))
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 200}, "")
	a.confirm("n001")
	a.ask(limitFor("dr", a.LowestCap(), 1000, 2000), "")
	a.ask(Request{Kind: SetFloor, Nodes: "n[001-002]", Watts: 150}, "")
	a.remove("n001")
	a.wantReserved("n002", 100)
	a.ask(Request{Kind: RemoveLimit, Name: "dr", Now: secondsIn(1)}, "")
	a.wantReserved("n002", 150)
}
