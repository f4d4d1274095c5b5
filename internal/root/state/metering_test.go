package state

import (
	"testing"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

func TestACapLeavesRoomForTheFallbackOfAReadersLoadAlone(t *testing.T) {
	for byReader, refusal := range map[bool]Code{false: "", true: UnderFloors} {
		a := newAsked(t)
		load := sentAt(0, 0, termsOf(30, 200))
		load.Meter.ByReader = byReader
		a.ask(load, "")
		a = a.restored()
		a.ask(Request{Kind: SetCap, Watts: a.Floors() + 200*power.Kilowatt}, "")
		a.ask(Request{Kind: SetCap, Watts: a.Floors() + 199*power.Kilowatt}, refusal)
	}
}

func TestOnlyTheFeedsMeterIsRecordedAndOnlyByARightClock(t *testing.T) {
	a := newAsked(t)
	for second, meter := range []Metered{{IncludesNodes: true, Watts: 1000}, {Watts: 5000}, {IncludesNodes: true}, {IncludesNodes: true, Watts: 9000}} {
		r := sentAt(int64(second), int64(second), termsOf(30, 200))
		r.Meter, r.At = meter, r.Now.From*1000+int64(second/3)*3_600_000
		r.Meter.Age, r.Meter.Stands = 3000, 1000
		a.ask(r, "")
	}
	if sum := a.restored().FeedLog.Sum(0, 1<<60)[0]; sum.Millis != 1000 || sum.Mean() != 1000 {
		t.Errorf("%+v", sum)
	}
}

func TestAReadersMarginIsNoPartOfTheDraw(t *testing.T) {
	l := Load{Watts: 900, TTL: 30, Due: 100, Fallback: 2000, Meter: Metered{ByReader: true, Watts: 5000, Other: 600}}
	if read, silent := l.WithoutMargin(calendar.Period{Until: 99}), l.WithoutMargin(calendar.Period{Until: 100}); read != 600 || silent != 2000 {
		t.Errorf("it draws %v, and %v once it is silent", read, silent)
	}
}

func TestASteadyMeterMayReadNothing(t *testing.T) {
	l := Load{Watts: 900, TTL: 30, Due: 100, Meter: Metered{ByReader: true, Stands: 4000}}
	if drawn := l.WithoutMargin(calendar.Period{Until: 99}); drawn != 0 {
		t.Errorf("it draws %v", drawn)
	}
}

func TestASitesCapLeavesRoomForItsHallsFallbacks(t *testing.T) {
	m := Machine{Schedule: Schedule{Loads: []Load{{Name: hallLoadPrefix + "east", Watts: 100, Fallback: 300}, {Name: "script", Watts: 10, Fallback: 50}}, Loaded: 110}}
	if loads := m.CapRoom(Lasting).Loads; loads != 310 {
		t.Errorf("a cap must leave %v", loads)
	}
}

func TestASitesMeterStandsForItsHallsLoads(t *testing.T) {
	for includesNodes, want := range map[bool][2]power.Watts{false: {1110, 2310}, true: {1010, 2010}} {
		var m Machine
		m.Schedule.Loads = []Load{
			{Name: "building", Watts: 1000, Fallback: 2000, Meter: Metered{ByReader: true, IncludesNodes: includesNodes}},
			{Name: hallLoadPrefix + "east", Watts: 100, Fallback: 300}, {Name: "script", Watts: 10},
		}
		m.Schedule.sum()
		if silent := m.CapRoom(Worst).Loads; m.Schedule.Loaded != want[0] || m.CapRoom(Lasting).Loads != want[1] || silent != want[1] {
			t.Errorf("the loads take %v, and at most %v or %v; want %v", m.Schedule.Loaded, m.CapRoom(Lasting).Loads, silent, want)
		}
	}
}
