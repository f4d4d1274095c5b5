package state

import (
	"testing"

	"wattlease/internal/base/power"
)

func TestANewNodeJoinsNoEnclaveThatIsEnding(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: EndEnclave, Name: "e002"}, "")
	a.ask(Request{Kind: AddNodes, Nodes: "n513"}, "")
	if to := a.Node("n513").Target; to == "e002" {
		t.Errorf("it joins %s", to)
	}
}

func TestARaiseMayUseTheFloorsThatTheSameRequestLowers(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100), machine("n002", 2, 2, 100))
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 300}, "")
	a.confirm("n001")
	a.ask(Request{Kind: SetCap, Watts: a.Floors()}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "n[001-002]", Watts: 201}, UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n[001-002]", Watts: 200}, "")
	a.wantReserved("n002", 100)
	a.confirm("n001")
	a.wantReserved("n002", 200)
}

func TestHeldWattsLeaveLessForMinimums(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 300}, "")
	a.ask(Request{Kind: StartJob, Name: "j", Nodes: "n001", Ranges: map[string]power.JobRange{"j": {Min: 300}}}, "")
	if short := a.UnfitBeside([]*Node{a.Node("n002")}, 200, 0); a.UnfitMinimums() != nil || short == nil || short.Room != 100 {
		t.Errorf("got %+v", short)
	}
}
