package state

import "testing"

func withQuarantine(t *testing.T) asked {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.tell(Update{Trials: []Trial{{Node: "n001", On: true}}})
	return a
}

func TestALaterLimitWithNoRoomForAQuarantineWaitsUntilThatEnds(t *testing.T) {
	a := withQuarantine(t)
	a.wantOutcome(a.ask(limitFor("loose", a.LowestCap()+200, 100, 200), ""), enforced)
	tight := a.ask(limitFor("tight", a.LowestCap()+199, 100, 200), "")
	for _, second := range []int64{50, 150} {
		a.tell(Update{Now: secondsIn(second)})
		a.wantOutcome(tight, underWay)
	}
	a.tell(Update{Trials: []Trial{{Node: "n001"}}})
	a.wantOutcome(tight, enforced)
}

func TestACapMustFitRaisesThatWaitOnlyForANamedLimit(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}})
	floors := a.LowestCap()
	a.ask(limitFor("dr", floors+50, 0, 200), "")
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 150}, "")
	a.hear(machine("n002", 8, 2, 150)) // found with 50 W too many, which it keeps for as long as it is silent
	a.ask(Request{Kind: SetCap, Watts: floors + 99}, UnderFloors)
	a.ask(Request{Kind: SetCap, Watts: floors + 100}, "")
}

func TestANewIDEndsAQuarantineUnlessAnAgentMadeOneUp(t *testing.T) {
	for _, madeUp := range []string{"neither", "old", "new"} {
		a := newAsked(t)
		before, after := machine("n001", 7, 1, 100), machine("n001", 8, 1, 100)
		before.OwnID, after.OwnID = madeUp == "old", madeUp == "new"
		a.hear(before)
		a.tell(Update{Trials: []Trial{{Node: "n001", On: true}}})
		a.hear(after)
		a.finishHandover(a.Node("n001"))
		if n := a.Node("n001"); n.Hardware.ID != 8 || n.OnTrial != (madeUp != "neither") {
			t.Errorf("made up: %s, and the node is %+v", madeUp, n)
		}
	}
}

func TestARecoveryRepeatsNoClearing(t *testing.T) {
	a := withQuarantine(t)
	if a.ask(Request{Kind: ClearDevices, Nodes: "n001"}, ""); !a.Node("n001").Cleared {
		t.Fatal("the clearing is not on record")
	}
	if err := a.recover(&Genesis{Epoch: 100}, 1); err != nil || a.Node("n001").Cleared {
		t.Errorf("after the recovery: %v, %+v", err, a.Node("n001"))
	}
}
