package state

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/power"
)

// newPilot has four nodes, of which n1 and n2 are a rack. Their floors take 400 W of the cap.
func newPilot(t *testing.T) (_ asked, rack *Circuit) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{
		Epoch: 1, Limits: Limits{Min: 100, Max: 300, MinEnclave: 1}, Cap: 900, Nodes: "n[1-4]",
		Circuits: []ListedCircuit{{Name: "rack", Nodes: "n[1-2]", Limit: 500}},
	}})
	return asked{s, t}, s.Circuit("rack")
}

// start has the agents of some nodes heard, in one entry.
func (a asked) start(shadow bool, numbers ...byte) {
	var all []Announcement
	for _, i := range numbers {
		all = append(all, machine(fmt.Sprint("n", i), uint64(i), i, 100))
		all[len(all)-1].Hardware.Shadow = shadow
	}
	a.hear(all...)
}

// enforce takes some nodes out of shadow, and lets them settle.
func (a asked) enforce(numbers ...byte) {
	a.start(false, numbers...)
	for _, i := range numbers {
		a.confirm(fmt.Sprint("n", i))
	}
}

// wantStages also demands that a snapshot keeps them.
func (a asked) wantStages(ofCap, ofRack Stage) {
	a.t.Helper()
	for _, s := range []asked{a, a.restored()} {
		if got := [2]Stage{s.Standing.Stage, s.Circuit("rack").Standing.Stage}; got != [2]Stage{ofCap, ofRack} || s.floors != a.floors {
			a.t.Fatalf("the cap and the rack have the stages %v, want %d and %d; the floors are %+v", got, ofCap, ofRack, s.floors)
		}
	}
}

func (a asked) wantAdvisory(revision uint64) {
	a.t.Helper()
	if got := a.restored().Outcome(revision); got != (Outcome{Advisory: true}) {
		a.t.Fatalf("revision %d has the outcome %+v", revision, got)
	}
}

func TestAPilotGoesFromShadowToOneRackToTheWholeMachine(t *testing.T) {
	a, rack := newPilot(t)
	a.start(true, 3)
	a.wantStages(Advisory, Advisory)
	a.start(true, 1, 2, 4)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n1", Draw: 300}}})
	if a.Headroom() != 500 || a.CircuitHeadroom(rack) != 300 || a.SetAside() != 0 || a.AnyOverdrawn() {
		t.Fatalf("with all nodes in shadow, the headrooms are %d W and %d W", a.Headroom(), a.CircuitHeadroom(rack))
	}

	a.enforce(1)
	a.start(false, 2)
	a.wantStages(Advisory, Advisory) // n2 may still be drawing its highest setting
	if a.Headroom() < 800 || a.CircuitHeadroom(rack) < 400 || a.Room() != 500 {
		t.Fatalf("the headrooms of %d W and %d W can cut a node that enforces", a.Headroom(), a.CircuitHeadroom(rack))
	}
	a.leaseUpTo(800)
	a.lease(rack, 400)
	a.confirm("n2")
	a.wantStages(Advisory, Binding)
	if rack.Parts[0].Offer != 300 || a.Enclaves[0].Offer != 800 || a.Enforced(rack.LimitSet) {
		t.Fatalf("the rack is offered %d W, and its limit is %+v", rack.Parts[0].Offer, a.Outcome(rack.LimitSet))
	}
	if a.lease(rack, 300); !a.enforcedOnceSensed(rack.LimitSet) {
		t.Fatal("the rack's limit does not wait for the sensors, or waits for more")
	}

	a.enforce(3, 4)
	a.wantStages(Binding, Binding)
	begun := a.Revision
	if a.leaseUpTo(500); !a.enforcedOnceSensed(begun) {
		t.Fatal("the cap does not wait for the sensors, or waits for more")
	}
}

func (a asked) leaseUpTo(watts power.Watts) {
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: watts, Held: watts}}})
}

