package state

import (
	"net/netip"
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

var someTime = calendar.Period{From: 1_800_000_000, Until: 1_800_000_000}

func TestOnlyASavedRequestIsEverEnforced(t *testing.T) {
	a := newAsked(t)
	a.reclaimAll()
	update := a.Revision
	refused := []uint64{
		update,
		a.ask(Request{Kind: SetCap, Watts: 1}, UnderFloors),
		a.ask(Request{Kind: SetCap, Watts: 1, Denied: "a viewer"}, Denied),
		a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: -1, Now: someTime}, Invalid),
		a.ask(Request{Kind: StartJob, Name: "7", Nodes: "unknown"}, NotFound),
	}
	started := a.ask(Request{Kind: StartJob, Name: "7", Nodes: "n001"}, "")
	for _, revision := range refused {
		a.wantOutcome(revision, Outcome{Unsaved: true})
	}
	a.wantOutcome(started, enforced)
	for range maxNotices {
		a.ask(Request{Kind: EndJob, Name: "7"}, "")
	}
	a.wantOutcome(refused[len(refused)-1], Outcome{Forgotten: true})
}

func TestADeviceThatIgnoresItsGrantsHoldsUpOnlyWhatIsStillUnderWay(t *testing.T) {
	for _, r := range []Request{
		{Kind: SetCap, Watts: 900_000},
		{Kind: SetLimit, Name: "rack", Watts: 1500},
		{Kind: AddLimit, Name: "heat", Watts: 900_000, Now: someTime},
		{Kind: SetLoad, Name: "cooling", Watts: 1000, Now: someTime},
		{Kind: SetHardware, Nodes: "n001", Max: 200},
		{Kind: SetFloor, Nodes: "n001", Watts: 150},
	} {
		t.Run(string(r.Kind), func(t *testing.T) {
			a := newAsked(t)
			a.ask(Request{Kind: AddCircuit, Name: "rack", Nodes: "n[001-008]", Watts: 1000}, "")
			a.lease(a.Circuit("rack"), 0, 0)
			overdraw := Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}}
			a.tell(overdraw)
			a = a.restored()
			change := a.ask(r, "")
			elsewhere := a.ask(Request{Kind: AddCircuit, Name: "other", Nodes: "n[009-016]", Watts: 1000}, "")
			a.confirm("n001")
			a.wantOutcome(change, underWay)
			a.wantOutcome(elsewhere, enforced)
			a.tell(Update{Overdraws: []Overdraw{{Node: "n001"}}})
			a.confirm("n001")
			a.wantOutcome(change, enforced)
			a.tell(overdraw)
			a.wantOutcome(change, enforced)
		})
	}
}

func TestAMetersNextReadingDoesNotReplaceANewFallback(t *testing.T) {
	a := newAsked(t)
	load := func(watts power.Watts, terms LoadTerms) uint64 {
		return a.ask(Request{Kind: SetLoad, Name: "cooling", Watts: watts, Terms: terms, Now: someTime}, "")
	}
	load(2000, LoadTerms{TTL: new(int64(60)), Fallback: new(power.Watts(3000))})
	a.leaseAll()
	overtaken := load(2100, LoadTerms{Fallback: new(power.Watts(5000))})
	if was := a.History[len(a.History)-1].Was; was != "2kW, falling back to 3kW after 1m0s" {
		t.Errorf("it was %q", was)
	}
	raised := load(2100, LoadTerms{Fallback: new(power.Watts(7000))})
	higher, lower := load(2200, LoadTerms{}), load(2050, LoadTerms{})
	a.wantOutcome(raised, underWay)
	a.reclaimAll()
	a.wantOutcome(overtaken, Outcome{ReplacedBy: raised})
	a.wantOutcome(raised, enforced)
	a.wantOutcome(higher, Outcome{ReplacedBy: lower})
}

func TestOtherMetersReadingsReplaceNoLoad(t *testing.T) {
	a := newAsked(t)
	read := func(load string) uint64 {
		return a.ask(Request{Kind: SetLoad, Name: load, Watts: 1000, Now: someTime}, "")
	}
	read("cooling")
	a.leaseAll()
	pumps, first := read("pumps"), read("cooling")
	for range 2 * maxOutcomes {
		read("cooling")
	}
	a.wantOutcome(pumps, underWay)
	a.wantOutcome(first, Outcome{Forgotten: true})
	if unmet := len(a.Schedule.Outcomes.Unmet); unmet > maxOutcomes {
		t.Errorf("%d readings are kept", unmet)
	}
	a.reclaimAll()
	a.wantOutcome(pumps, enforced)
}

func TestALimitIsNotReplacedByTheRiseOfItsOwnRamp(t *testing.T) {
	a := newAsked(t)
	a.leaseAll()
	const day, hour = 24 * 60 * 60, 60 * 60
	now := int64(20_000*day + 2*hour + 60)
	night := a.ask(Request{
		Kind: AddLimit, Name: "night", Watts: 100_000, Ramp: 6000, Now: calendar.Period{From: now, Until: now},
		Times: &Times{From: now - day, Daily: &calendar.Hours{Start: hour, End: 2 * hour}, Offsets: calendar.Offsets{{}}},
	}, "")
	a.tell(Update{Now: calendar.Period{From: now + 5, Until: now + 5}})
	a.wantOutcome(night, underWay)
	a.reclaimAll()
	a.wantOutcome(night, enforced)
}

func TestAReadingWaitsForTheSensorsThroughASnapshot(t *testing.T) {
	a := newAsked(t)
	a.tell(Update{Unproven: a.Revision})
	first, second := a.ask(readingOf("a", 500, 0), ""), a.ask(readingOf("b", 1000, 1), "")
	a = a.restored()
	a.tell(Update{Unproven: second})
	a.wantOutcome(first, Outcome{Enforced: true})
	a.wantOutcome(second, Outcome{})
}

func TestASecondMachineThatIgnoresItsFloorIsMadeRoomFor(t *testing.T) {
	a := newAsked(t)
	for id := range uint64(2) {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), 1)
		a.hear(Announcement{Node: "n001", Addr: addr, Floor: 100, Hardware: datasheet.Hardware{ID: id + 1, Sheet: *a.Node("n001").Sheet}})
	}
	before := a.Headroom()
	a.tell(Update{Strays: []StrayOverdraw{{Node: "n001", ID: 2, Draw: 300}}})
	if a = a.restored(); a.Headroom() != before-200 || a.Node("n001").Overdraw != 0 {
		t.Errorf("the headroom went from %v to %v", before, a.Headroom())
	}
}
