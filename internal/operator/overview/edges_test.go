package overview

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

const aMidnight = 20_000 * 86_400

func TestADailyLimitIsPreviewedWhenItFirstBinds(t *testing.T) {
	d, now := crowded("1", "2", "3"), calendar.Period{From: aMidnight, Until: aMidnight}
	d.Schedule.Limits = []state.NamedLimit{{Name: "heat", Watts: 45_000, Times: state.Times{From: aMidnight, Until: aMidnight + 30*86_400}}}
	d.Schedule = d.Schedule.During(now)
	nights := &state.Times{Daily: &calendar.Hours{Start: 3600, End: 7200}, Offsets: calendar.OffsetsOf(time.UTC)}
	p := d.Preview(&state.Request{Kind: state.AddLimit, Name: "nights", Watts: 48_000, Times: nights, Now: now}, nil)
	if len(p.Effects) != 3 || p.At.Unix() != aMidnight+30*86_400+3600 {
		t.Errorf("got %+v", p)
	}
}

func TestAProofCountsAFallbackOnlyOnceItIsDue(t *testing.T) {
	for at, want := range map[int64]power.Watts{95: 10_000, 100: 50_000} {
		var s Summary
		s.Schedule.Loads = []state.Load{{Name: "cooling", Watts: 10_000, TTL: 45, Fallback: 50_000, Due: 100}}
		s.Schedule.Now, s.Schedule.Window = calendar.Period{From: at, Until: at + 1}, calendar.Period{From: at - 1, Until: at + 10}
		s.Schedule.Loaded = 50_000
		if got := s.DrawTerms(nil).Loads; got != want {
			t.Errorf("after %d s the loads are %v", at, got)
		}
	}
}

func TestAChangedLimitKeepsItsDrawBefore(t *testing.T) {
	var s Stamp
	for i := range int64(3) {
		s.Schedule.Ended = append(s.Schedule.Ended, state.NamedLimit{Name: "dr", Watts: 100 - power.Watts(i), Times: state.Times{From: 100 * (i + 1), Until: 100 * (i + 2)}})
	}
	tallies := []drawlog.Tally{{Name: "dr", From: 100_000, Until: 200_000, Before: 200}}
	if got := s.DescribeLimitPeriods(api.LimitQuery{Limit: 1}, "", tallies, 1, 500_000, 500_000).Periods[0].BeforeW; got == nil || *got != 200 {
		t.Errorf("got %v", got)
	}
}

func TestWhyNamesAFloorAboveAJobsMaximum(t *testing.T) {
	d := crowded("1", "2", "3")
	for i := range 10 {
		d.members[i].floor, d.members[i].job.Range.Max = 2000, 1500
	}
	if why, err := d.Why("1", ""); err != nil || !strings.Contains(why.Limits[0].Text, "at its floor") {
		t.Errorf("got %+v, %v", why, err)
	}
}

func TestAPreviewLeavesRoomForAStraysOverdrawInItsCircuit(t *testing.T) {
	d, rack := crowded("1", "2", "3"), &state.Circuit{ListedCircuit: state.ListedCircuit{Name: "rack"}}
	d = &Detail{Summary: d.Summary, members: d.members, sent: d.sent}
	for i := range 10 {
		d.members[i].circuit = rack
	}
	d.Cap, d.overdraws = 100_000, state.Overdraws{Machines: 1, SetAside: 2000}
	d.circuitCopies = []circuit{{original: rack, own: 40_000, limit: 40_000, lowest: 11_000, overdraws: d.overdraws}}
	d.Finish(nil)
	expectAfter(t, d, state.Request{Kind: state.SetLimit, Name: "rack", Watts: 20_000}, map[string]int64{"1": 17_000})
}

func TestAJobDoesNotFitNodesThatCouldNotBeSwitchedOn(t *testing.T) {
	for limit, fits := range map[power.Watts]bool{31_000: true, 30_999: false} {
		d := crowded("1", "2", "3")
		d = &Detail{Summary: d.Summary, members: d.members, sent: d.sent}
		d.off = []member{{name: "off", floor: 1000, limits: d.members[0].limits, outsider: &outsider{state: api.NodeOff}}}
		d.Cap, d.Schedule.Limits = 100_000, []state.NamedLimit{{Name: "later", Watts: limit, Times: state.Times{From: aMidnight, Until: calendar.Forever}}}
		d.Finish(nil)
		if check, err := d.CheckJob([]string{"off"}, 2000, power.Normal, 3600); err != nil || check.Fits != fits {
			t.Errorf("before a limit of %v: got %+v, %v", limit, check, err)
		}
	}
}

func TestMoreHoursOfAHiddenLimitArePreviewedWhenTheyFirstBind(t *testing.T) {
	d, now := crowded("1", "2", "3"), calendar.Period{From: aMidnight, Until: aMidnight}
	nights := state.Times{From: aMidnight, Until: calendar.Forever, Daily: &calendar.Hours{Start: 3600, End: 7200}, Offsets: calendar.OffsetsOf(time.UTC)}
	d.Schedule.Limits = []state.NamedLimit{
		{Name: "heat", Watts: 45_000, Times: state.Times{From: aMidnight, Until: aMidnight + 30*86_400}}, {Name: "nights", Watts: 48_000, Times: nights},
	}
	d.Schedule = d.Schedule.During(now)
	p := d.Preview(&state.Request{Kind: state.ChangeLimit, Name: "nights", Times: &state.Times{Daily: &calendar.Hours{Start: 3600, End: 10_800}}, Now: now}, nil)
	if len(p.Effects) != 3 || p.At.Unix() != aMidnight+30*86_400+7200 {
		t.Errorf("got %+v", p)
	}
}

func TestAJobCheckPlaysOnlyTheLimitsThatMayBeItsWorst(t *testing.T) {
	d := crowded("1", "2", "3")
	own := &state.Circuit{ListedCircuit: state.ListedCircuit{Name: "own"}}
	limit := func(hour int64, circuit string, watts power.Watts) {
		times := state.Times{From: aMidnight + 3600*hour, Until: aMidnight + 3600*hour + 600}
		d.Schedule.Limits = append(d.Schedule.Limits, state.NamedLimit{Name: fmt.Sprint(hour), Circuit: circuit, Watts: watts, Times: times})
	}
	for i, watts := range []power.Watts{50_000, 45_000, 55_000, 45_000} {
		limit(int64(1+i), "", watts)
	}
	limit(5, "other", 10_000)
	limit(6, "own", 10_000)
	d.Schedule = d.Schedule.During(calendar.Period{From: aMidnight, Until: aMidnight})
	d.Schedule.Now = d.Schedule.Window
	var hours []int64
	for _, then := range d.hardestFor(group{{circuit: own}}, d.comingLows(86_400)) {
		hours = append(hours, (then.Schedule.Window.From-aMidnight)/3600)
	}
	if !slices.Equal(hours, []int64{2, 6}) {
		t.Errorf("it plays the hours %v", hours)
	}
	check, err := d.CheckJob([]string{d.members[0].name}, 3000, power.Normal, 86_400)
	if err != nil || check.Coming == nil || check.Coming.From.Unix() != aMidnight+2*3600 {
		t.Errorf("got %+v, %v", check, err)
	}
}
