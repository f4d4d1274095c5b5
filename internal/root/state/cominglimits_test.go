package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func withKeptWatts(t *testing.T) asked {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.ask(Request{Kind: SetHardware, Nodes: "n001", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}}, "")
	a.confirm("n001")
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}})
	return a
}

func TestALaterLimitIsReplacedOnlyByOneThatAsksForLess(t *testing.T) {
	a := withKeptWatts(t)
	change := func(headroom power.Watts, from, until int64) {
		r := limitFor("dr", a.LowestCap()+headroom, from, until)
		r.Kind = ChangeLimit
		a.ask(r, "")
	}
	first := a.ask(limitFor("dr", a.LowestCap()+100, 100, 200), "")
	change(100, 100, 300)
	change(90, 90, 300)
	a.wantOutcome(first, underWay)
	change(90, 110, 300)
	a.wantOutcome(first, Outcome{ReplacedBy: a.Revision})
}

func TestALaterLimitWaitsForALoadThatRoseBeforeItsStart(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: SetCap, Watts: a.LowestCap() + 300}, "")
	limit := a.ask(limitFor("dr", a.LowestCap()+190, 100, 200), "")
	a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 180}, "")
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Held: 150}}})
	a.tell(Update{Now: secondsIn(150)})
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Held: 150}}})
	if p := a.Pending[slices.IndexFunc(a.Pending, func(p Pending) bool { return p.Limit == "dr" })]; a.ceilingOf(p) != a.Ceiling() {
		t.Errorf("it waits for %v under a ceiling of %v", a.ceilingOf(p), a.Ceiling())
	}
	a.wantOutcome(limit, underWay)
}

func TestALaterLimitThatHoldsCanBreakWaitsUntilItIsMet(t *testing.T) {
	a := withKeptWatts(t)
	a.wantOutcome(a.ask(limitFor("loose", a.LowestCap()+200, 100, 200), ""), enforced)
	tight := a.ask(limitFor("tight", a.LowestCap()+199, 100, 200), "")
	for _, second := range []int64{50, 150} {
		a = a.restored()
		a.tell(Update{Now: secondsIn(second)})
		a.wantOutcome(tight, underWay)
	}
	a.reclaimAll()
	a.wantOutcome(tight, enforced)
}

func TestALimitThatEndsUnmetIsMissed(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 200, Held: 200}}})
	limit := a.ask(limitFor("dr", a.LowestCap(), 0, 10), "")
	a.tell(Update{Now: secondsIn(20)})
	a.wantOutcome(limit, Outcome{ReplacedBy: a.Revision, Missed: true})
}

func TestNoChangeOfHoldsTakesTheRoomOfALaterLimitThatIsEnforced(t *testing.T) {
	keep := datasheet.HoldSpec{WhenCutOff: "keep"}
	for name, c := range map[string]struct {
		first  Request // before the limit
		change Request
	}{
		"a wider range":                {Request{Kind: SetHardware, Nodes: "n001", Hold: keep, Max: 150}, Request{Kind: SetHardware, Nodes: "n001", Max: 300}},
		"another hold":                 {Request{Kind: SetHardware, Nodes: "n001", Hold: keep, Max: 150}, Request{Kind: SetHardware, Nodes: "n002", Hold: keep}},
		"the first hold":               {Request{Kind: SetHardware, Nodes: "n001", Max: 300}, Request{Kind: SetHardware, Nodes: "n001", Hold: keep}},
		"a hold of a node that is off": {Request{Kind: SetHardware, Nodes: "n001", Max: 300}, Request{Kind: SetHardware, Nodes: "n003", Hold: keep}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAsked(t)
			a.hear(machine("n001", 7, 1, 100))
			a.switchOff("n003")
			a.ask(c.first, "")
			a.confirm("n001")
			a.wantOutcome(a.ask(limitFor("dr", a.LowestCap()+100, 1000, 2000), ""), enforced)
			a.wantRefusal(c.change, UnderFloors, "limit dr")
			a.ask(Request{Kind: SetHardware, Nodes: "n001", Max: 140}, "") // which leaves it unconfirmed, and at its widest
			c.change.Max = 300
			a.wantRefusal(c.change, UnderFloors, "limit dr")
		})
	}
}

func TestALaterLimitThatWaitsBarsNoHold(t *testing.T) {
	a := withKeptWatts(t)
	a.wantOutcome(a.ask(limitFor("dr", a.LowestCap()+100, 1000, 2000), ""), underWay)
	a.ask(Request{Kind: SetHardware, Nodes: "n002", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}}, "")
}

func TestNoImportPutsHoldsUnderALaterLimitThatIsEnforced(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: AddCircuit, Name: "row", Nodes: "n002", Watts: 900}, "")
	limit := limitFor("dr", 399, 1000, 2000)
	limit.Circuit = "row"
	a.wantOutcome(a.ask(limit, ""), enforced)
	rewire := func(nodes string) Request {
		return Request{Kind: ImportCircuits, Circuits: []ListedCircuit{{Name: "row", Nodes: nodes, Limit: 900}}}
	}
	a.wantRefusal(rewire("n[001-002]"), UnderFloors, "limit dr")
	a.ask(rewire("n[002-003]"), "")
}

func TestALoadThatTakesTheRoomOfALaterLimitWaitsUntilTheLeasesLeaveThat(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: SetCap, Watts: a.LowestCap() + 500}, "")
	a.wantOutcome(a.ask(limitFor("dr", a.LowestCap()+250, 100, 200), ""), enforced)
	load := func(watts power.Watts) uint64 {
		return a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: watts, Now: secondsIn(1)}, "")
	}
	a.wantOutcome(load(50), enforced)
	tooMuch := load(51)
	for _, second := range []int64{50, 150} {
		a = a.restored()
		a.tell(Update{Now: secondsIn(second)})
		a.wantOutcome(tooMuch, underWay)
	}
	a.reclaimAll()
	a.wantOutcome(tooMuch, enforced)
}

