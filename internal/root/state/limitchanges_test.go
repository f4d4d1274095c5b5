package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

func changeOf(name string, at int64, watts power.Watts, times *Times) Request {
	return Request{Kind: ChangeLimit, Name: name, Now: secondsIn(at), Watts: watts, Times: times}
}

// wantSpells takes the kilowatts, the start and the end of each.
func (a asked) wantSpells(name string, want ...[3]int64) {
	a.t.Helper()
	var got [][3]int64
	for _, l := range a.restored().Schedule.Spells(name) {
		got = append(got, [3]int64{int64(l.Watts / power.Kilowatt), l.From - calendar.First, l.Until - calendar.First})
	}
	if !slices.Equal(got, want) {
		a.t.Errorf("the spells of %s are %v, want %v", name, got, want)
	}
}

func TestAChangedLimitLeavesNoGapAndKeepsItsPast(t *testing.T) {
	a := newAsked(t)
	a.ask(limitFor("dr", 600_000, 100, 200), "")
	a.ask(changeOf("dr", 50, 500_000, nil), "")
	a.ask(changeOf("dr", 150, 0, &Times{For: 200}), "")
	a.wantCeiling(250, 500)
	a.ask(changeOf("dr", 260, 400_000, nil), "")
	a.wantCeiling(260, 400)
	a.wantRefusal(changeOf("dr", 270, 0, &Times{Until: calendar.First + 265}), Invalid, "limit remove")
	a.wantRefusal(changeOf("dr", 270, 0, &Times{From: calendar.First + 400}), Invalid, "no later than it starts")
	a.wantRefusal(changeOf("dr", 270, 1000, nil), UnderFloors, "limit dr")
	a.wantCeiling(310, 1000)
	a.wantSpells("dr", [3]int64{500, 100, 260}, [3]int64{400, 260, 300})
}

func TestOnlyThePartOfALimitThatHasPassedIsKept(t *testing.T) {
	a := newAsked(t)
	a.ask(limitFor("cut-short", 600_000, 100, 200), "")
	a.ask(limitFor("called-off", 600_000, 180, 200), "")
	a.wantCeiling(150, 600)
	a.ask(Request{Kind: RemoveLimit, Name: "cut-short"}, "")
	a.ask(Request{Kind: RemoveLimit, Name: "called-off"}, "")
	a.wantSpells("cut-short", [3]int64{600, 100, 150})
	a.wantSpells("called-off")
	a.ask(limitFor("next-year", 600_000, spellLife+200, spellLife+300), "")
	a.wantCeiling(spellLife+400, 1000)
	a.wantSpells("cut-short")
}

func TestALimitThatIsEasedRisesAtItsRamp(t *testing.T) {
	a := newAsked(t)
	ramped := limitFor("gentle", 500_000, 0, 1000)
	ramped.Ramp = 60_000
	a.ask(ramped, "")
	a.ask(changeOf("gentle", 100, 700_000, nil), "")
	a = a.restored()
	for _, step := range [][2]int64{{100, 500}, {150, 550}, {400, 700}} {
		a.wantCeiling(step[0], power.Watts(step[1]))
	}
}

func TestDaysAndHoursAreChangedApart(t *testing.T) {
	const hour, day = 3600, 24 * 3600 // a test begins on a Monday, at midnight
	on := func(hours calendar.Hours) *Times {
		return &Times{Daily: &hours, Zone: "UTC", Offsets: calendar.OffsetsOf(time.UTC)}
	}
	a := newAsked(t)
	a.ask(Request{Kind: AddLimit, Name: "peak", Watts: 500_000, Now: secondsIn(0), Times: on(calendar.Hours{Start: 8 * hour, End: 18 * hour})}, "")
	a.ask(changeOf("peak", 0, 0, on(calendar.Hours{Days: must(calendar.ParseDays("tue"))})), "")
	a.wantCeiling(9*hour, 1000)
	a.wantCeiling(day+7*hour, 1000)
	a.wantCeiling(day+9*hour, 500)
	a.ask(changeOf("peak", day+9*hour, 0, on(calendar.Hours{Start: 22 * hour, End: 6 * hour})), "")
	a.wantCeiling(2*day+5*hour, 500)
	a.wantCeiling(2*day+23*hour, 1000)
	a.wantCeiling(8*day+23*hour, 500)
}

func TestAGridTokenChangesOnlyItsOwnLimits(t *testing.T) {
	a := newAsked(t)
	a.ask(Request{Kind: AddToken, Account: &Account{Name: "utility", Role: gridRole, Hash: [32]byte{1}}}, "")
	byGrid := func(r Request) Request { r.Actor = "utility"; return r }
	a.ask(limitFor("heat", 600_000, 0, 200), "")
	a.ask(byGrid(limitFor("dr", 700_000, 0, 200)), "")
	a.ask(byGrid(changeOf("heat", 0, 900_000, nil)), NotOwner)
	a.ask(byGrid(Request{Kind: RemoveLimit, Name: "heat"}), NotOwner)
	a.ask(changeOf("dr", 0, 500_000, nil), "")
	a.ask(byGrid(Request{Kind: RemoveLimit, Name: "dr"}), "")
	a.wantCeiling(0, 600)
	for i := range MaxLimits - limitsForOperators - 1 {
		a.ask(byGrid(limitFor(fmt.Sprint("dr", i), 700_000, 0, 200)), "")
	}
	a.ask(byGrid(limitFor("more", 700_000, 0, 200)), Conflict)
	a.ask(limitFor("more", 700_000, 0, 200), "")
}

