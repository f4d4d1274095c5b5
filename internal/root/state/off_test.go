package state

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMachineThatWasSaidToBeOffIsNoTwinOfTheNext(t *testing.T) {
	for _, heardSince := range []bool{false, true} {
		a := newAsked(t)
		a.hear(machine("n001", 1, 1, 100))
		a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
		a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
		if heardSince {
			a.hear(machine("n001", 1, 1, 100))
		}
		a = a.restored()
		a.release("n001")
		a.wantFloors(0)
		a.hear(machine("n001", 2, 2, 100))
		if twin := len(a.Strays()) > 0; twin != heardSince {
			t.Errorf("the first machine was heard since: %v; strays: %+v", heardSince, a.Strays())
		}
	}
}

func TestANodeThatIsRefittedNeedsNoRoomForItsOldDevicesFloor(t *testing.T) {
	a := newAsked(t)
	wide := machine("n002", 2, 2, 100)
	wide.Hardware.Min = 10
	a.hear(machine("n001", 1, 1, 100), wide)
	a.switchOff("n001", "n002")
	a = a.restored()
	a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Min: 20, Max: 90}, "")
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 99}, "")
	a.ask(Request{Kind: NodesOn, Nodes: "n002"}, UnderFloors) // the device that it had takes that range too
	if message := a.History[len(a.History)-1].Result.Refusal.Message; !strings.Contains(message, "n002 count at the floors that their devices may have kept") {
		t.Errorf("the refusal is %q", message)
	}
	a.wantOutcome(a.ask(Request{Kind: NodesOn, Nodes: "n001"}, ""), enforced)
}

// No device answers before it is powered, so a request that was saved would wait for good, and hold up all later ones.
func TestInARecoveryNodesMustFitAtTheFloorsThatTheyMayHaveKept(t *testing.T) {
	a := newAsked(t)
	a = a.recovered(a.Floors() + 300)
	a.switchOff("n001", "n002")
	a.ask(Request{Kind: NodesOn, Nodes: "n[001-002]"}, UnderFloors)
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	a.ask(Request{Kind: NodesOn, Nodes: "n002"}, UnderFloors)
}

func TestNodesThatAreOffCountTowardsTheirEnclaveAndFollowIt(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n001")
	a.ask(Request{Kind: MoveNodes, Nodes: "n[002-065]", To: "e002"}, "")
	a.ask(Request{Kind: MoveNodes, Nodes: "n066", To: "e002"}, EnclaveSize)
	a.ask(Request{Kind: MergeEnclaves, Names: []string{"e001"}, To: "e004"}, "")
	a = a.restored()
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	if home := a.Node("n001").Enclave; home != "e004" {
		t.Errorf("n001 is in %s", home)
	}
}

func TestRemovingNodesThatAreOffLeavesNoTinyEnclave(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n[001-063]"}, "")
	a.switchOff("n064", "n065")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n[064-065]"}, EnclaveSize)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n064"}, "")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n[065-128]"}, "")
}

func TestANodeWhoseNeighboursWereRemovedFoundsNoEnclave(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n001")
	a.ask(Request{Kind: RemoveNodes, Nodes: "n[002-129]"}, "")
	for i := 2; i <= 129; i++ {
		a.release(fmt.Sprintf("n%03d", i))
	}
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	if home := a.Node("n001").Enclave; home != "e002" {
		t.Errorf("n001 is in %s", home)
	}
}

func TestARequestToSwitchOffSparesNodesThatWereSwitchedOnSinceItBegan(t *testing.T) {
	const hour = 3_600_000
	a := newAsked(t)
	a.switchOff("n002")
	a.ask(Request{Kind: NodesOn, Nodes: "n003", At: hour - 1}, "")
	a.ask(Request{Kind: NodesOn, Nodes: "n[001-002]", At: hour + 5000}, "") // n001 is on already
	a.ask(Request{Kind: AddNodes, Nodes: "x1", At: hour + 6000}, "")
	a.ask(Request{Kind: NodesOn, Nodes: "n004", At: 2 * hour}, "") // the clocks are then set back
	a = a.restored()
	a.ask(Request{Kind: NodesOff, Nodes: "n[001-005],x1", At: hour + 9000, Waited: 9000}, Conflict)
	if named := a.History[len(a.History)-1].Result.Refusal.SwitchedOn; named != "n[001-002],x1" {
		t.Errorf("the refusal names %q", named)
	}
	a.ask(Request{Kind: NodesOff, Nodes: "n[003-005]", At: hour + 9100, Waited: 9100}, "")
	a.ask(Request{Kind: NodesOff, Nodes: "n001", At: hour + 4999}, Conflict) // it arrived first, and was queued for longer
	a.ask(Request{Kind: NodesOff, Nodes: "n[001-002],x1", At: hour + 9200}, "")
}