func TestTheFirstHoldTakesNoRoomOfADailyLimitThatHasBeenInEffect(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	daily := &Times{From: calendar.First, Daily: &calendar.Hours{Start: 600, End: 660}, Zone: "UTC", Offsets: calendar.OffsetsOf(time.UTC)}
	a.wantOutcome(a.ask(Request{Kind: AddLimit, Name: "peak", Watts: a.LowestCap() + 100, Now: secondsIn(0), Times: daily}, ""), enforced)
	a.tell(Update{Now: secondsIn(24 * 3600)})
	a.wantRefusal(Request{Kind: SetHardware, Nodes: "n001", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}, Now: secondsIn(24 * 3600)}, UnderFloors, "limit peak")
}

func TestALoadThatWaitsFreesNoRoomOfALaterLimit(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: SetCap, Watts: a.LowestCap() + 500}, "")
	a.wantOutcome(a.ask(limitFor("dr", a.LowestCap()+250, 100, 200), ""), enforced)
	a.wantOutcome(a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 51, Now: secondsIn(1)}, ""), underWay)
	a = a.restored()
	a.wantRefusal(Request{Kind: SetHardware, Nodes: "n002", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}}, UnderFloors, "limit dr")
}

func TestALaterLimitKeepsItsRoomUntilItsStart(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: SetCap, Watts: a.LowestCap() + 500}, "")
	wantRoom := func(room power.Watts) {
		t.Helper()
		a = a.restored()
		if all := a.Shortfalls(power.Max); room == 0 && len(all) > 0 || room > 0 && (len(all) != 1 || all[0].Room != room) {
			t.Fatalf("the shortfalls are %+v, and the room should be %v", all, room)
		}
	}
	change := func(headroom power.Watts, until int64) {
		r := limitFor("dr", a.LowestCap()+headroom, 100, until)
		r.Kind = ChangeLimit
		a.ask(r, "")
	}
	floors := a.LowestCap()
	a.ask(limitFor("dr", floors+250, 100, 200), "")
	wantRoom(0)
	load := a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 100, Now: secondsIn(1)}, "")
	wantRoom(150)
	a.wantOutcome(load, underWay)
	a.tell(Update{Leases: []Lease{{Enclave: "e001", Offer: 150, Held: 150}}})
	a.wantOutcome(load, enforced)
	change(150, 300) // longer, and as high as it was
	wantRoom(150)
	change(140, 300) // this change waits, but the first stays enforced
	wantRoom(150)
	change(160, 300) // and so it does under a higher limit
	wantRoom(160)
	change(200, 300)
	wantRoom(0)
}

func TestADailyLimitKeepsItsRoomOnEveryDay(t *testing.T) {
	a := withKeptWatts(t)
	daily := &Times{From: calendar.First, Daily: &calendar.Hours{Start: 600, End: 660}, Zone: "UTC", Offsets: calendar.OffsetsOf(time.UTC)}
	a.ask(Request{Kind: SetCap, Watts: a.LowestCap() + 500}, "")
	a.ask(Request{Kind: AddLimit, Name: "peak", Watts: a.LowestCap() + 250, Now: secondsIn(0), Times: daily}, "")
	const day = 24 * 60 * 60
	a.tell(Update{Now: secondsIn(day)})
	if a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 100, Now: secondsIn(day)}, ""); len(a.Shortfalls(power.Max)) != 1 {
		t.Fatal("its second period has lost its room")
	}
	if a.tell(Update{Now: secondsIn(2 * day)}); len(a.Shortfalls(power.Max)) != 1 {
		t.Fatal("its third period has lost its room")
	}
	if a.tell(Update{Now: secondsIn(2*day + 630)}); len(a.Shortfalls(power.Max)) != 1 {
		t.Fatal("during its third period, the fourth has lost its room")
	}
	if a.ask(Request{Kind: RemoveLimit, Name: "peak", Now: secondsIn(3 * day)}, ""); len(a.Schedule.Promises) != 0 {
		t.Fatal("its promise has outlasted it")
	}
}

// With a walk over the nodes for each limit, 100 daily limits stalled the roots of 100,000 nodes.
func TestARequestLooksAtTheHoldsOnceHoweverManyLimitsAreToCome(t *testing.T) {
	a := withKeptWatts(t)
	for i := range 20 {
		a.ask(limitFor(fmt.Sprint("l", i), a.LowestCap()+100, 100, 200), "")
	}
	ahead := a.prospects()
	if !ahead.mayBeBroken(&a.Schedule.Limits[0]) {
		t.Fatal("the limit has room")
	}
	a.Enclaves = nil
	for i := range a.Schedule.Limits {
		if !ahead.mayBeBroken(&a.Schedule.Limits[i]) {
			t.Fatalf("the nodes are looked at again for limit %d", i)
		}
	}
}

func TestAnUpgradePromisesOnlyTheLimitsThatHaveRoom(t *testing.T) {
	a := withKeptWatts(t)
	a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: 1, Terms: LoadTerms{TTL: new(int64(600)), Fallback: new(power.Watts(100))}, Now: secondsIn(0)}, "")
	a.ask(limitFor("low", a.Needed(nil)+250, 100, 200), "")
	a.ask(limitFor("high", a.Needed(nil)+300, 100, 200), "")
	a.Schedule.Promises, a.Pending = nil, nil // 0.6.0 called both enforced
	if a.findPromises(); len(a.Schedule.Promises) != 1 || len(a.Shortfalls(power.Max)) > 0 {
		t.Errorf("the promises are %+v", a.Schedule.Promises)
	}
}
