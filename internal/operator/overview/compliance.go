package overview

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

// A schedule's times are seconds, and those of package drawlog are milliseconds.

// spellsSince returns the spells of all limits, but for those that had ended by a time.
func spellsSince(sc *state.Schedule, since int64) (spells []state.NamedLimit) {
	for _, l := range sc.Ended {
		if l.Until > since {
			spells = append(spells, l)
		}
	}
	present := state.Schedule{Limits: sc.Limits}
	for _, l := range sc.Limits {
		spells = append(spells, present.Spells(l.Name)...)
	}
	return spells
}

// LimitsSince returns the first period of each limit that had not ended by a date.
func (s *Summary) LimitsSince(date int64) (limits []drawlog.Limit) {
	for _, l := range spellsSince(&s.Schedule, date/1000) {
		times := l.Simplified()
		if p, found := times.Next(date / 1000); found {
			ahead := state.NamedLimit{Watts: l.Watts, Ramp: l.Ramp, Times: state.Times{From: p.From, Until: p.Until}}
			limits = append(limits, drawlog.Limit{
				Name: l.Name, Circuit: l.Circuit, Watts: l.Watts, From: p.From * 1000, Until: min(p.Until, calendar.Last) * 1000,
				Approaches: ahead.Lowest(s.Schedule.Window) < cmp.Or(s.ownLimits[l.Circuit], s.Cap),
			})
		}
	}
	return limits
}

// TolerancePct returns by how much the present sensors' readings may pass a limit and not count as over it.
func (s *Summary) TolerancePct() float64 {
	return math.Round(10_000*drawlog.Tolerance(s.capacity.doubt)) / 100
}

type limitPeriod struct {
	limit *state.NamedLimit
	calendar.Period
	heldSince int64 // before From, if a change of the limit began this period
}

// DescribeLimitPeriods takes the log's tallies, the date since which those are known, that at which the record ends, and the present.
// An empty actor is anyone.
func (s Stamp) DescribeLimitPeriods(q api.LimitQuery, actor string, tallies []drawlog.Tally, knownSince, end, now int64) api.LimitReport {
	var periods []limitPeriod
	since := cmp.Or(knownSince, end) / 1000
	for _, l := range spellsSince(&s.Schedule, since) {
		if cmp.Or(q.Name, l.Name) != l.Name || cmp.Or(actor, l.Actor) != l.Actor {
			continue
		}
		times := l.Simplified()
		for p, found := times.Next(since); found; p, found = times.Next(p.Until) {
			if periods = append(periods, limitPeriod{limit: &l, Period: p}); p.Until > end/1000 {
				break
			}
		}
	}
	slices.SortFunc(periods, func(a, b limitPeriod) int {
		return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(a.limit.Name, b.limit.Name))
	})
	joinPeriods(periods)
	byName := map[string][]drawlog.Tally{}
	for _, t := range tallies {
		byName[t.Name] = append(byName[t.Name], t)
	}
	report := api.LimitReport{Periods: []api.LimitPeriod{}, More: len(periods) > q.Limit}
	for _, p := range periods[:min(len(periods), q.Limit)] {
		report.Periods = append(report.Periods, p.describe(byName[p.limit.Name], end, now))
		s.addMeterToPeriod(&report.Periods[len(report.Periods)-1], end)
	}
	return report
}

// joinPeriods takes the newest first, and tells each since when its limit has held without a break.
func joinPeriods(periods []limitPeriod) {
	last := map[string]*limitPeriod{}
	for i := range slices.Backward(periods) {
		p := &periods[i]
		p.heldSince = p.From
		if before := last[p.limit.Name]; before != nil && before.Until == p.From && before.limit.Circuit == p.limit.Circuit {
			p.heldSince = before.heldSince
		}
		last[p.limit.Name] = p
	}
}

func (p limitPeriod) describe(tallies []drawlog.Tally, end, now int64) api.LimitPeriod {
	l, from, until := p.limit, p.From*1000, min(p.Until, calendar.Last)*1000
	var sum drawlog.Tally
	for _, t := range tallies {
		if from <= t.From && t.From < until {
			sum.Add(t)
		} else if p.heldSince*1000 <= t.From && t.From < from {
			sum.Before = cmp.Or(sum.Before, t.Before)
		}
	}
	if sum.Until > until {
		within := func(n int64) int64 {
			return int64(math.Round(float64(n) * float64(until-from) / float64(sum.Until-from)))
		}
		sum.Span.Millis, sum.Span.Joules, sum.Over = within(sum.Span.Millis), within(sum.Span.Joules), min(sum.Over, until-from)
	}
	d := api.LimitPeriod{
		Name: l.Name, Circuit: l.Circuit, LimitW: int64(l.Watts), Share: l.Share, Actor: cmp.Or(l.Editor, l.Actor), Reason: l.Reason,
		State: api.LimitInEffect, From: inZone(p.From, l.Zone), When: describePeriod(p.Period, l.Zone),
		Drawn: describeDrawn(sum.Span, min(until, end)-from), BeforeW: unlessZero(sum.Before),
		Met: fromMillis(sum.Met), PeakSinceMetW: unlessZero(sum.PeakSinceMet), OverS: seconds(sum.Over),
	}
	if p.Until != calendar.Forever {
		d.Until = inZone(p.Until, l.Zone)
	}
	if now < from {
		d.State = api.LimitComing
	} else if end >= until {
		d.State = api.LimitEnded
	}
	return d
}