func TestALimitStaysAdvisoryUntilEveryNodeHasBeenHeardOrIsOff(t *testing.T) {
	a, _ := newPilot(t)
	a.start(true, 1, 2, 3)
	a.enforce(1, 2, 3)
	a.wantStages(Advisory, Binding)
	a.ask(Request{Kind: NodesOff, Nodes: "n4"}, "")
	a.release("n4")
	a.wantStages(Binding, Binding)
}

func TestNoChangeOfAnAdvisoryLimitIsCalledEnforced(t *testing.T) {
	a, rack := newPilot(t)
	a.start(true, 3, 4)
	a.enforce(1, 2)
	a.leaseUpTo(800)
	a.lease(rack, 300)
	a.wantAdvisory(a.ask(Request{Kind: SetCap, Watts: 500}, ""))
	a.wantAdvisory(a.ask(Request{Kind: SetRamp, Ramp: 60}, ""))
	a.wantAdvisory(a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 10}, ""))
	a.wantAdvisory(a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 20}, "")) // a reading, which the history lacks
	both := a.ask(importOf("rack n[1-2] 400", "row n[1-3] 300"), "")
	if offer := a.Circuit("row").Parts[0].Offer; offer != 600 || a.Outcome(both) != (Outcome{}) {
		t.Fatalf("the new row is offered %d W, and before the rack is cut the import is %+v", offer, a.Outcome(both))
	}
	a.lease(rack, 200)
	a.tell(Update{Sensed: a.Unsensed})
	a.wantAdvisory(both)
	a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 500}, "")
	if a.ask(Request{Kind: AddNodes, Nodes: "n5"}, UnderFloors); a.Enclaves[0].Offer != 800 || len(a.Pending) > 0 {
		t.Fatalf("%d W is offered, and these wait: %+v", a.Enclaves[0].Offer, a.Pending)
	}
}

func TestAFloorRisesAtOnceUnderALimitThatCutsNobody(t *testing.T) {
	a, rack := newPilot(t)
	a.start(true, 3, 4)
	a.enforce(1, 2)
	a.leaseUpTo(800)
	a.lease(rack, 0)
	a.ask(Request{Kind: SetFloor, Nodes: "n1", Watts: 150}, "")
	a.wantPublished("n1", 150)
}

func TestOnlyAnOperatorMakesAnEnforcedLimitAdvisory(t *testing.T) {
	a, rack := newPilot(t)
	a.start(false, 1) // the others have never been heard
	a.start(true, 2)
	a.wantStages(Binding, Binding)
	if a.Headroom() != 300 || a.CircuitHeadroom(rack) != 100 {
		t.Fatalf("the headrooms of %d W and %d W leave no room for n2", a.Headroom(), a.CircuitHeadroom(rack))
	}
	a.start(true, 3)
	a.wantRefusal(Request{Kind: ShadowNodes, Nodes: "n[1,3]"}, Conflict, "n1 enforces")
	a.wantAdvisory(a.ask(Request{Kind: ShadowNodes, Nodes: "n[3-4]"}, ""))
	a.wantStages(Advisory, Binding)
	if a.SetAside() != 0 || rack.SetAside() != 200 {
		t.Fatalf("%d W is set aside under the cap, and %d W in the rack", a.SetAside(), rack.SetAside())
	}
}

func TestEveryMachineInShadowCountsAtItsHighestSettingUnderAnEnforcedLimit(t *testing.T) {
	inShadow := func(node string, id uint64, host byte) Announcement {
		heard := machine(node, id, host, 100)
		heard.Hardware.Shadow = true
		return heard
	}
	a, _ := newPilot(t)
	a.start(false, 1, 2, 3, 4)
	want := func(after string, aside power.Watts) {
		t.Helper()
		if a.SetAside() != aside || a.restored().SetAside() != aside {
			t.Fatalf("after %s, %d W is set aside, want %d W", after, a.SetAside(), aside)
		}
	}
	a.hear(inShadow("n1", 11, 1))
	want("a reboot into shadow", 200)
	a.release("n1")
	a.confirm("n1")
	want("the handover", 200)
	a.hear(inShadow("n5", 5, 5))
	want("an unknown machine was heard", 400)
	a.start(false, 5)
	want("it began to enforce", 400)
	a.ask(Request{Kind: AddNodes, Nodes: "n5"}, "")
	want("it was added", 400)
	a.confirm("n5")
	want("it settled", 200)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n2", Draw: 300}}})
	a.start(true, 2)
	want("an overdrawn node came back in shadow", 400)
}

