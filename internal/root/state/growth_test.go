package state

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func TestAStraysReserveIsNoRoomForItsNode(t *testing.T) {
	for _, up := range []Request{{Kind: NodesOn, Nodes: "n001"}, {Kind: AddNodes, Nodes: "new"}} {
		t.Run(string(up.Kind), func(t *testing.T) {
			a := newAsked(t)
			a.switchOff("n001")
			a.ask(Request{Kind: SetCap, Watts: a.Floors() + 99}, "")
			a.hear(machine(up.Nodes, 1, 1, 100))
			a.ask(up, UnderFloors)

			a = newAsked(t)
			a.switchOff("n001")
			a.leaseAll()
			a.hear(machine(up.Nodes, 1, 1, 100))
			revision := a.ask(up, "")
			a.wantOutcome(revision, underWay) // other nodes still have those watts
			a = a.restored()
			a.reclaimAll()
			a.wantOutcome(revision, enforced)
		})
	}
}

func TestANodeThatIsAddedNeedsRoomForTheLowestSettingOfItsStray(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 99}, "")
	a.hear(machine("new", 1, 1, 100))
	a.ask(Request{Kind: AddNodes, Nodes: "new", Min: 50}, UnderFloors)
}

func TestAStraysReserveIsNoRoomInItsCircuit(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n001")
	a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[001-002]", Watts: 150}, "")
	a.hear(machine("n001", 1, 1, 100))
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, UnderFloors)
	a.wantOutcome(a.ask(Request{Kind: NodesOn, Nodes: "n002"}, ""), underWay)
}

func TestAllTheNodesThatAreSwitchedOnMustHaveRoomAtOnce(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n003")
	a.ask(Request{Kind: AddCircuit, Name: "first", Nodes: "n[001-002]", Watts: 200}, "")
	a.ask(Request{Kind: AddCircuit, Name: "second", Nodes: "n[003-004]", Watts: 200}, "")
	on := a.ask(Request{Kind: NodesOn, Nodes: "n[001,003]"}, "")
	a.hear(machine("n002", 1, 1, 150))
	a.lease(a.Circuit("second"), 0, 0)
	a.wantOutcome(on, underWay)
	a.confirm("n002")
	a.wantOutcome(on, enforced)
}

func TestAFoundFloorIsNoRoomForOneThatIsAskedFor(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 50}, "")
	a.hear(machine("n001", 1, 1, 300))
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 151}, UnderFloors)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 151}, UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 150}, "")
}

func TestARecoverysGuessIsNoRoom(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n001", "n002")
	a = a.recovered(a.Floors() + 150)
	for _, recovering := range []bool{true, false} {
		if a.Recovering != recovering {
			t.Fatal("the recovery did not end")
		}
		a.ask(Request{Kind: NodesOn, Nodes: "n[001-002]"}, UnderFloors)
		a.ask(Request{Kind: SetFloor, Nodes: "n003", Watts: 251}, UnderFloors)
		a.hear(machine("n004", 1, 1, 100))
		a.tell(Update{Quiet: a.LastFound})
	}
	a.wantOutcome(a.ask(Request{Kind: NodesOn, Nodes: "n001"}, ""), underWay) // the silent nodes may have its watts
}

func TestFloorsMustFitTheOtherLimitsWhileNoCapIsNamed(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[001-002]", Watts: 300}, "")
	a.ask(Request{Kind: AddLimit, Name: "later", Watts: a.Floors() + 150, Now: someTime, Times: &Times{From: someTime.From + 1000}}, "")
	a = a.recovered(0)
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 201}, UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n003", Watts: 251}, UnderFloors)
	a.ask(Request{Kind: SetFloor, Nodes: "n003", Watts: 250}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "n003", Watts: 100}, "")
}

func TestACapInARecoveryMustFitTheStraysThatAreKnown(t *testing.T) {
	a := newAsked(t)
	floors := a.Floors()
	a.hear(machine("before", 1, 1, 250))
	a = a.recovered(0)
	a.hear(machine("since", 2, 2, 150))
	a = a.restored()
	a.ask(Request{Kind: SetCap, Watts: floors + 399}, UnderFloors)
	a.ask(Request{Kind: SetCap, Watts: floors + 400}, "")
}

func TestARecoveryInPlaceTakesNoCapUnderTheFloors(t *testing.T) {
	a := newAsked(t)
	a.Apply(a.Revision+1, Command{Genesis: &Genesis{Epoch: a.Epoch + 1, Recover: true, Cap: a.Floors() - 1}})
	if !a.Recovering || !a.CapUnnamed() || a.Feed != power.Megawatt {
		t.Fatalf("%+v", a.Machine)
	}
}

