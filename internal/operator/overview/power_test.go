package overview

import (
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

func TestStepsOfADayKeepToMidnightThroughSummerTime(t *testing.T) {
	q := api.PowerQuery{Since: time.Date(2027, 3, 27, 23, 0, 0, 0, time.UTC), StepS: 86_400, Zone: "Europe/Berlin"}
	steps, err := PlanSteps(&q, q.Since.Add(2*day))
	if err != nil || len(steps.Spans) != 3 || steps.Edges[1]-steps.Edges[0] != (23*time.Hour).Milliseconds() {
		t.Errorf("the steps are %+v: %v", steps, err)
	}
}

func TestADailyLimitHasAPeriodForEachDayAndADayWithNoLeaderIsUnmeasured(t *testing.T) {
	first := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	hours, _ := calendar.ParseHours("12:00-12:10")
	var s Summary
	s.Cap = 200
	s.Schedule.Limits = []state.NamedLimit{{Name: "noon", Watts: 100, Times: state.Times{From: first.Unix(), Until: calendar.Forever, Daily: &hours, Offsets: calendar.OffsetsOf(time.UTC)}}}
	var log drawlog.Log
	for _, date := range []time.Time{first, first.Add(2 * day)} {
		var recorder drawlog.Recorder
		for second := int64(11*3600 + 55*60); second < 12*3600+15*60; second++ {
			at := date.Unix() + second
			s.Schedule.Window = calendar.Period{From: at - 1, Until: at + 8}
			draw := min(s.Cap, s.Schedule.Limits[0].Lowest(s.Schedule.Window))
			recorder.Note(drawlog.Terms{At: 1000 * at})
			recorder.Add(drawlog.Second{Number: at, From: 1000 * at, Sums: map[string]wire.Sum{"": {Measured: draw}}}, s.LimitsSince)
		}
		log.Apply(recorder.Take(), func() { log.Close(1) })
	}
	periods := s.DescribeLimitPeriods(api.LimitQuery{Limit: 9}, "", log.Tallies, log.KnownSince, log.Until, log.Until).Periods
	if len(periods) != 4 || periods[0].State != api.LimitComing || periods[2].UnmeasuredS != 600 || !periods[2].Met.IsZero() {
		t.Fatalf("the periods are %+v", periods)
	}
	for _, p := range []api.LimitPeriod{periods[1], periods[3]} {
		if *p.BeforeW != 200 || *p.PeakW != 100 || !p.Met.Equal(p.From) || p.OverS+p.UnmeasuredS != 0 {
			t.Errorf("a period is %+v, with %d W before", p, *p.BeforeW)
		}
	}
}

func TestTheFirstStepBeginsWhenItWasAskedTo(t *testing.T) {
	for _, step := range []int64{900, 3600, 86_400} {
		q := api.PowerQuery{Since: time.Date(2027, 1, 4, 14, 7, 0, 0, time.UTC), StepS: step, Zone: "UTC"}
		steps, err := PlanSteps(&q, q.Since.Add(2*day))
		if err != nil || steps.Edges[0] != q.Since.UnixMilli() || steps.Edges[1]%(1000*step) != 0 {
			t.Errorf("steps of %d s begin at %v: %v", step, steps.Edges[:2], err)
		}
	}
}