func TestALateAnnouncementLowersNothingThatIsSetAsideForShadow(t *testing.T) {
	a, _ := newPilot(t)
	a.start(false, 1, 2, 3, 4)
	running, earlier := machine("n1", 12, 1, 100), machine("n1", 11, 1, 100)
	running.Hardware.Shadow, running.Hardware.Max, earlier.Hardware.Shadow = true, 400, true
	a.hear(running)
	a.hear(earlier)
	a.confirm("n1") // by the machine from before both
	if a.SetAside() != 300 {
		t.Fatalf("%d W is set aside for a machine that may draw 300 W above its floor", a.SetAside())
	}
}

func TestALimitThatWasEnforcedBeforeAnUpgradeStaysSo(t *testing.T) {
	s := New()
	s.Apply(1, Command{Format: 2, Genesis: &Genesis{
		Epoch: 1, Limits: Limits{Min: 100, Max: 300, MinEnclave: 1}, Cap: 900, Nodes: "n[1-4]",
		Circuits: []ListedCircuit{{Name: "rack", Nodes: "n[1-2]", Limit: 500}},
	}})
	s.Apply(2, Command{Format: 2, Update: &Update{Heard: Group([]Announcement{machine("n1", 1, 1, 100)})}})
	a := asked{s, t}
	if refusal := s.Apply(3, Command{Format: 2, Request: &Request{Kind: ShadowNodes, Nodes: "n2"}}).Refusal; refusal == nil {
		t.Fatal("a limit is advisory while a root may be too old to know that")
	}
	a.wantStages(Untried, Untried)
	a.tell(Update{})
	a.start(true, 2)
	a.wantStages(Binding, Binding)
}

func TestARecoveryHoldsNodesDownUnderAnAdvisoryCapToo(t *testing.T) {
	a, _ := newPilot(t)
	a.start(true, 3, 4)
	a.enforce(1, 2)
	a.ask(Request{Kind: RemoveCircuit, Name: "rack"}, "")
	a = a.recovered(0)
	a.start(false, 1)
	if a.tell(Update{Quiet: a.LastFound}); a.Unconfirmed.Machines || a.Headroom() != 0 {
		t.Fatalf("with no cap named, the headroom is %d W", a.Headroom())
	}
}

func TestOverrunsAddUpUntilALimitIsAdvisoryAnew(t *testing.T) {
	a, rack := newPilot(t)
	a.start(true, 1, 2, 3, 4)
	a.tell(Update{Overruns: []Overrun{{For: time.Second, By: 70}, {Circuit: "rack", For: time.Second, By: 9}, {Circuit: "gone", For: time.Hour}}})
	a.tell(Update{Overruns: []Overrun{{For: time.Second, By: 50}}})
	if s := a.restored(); s.Standing != (Standing{Advisory, 2 * time.Second, 70}) || s.Circuit("rack").Standing != (Standing{Advisory, time.Second, 9}) {
		t.Fatalf("the cap has %+v, and the rack %+v", s.Standing, s.Circuit("rack").Standing)
	}
	a.enforce(1, 2)
	a.start(true, 1)
	if a.ask(Request{Kind: ShadowNodes, Nodes: "n1"}, ""); rack.Standing.Over != 0 || a.Standing.Over == 0 {
		t.Fatalf("the cap has %+v, and the rack %+v", a.Standing, rack.Standing)
	}
}
