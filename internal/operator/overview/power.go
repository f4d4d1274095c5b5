package overview

import (
	"cmp"
	"fmt"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/draws"
)

const day = 24 * time.Hour

// DrawTerms returns what the draw is held against now.
func (s *Summary) DrawTerms(circuits map[string]draws.Circuit) drawlog.Terms {
	u, watched := s.Usage(), s.enforcement.Watched() > 0
	t := drawlog.Terms{At: s.AgreedTime().UnixMilli(), Doubt: s.doubt()}
	for l := range s.Schedule.Counted() {
		t.CircuitLoads = addTable(t.CircuitLoads, l, l.Silent(s.present()))
		t.LoadsRead = max(t.LoadsRead, l.LastReading.Taken)
		watts := l.WithoutMargin(s.present()) // the ceiling makes room for a fallback before that is due
		if s.CannotDeliver(watts) {
			t.LoadUnknown = true
		} else if t.Loads += watts; l.Silent(s.present()) {
			t.UnreadLoads += watts
		}
	}
	if t.Rough = s.Recovering && u.UnmeasuredW > 0; t.Rough {
		return t
	}
	t.Bounds = map[string]power.Watts{"": power.Watts(u.SettingW) + s.Excess + t.Loads}
	if watched { // Settings do not bound what watched nodes draw.
		t.Bounds[""] = max(t.Bounds[""], power.Watts(u.DrawW)+t.Loads)
	}
	for name, c := range circuits {
		if t.Bounds[name] = c.Bound; !watched && s.Excess == 0 { // Its parts' settings are of different ages, and may have the same watts twice.
			t.Bounds[name] = min(c.Bound, c.Allowed)
		}
		if load := t.CircuitLoads[name]; t.Bounds[name] > 0 {
			t.Bounds[name] += load.Measured + load.Unmeasured
		}
	}
	return t
}

// PlanSteps divides the time that a query asks for, and fills in its step.
func PlanSteps(q *api.PowerQuery, now time.Time) (*drawlog.Steps, error) {
	zone, err := calendar.Location(q.Zone)
	until := now
	if !q.Until.IsZero() && q.Until.Before(now) {
		until = q.Until
	}
	since := cmp.Or(q.Since, until.Add(-time.Hour))
	step := cmp.Or(time.Duration(q.StepS)*time.Second, roundStep(until.Sub(since)))
	switch {
	case err != nil:
		return nil, err
	case since.After(now):
		return nil, fmt.Errorf("the start, %s, is still to come", calendar.Format(since.In(zone)))
	case !since.Before(until):
		return nil, fmt.Errorf("the start, %s, is not before the end, %s", calendar.Format(since.In(zone)), calendar.Format(until.In(zone)))
	case step%time.Minute != 0:
		return nil, fmt.Errorf("the draw is kept by the minute, so a step cannot be %v", step)
	case until.Sub(since)/step >= api.MaxSteps || since.Year() < 2000:
		return nil, fmt.Errorf("steps of %v since %s are more than %d, or begin before 2000; give a longer step or a shorter time", step, calendar.Format(since.In(zone)), api.MaxSteps)
	}
	q.StepS = int64(step / time.Second)
	edges := edgesOf(since.In(zone), until, step)
	edges[0] = max(edges[0], since.Truncate(time.Minute).UnixMilli())
	return drawlog.NewSteps(edges...), nil
}

func roundStep(whole time.Duration) time.Duration {
	for _, step := range []time.Duration{time.Minute, 5 * time.Minute, 15 * time.Minute, time.Hour} {
		if whole/step <= 100 {
			return step
		}
	}
	return day
}

// edgesOf counts steps from the midnight before since. Steps of whole days keep to midnight through summer time.
func edgesOf(since, until time.Time, step time.Duration) (edges []int64) {
	midnight := time.Date(since.Year(), since.Month(), since.Day(), 0, 0, 0, 0, since.Location())
	edge, next := midnight.Add(since.Sub(midnight).Truncate(step)), func(t time.Time) time.Time { return t.Add(step) }
	if step%day == 0 {
		edge, next = midnight, func(t time.Time) time.Time { return t.AddDate(0, 0, int(step/day)) }
	}
	for ; edge.Before(until); edge = next(edge) {
		edges = append(edges, edge.UnixMilli())
	}
	return append(edges, until.Add(time.Minute-1).Truncate(time.Minute).UnixMilli())
}

// DescribePower leaves out the time before the oldest sample, and ends the last step where the record does. Both are dates.
func DescribePower(q api.PowerQuery, steps *drawlog.Steps, oldest, end int64) api.PowerReport {
	report := api.PowerReport{StepS: q.StepS, Oldest: fromMillis(oldest), Steps: []api.PowerStep{}}
	var total drawlog.Span
	for i, span := range steps.Spans {
		if from, until := max(steps.Edges[i], oldest), min(steps.Edges[i+1], end); oldest != 0 && until > from {
			report.Steps = append(report.Steps, describeStep(span, from, until))
			total.Add(span)
		}
	}
	if n := len(report.Steps); n > 0 {
		report.Total = new(describeStep(total, report.Steps[0].From.UnixMilli(), report.Steps[n-1].Until.UnixMilli()))
	}
	return report
}

func describeStep(span drawlog.Span, from, until int64) api.PowerStep {
	return api.PowerStep{
		Period: api.Period{From: fromMillis(from), Until: fromMillis(until)}, Drawn: describeDrawn(span, until-from),
		LowestCeilingW: unlessZero(span.LowestCeiling), HighestCeilingW: unlessZero(span.HighestCeiling),
	}
}

func describeDrawn(span drawlog.Span, millis int64) api.Drawn {
	drawn := api.Drawn{UnmeasuredS: seconds(max(millis-span.Millis, 0))}
	if span.Millis > 0 {
		drawn.MeanW, drawn.PeakW, drawn.EnergyJ = new(int64(span.Mean())), new(int64(max(span.Peak, span.Mean()))), &span.Joules
	}
	return drawn
}

func unlessZero(w power.Watts) *int64 {
	if w == 0 {
		return nil
	}
	return new(int64(w))
}

// AddMachine gives a report of usage what the whole machine drew in its days, of which the record covers some milliseconds.
func AddMachine(report *api.UsageReport, span drawlog.Span, millis int64) {
	if span.Millis > 0 {
		report.MachineJ, report.MachineUnmeasuredS = &span.Joules, describeDrawn(span, millis).UnmeasuredS
		report.OutsideJobsJ = new(span.Joules - *cmp.Or(report.Total().EnergyJ, new(int64)))
	}
}