func TestChangesOfALimitThatIsNotMetDoNotPileUp(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	added := a.ask(limitFor("dr", 600_000, 0, 200), "")
	a.ask(changeOf("dr", 0, 0, &Times{For: 300}), "")
	if outcome := a.Outcome(added); outcome != (Outcome{}) {
		t.Errorf("a limit that was only prolonged has the outcome %+v", outcome)
	}
	for range 50 {
		a.ask(changeOf("dr", 0, 0, &Times{For: 300}), "")
	}
	if len(a.Pending) > maxWaitsPerLimit {
		t.Errorf("%d changes wait", len(a.Pending))
	}
}

func onRack(name string, watts power.Watts, from, until int64) Request {
	r := limitFor(name, watts, from, until)
	r.Circuit = "rack"
	return r
}

func (a asked) wantRackUnder(at int64, watts power.Watts) {
	a.t.Helper()
	a.wantCeiling(at, 1000)
	if got, restored := a.Circuit("rack").Ceiling(), a.restored().Circuit("rack").Ceiling(); got != watts || restored != watts {
		a.t.Errorf("after %d s the rack is held under %v, and in a snapshot under %v; want %v", at, got, restored, watts)
	}
}

func TestTheLowestLimitOnACircuitWins(t *testing.T) {
	a, rack := newWired(t)
	a.lease(rack, 600, 400)
	first := a.ask(onRack("cdu3", 2500, 0, 100), "")
	a.ask(onRack("pdu", 2800, 0, 200), "")
	a.ask(Request{Kind: SetLimit, Name: "rack", Watts: 4000}, "")
	if rack.Parts[0].Offer != 300 || a.Outcome(first) != (Outcome{}) {
		t.Errorf("the first part's offer is %v, and the limit's outcome %+v", rack.Parts[0].Offer, a.Outcome(first))
	}
	if a.lease(rack, 300, 200); !a.Enforced(first) {
		t.Error("a limit that the rack fits is not enforced")
	}
	a.wantRackUnder(50, 2500)
	a.ask(importOf("rack n[001-010] 5000"), "")
	a.wantRackUnder(50, 2500)
	a.wantRackUnder(150, 2800)
	a.wantRackUnder(250, 5000)
}

func TestNothingUndoesAComingLimitOnACircuit(t *testing.T) {
	a, rack := newWired(t)
	a.wantRefusal(onRack("cdu3", 1999, 100, 200), UnderFloors, "circuit rack")
	a.ask(onRack("cdu3", 2500, 100, 200), "")
	a.wantRefusal(Request{Kind: SetFloor, Nodes: rack.Nodes, Watts: 130}, UnderFloors, "limit cdu3")
	a.wantRefusal(Request{Kind: RemoveCircuit, Name: "rack"}, Conflict, "limit remove cdu3")
	wider := Request{Kind: ImportCircuits, Prune: true, Circuits: []ListedCircuit{{Name: "rack", Nodes: "n[001-030]", Limit: 5000}}}
	a.wantRefusal(wider, UnderFloors, "limit cdu3")
	wider.Circuits[0].Name = "other"
	a.wantRefusal(wider, Conflict, "limit remove cdu3")
	a.wantRackUnder(91, 3000)
	a.wantRackUnder(92, 2500)
}

func TestTheNewKindsOfLimitWaitForEveryRoot(t *testing.T) {
	weekly := limitFor("weekly", 500_000, 0, 100)
	weekly.Times.Daily = &calendar.Hours{Days: 1}
	grid := Request{Kind: AddToken, Account: &Account{Role: gridRole}}
	for _, r := range []Request{weekly, grid, onRack("cdu3", 2500, 0, 100), changeOf("dr", 0, 1, nil), {Kind: SetRamp, Ramp: 1, Band: 1}} {
		if refusal := New().CheckFormat(&r); refusal == nil || refusal.Code != UpgradeUnfinished {
			t.Errorf("a cluster of format 3 answers %+v with %+v", r, refusal)
		}
	}
}

func TestARaiseAlongARampReplacesTheChangeThatStillWaits(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	ramped := limitFor("gentle", 500_000, 100, 1000) // it waits for a point on its way down
	ramped.Ramp = 60_000
	added := a.ask(ramped, "")
	raised := a.ask(changeOf("gentle", 0, 800_000, nil), "")
	a.wantOutcome(added, Outcome{ReplacedBy: raised})
}