func TestNoWattsAreKeptForAFloorThatTheDeviceCannotTake(t *testing.T) {
	a := newAsked(t)
	small := machine("n001", 1, 1, 20)
	small.Hardware.Range = datasheet.Range{Min: 20, Max: 60}
	a.hear(small)
	a.confirm("n001")
	a.wantFloors(-40)
	if unused := a.Cap - a.Floors() - a.restored().Headroom(); unused != 0 {
		t.Errorf("%v are neither floors nor headroom", unused)
	}
}

func TestNoWattsAreKeptForARaiseThatNoLongerFits(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100))
	a.leaseAll()
	raise := a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 300}, "")
	load := func(left power.Watts) {
		a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: a.Cap - a.Floors() - left, Now: someTime}, "")
	}
	load(199)
	a.reclaimAll()
	if a.leaseAll(); a.Held() != 199 {
		t.Fatalf("%v of the 199 W above the floors are leased", a.Held())
	}
	load(200)
	a.confirm("n001")
	a.wantFloors(0)
	a.reclaimAll()
	a.confirm("n001")
	a.wantOutcome(raise, enforced)
}

// An operator repeats an addition that a recovery lost, since those machines run and cannot be heard.
func TestWattsAreKeptForANodeThatMayBePoweredAlready(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	a.ask(Request{Kind: AddNodes, Nodes: "new"}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "n002", Watts: 200}, "") // its device has never been heard
	a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: a.Cap - a.Floors() - 199, Now: someTime}, "")
	if headroom := a.Headroom(); headroom != 0 {
		t.Errorf("%v may be leased", headroom)
	}
}

func TestAnOperatorsFloorOutlastsChangesOfTheRange(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 200}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Max: 199}, UnderFloors)
	for _, lowest := range []power.Watts{200, 250} {
		a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Min: lowest}, "")
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 100, Max: 199}, UnderFloors)
		a.switchOff("n001")
		a = a.restored()
		a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
		a.ask(Request{Kind: SetHardware, Nodes: "n[001-002]", Min: 100}, "")
		if own, following := a.Node("n001").Floor, a.Node("n002").Floor; own != 200 || following != 100 {
			t.Fatalf("after a minimum of %v, the floors are %v and %v", lowest, own, following)
		}
	}
}

func TestAFloorThatIsSetAtTheLowestSettingIsAnOperatorsToo(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 200}, "")
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 200}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 100, Max: 150}, UnderFloors)
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Min: 100}, "")
	if floor := a.Node("n001").Floor; floor != 200 {
		t.Fatalf("the floor is %v", floor)
	}
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 100}, "")
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Max: 150}, "")
}

func TestARebootedNodesFirstGrantsCarryItsFloor(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 1, 1, 100))
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 250}, "")
	a.confirm("n001")
	a.leaseAll()
	a.hear(machine("n001", 2, 1, 100))
	a.release("n001")
	if n := a.Node("n001"); n.Hardware.ID != 2 || n.Published != 250 {
		t.Fatalf("machine %d is granted a floor of %v", n.Hardware.ID, n.Published)
	}
	a.confirm("n001")
	a.wantFloors(150)
}

func TestAnEnclaveWaitsOutTheSlowDeviceOfAMachineThatItTakesOver(t *testing.T) {
	slow := func(node string, id uint64) Announcement {
		m := machine(node, id, 1, 100)
		m.Hardware.Settle = 2 * time.Second
		return m
	}
	added, replaced := newAsked(t), newAsked(t)
	added.hear(slow("new", 1))
	added.ask(Request{Kind: AddNodes, Nodes: "new", To: "e001"}, "")
	replaced.hear(machine("n001", 1, 1, 100), slow("n001", 2))
	replaced.release("n001")
	for _, a := range []asked{added, replaced} {
		if settle := a.Enclave("e001").Settle(); settle != 2*time.Second {
			t.Errorf("the enclave settles in %v", settle)
		}
	}
}

func TestANewCapMustFitARaiseBesideARecoverysGuess(t *testing.T) {
	a := newAsked(t)
	a.switchOff("n001", "n002")
	a = a.recovered(a.Floors() + 150)
	a.hear(machine("n004", 1, 1, 100))
	a.confirm("n004")
	a.ask(Request{Kind: SetFloor, Nodes: "n004", Watts: 250}, "")
	a.tell(Update{Quiet: a.LastFound})
	a.ask(Request{Kind: SetFeed, Watts: power.Megawatt}, "")
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 149}, UnderFloors)
	a.ask(Request{Kind: SetCap, Watts: a.Floors() + 150}, "")
}
