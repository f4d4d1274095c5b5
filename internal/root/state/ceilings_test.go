package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// hold has the ledger hold so much, all of it in one enclave.
func (a asked) hold(watts power.Watts) {
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: min(watts, a.Headroom()), Held: watts}}})
}

func (a asked) wantReserved(name string, want power.Watts) {
	a.t.Helper()
	if got := a.Node(name).Reserved; got != want {
		a.t.Fatalf("%s has %v reserved, want %v", name, got, want)
	}
}

func raiseOf(nodes string, floor power.Watts) Request {
	return Request{Kind: SetFloor, Nodes: nodes, Watts: floor}
}

// newRaising returns a full machine in which n001 waits for 100 W more, and what is held there.
func newRaising(t *testing.T) (a asked, full power.Watts) {
	a = newAsked(t)
	full = a.Headroom()
	a.hold(full)
	a.ask(raiseOf("n001", 200), "")
	return a, full
}

func TestAFloorWaitsOnlyForItsOwnCutsAndEarlierOnes(t *testing.T) {
	a, full := newRaising(t)
	a.ask(raiseOf("n002", 200), "")
	first, second := a.ask(readingOf("a", 500, 0), ""), a.ask(readingOf("b", 1000, 1), "")
	a = a.restored()
	a.hold(full - 99)
	a.wantReserved("n001", 100)
	a.hold(full - 100)
	a.wantReserved("n001", 200)
	a.wantReserved("n002", 100)
	if a.hold(full - 699); a.Enforced(first) {
		t.Fatal("the first reading lacks 1 W, and is called enforced")
	}
	if a.hold(full - 700); !a.Enforced(first) || a.Enforced(second) {
		t.Fatalf("with room for the first reading alone: %+v and %+v", a.Outcome(first), a.Outcome(second))
	}
}

func TestAFloorWaitsForTheCutsThatAnOverdrawNeeds(t *testing.T) {
	a, full := newRaising(t)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n002", Draw: 300}}})
	aside := a.Overdraws().SetAside
	a.hold(full - 100 - aside + 1)
	a.wantReserved("n001", 100)
	a.hold(full - 100 - aside)
	a.wantReserved("n001", 200)
}

func TestAFloorInACircuitWaitsForNoLaterOne(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[001-002]", Watts: 500}, "")
	hold := func(watts power.Watts) {
		a.tell(Update{PartLeases: []PartLease{{Enclave: "e001", Part: a.Circuit("rack").Parts[0].ID, Held: watts}}})
	}
	hold(300)
	a.ask(raiseOf("n001", 200), "")
	a.ask(raiseOf("n002", 200), "")
	hold(200)
	a.wantReserved("n001", 200)
	a.wantReserved("n002", 100)
}

func TestALoweringIsNotEnforcedWhileAnEarlierFloorCouldPassIt(t *testing.T) {
	a, full := newRaising(t)
	lowering := a.ask(Request{Kind: SetCap, Watts: a.Cap - 50}, "")
	if a.hold(full - 50); a.Enforced(lowering) || a.Promised() != 50 {
		t.Fatalf("%+v, with %v promised", a.Outcome(lowering), a.Promised())
	}
	a.ask(raiseOf("n002", 200), "")
	if a.hold(full - 150); !a.Enforced(lowering) {
		t.Fatal("the lowering waits for a later floor")
	}
	a.wantReserved("n002", 100)
}

// The status adds Promised to the ledger, and calls that the most that nodes can be set to.
func TestNoMoreIsPromisedThanTheEarlierCapHasRoomFor(t *testing.T) {
	a, full := newRaising(t)
	earlier := a.Cap
	a.ask(Request{Kind: SetCap, Watts: earlier - 50}, "")
	for _, held := range []power.Watts{full, full - 30} {
		if a.hold(held); a.Floors()+a.Held()+a.Promised() != earlier {
			t.Errorf("the ledger has %v and promises %v more, though no cap was above %v", a.Floors()+a.Held(), a.Promised(), earlier)
		}
	}
}

func TestACapWaitsForEarlierReadingsButNotForLaterOnes(t *testing.T) {
	a := newAsked(t)
	full := a.Headroom()
	a.hold(full)
	a.ask(readingOf("a", 500, 0), "")
	lowering := a.ask(Request{Kind: SetCap, Watts: a.Cap - 50}, "")
	a.ask(readingOf("b", 1000, 1), "")
	a.hold(full - 549)
	a.wantOutcome(lowering, Outcome{})
	a.hold(full - 550)
	a.wantOutcome(lowering, Outcome{Enforced: true})
}

func TestAFloorThatRisesFurtherMustFitTheNewCeiling(t *testing.T) {
	a, full := newRaising(t)
	a.ask(readingOf("a", 500, 0), "")
	a.ask(raiseOf("n001", 250), "")
	a.hold(full - 649)
	a.wantReserved("n001", 100)
}

// In each case the floor's watts were not being taken back for all of the time since it was asked for.
func TestAFloorMustFitTheNewestCeilingAfterASurprise(t *testing.T) {
	for name, surprise := range map[string]func(asked){
		"a stray": func(a asked) {
			a.hear(Announcement{Node: "x", Floor: 100, Hardware: datasheet.Hardware{ID: 1, Sheet: *a.Node("n001").Sheet}})
		},
		"an overdraw": func(a asked) { a.tell(Update{Overdraws: []Overdraw{{Node: "n002", Draw: 200}}}) },
		"floors that did not fit": func(a asked) {
			a.ask(Request{Kind: SetLoad, Name: "heat", Watts: a.Ceiling() - a.Floors(), Now: secondsIn(0)}, "")
			a.ask(Request{Kind: RemoveLoad, Name: "heat"}, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, full := newRaising(t)
			a.ask(readingOf("a", 500, 0), "")
			surprise(a)
			a.hold(full - 500)
			a.wantReserved("n001", 100)
		})
	}
}

// The floor waits for its rack, while the machine meets one lowering and is given another.
func TestAFloorNeverPassesALoweringThatWasEnforced(t *testing.T) {
	a := newAsked(t)
	full := a.Headroom()
	a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[001-002]", Watts: 500}, "")
	a.tell(Update{PartLeases: []PartLease{{Enclave: "e001", Part: a.Circuit("rack").Parts[0].ID, Held: 300}}})
	a.hold(full)
	raise := a.ask(raiseOf("n001", 200), "")
	met := a.Cap - 500
	lowering := a.ask(Request{Kind: SetCap, Watts: met}, "")
	a.ask(Request{Kind: SetCap, Watts: met - 500}, "")
	if a.hold(full - 600); !a.Enforced(lowering) || a.ceilingFor(raise) != met {
		t.Fatalf("%+v, and the floor has to fit %v", a.Outcome(lowering), a.ceilingFor(raise))
	}
}

func TestALimitThatWasNeverMetIsNotEnforcedByItsOwnRise(t *testing.T) {
	a := newAsked(t)
	a.hold(a.Headroom())
	gentle := limitFor("gentle", 500_000, 100, 110)
	gentle.Ramp = 60_000
	revision := a.ask(gentle, "")
	for _, seconds := range []int64{100, 400} {
		a.tell(Update{Now: secondsIn(seconds)})
	}
	a.hold(a.Headroom())
	if outcome := a.Outcome(revision); outcome.ReplacedBy == 0 {
		t.Errorf("%+v", outcome)
	}
}
