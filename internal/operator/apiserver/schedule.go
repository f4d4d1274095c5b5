package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

func (s *server) registerSchedule() {
	post(s, "/v1/limits/add", state.AddLimit, "Hold the machine or a circuit under a named limit for some time", func(in *api.AddLimit, r *state.Request) {
		r.Name, r.Circuit = in.Name, in.Circuit
		fillLimit(&in.LimitTerms, r)
	})
	post(s, "/v1/limits/set", state.ChangeLimit, "Change a named limit, with no gap", func(in *api.ChangeLimit, r *state.Request) {
		r.Name = in.Name
		if fillLimit(&in.LimitTerms, r); in.Forever {
			r.Times.Until = calendar.Forever
		}
	})
	post(s, "/v1/limits/remove", state.RemoveLimit, "End a named limit", func(in *api.RemoveLimit, r *state.Request) {
		r.Name = in.Name
	})
	post(s, "/v1/limits/confirm", state.ConfirmLimits, "Say that the limits and loads are right after a recovery", func(*api.ConfirmLimits, *state.Request) {})
	post(s, "/v1/loads/set", state.SetLoad, "Give a meter's reading of another load on the feed", overview.FillLoad)
	post(s, "/v1/loads/remove", state.RemoveLoad, "Forget a load", func(in *api.RemoveLoad, r *state.Request) {
		r.Name = in.Name
	})
	post(s, "/v1/ramp", state.SetRamp, "Bound how fast the machine's draw may rise", func(in *api.SetRamp, r *state.Request) {
		r.Ramp, r.Band = power.Rate(in.RampWPerMin), power.Watts(in.BandW)
	})
}

// fillLimit rounds times outwards to whole seconds. It skips what Check refuses, since a denied request is recorded unchecked.
func fillLimit(in *api.LimitTerms, r *state.Request) {
	t := &state.Times{For: in.ForS}
	r.Watts, r.Ramp, r.Times = power.Watts(in.LimitW), power.Rate(in.RampWPerMin), t
	if !in.From.IsZero() {
		t.From = in.From.Unix()
	}
	if !in.Until.IsZero() {
		t.Until = in.Until.Add(time.Second - 1).Unix()
	}
	location, err := calendar.Location(in.Zone)
	if err != nil {
		return
	}
	t.Zone = in.Zone
	if t.Daily, _ = in.Hours(); t.Daily != nil || r.Kind == state.ChangeLimit && t.Zone != "" { // the limit may have hours already
		t.Offsets = calendar.OffsetsOf(location)
	}
}

// moveEndsWithHours gives a limit's new hours or zone to its first day and its last night too, if it had those whole.
func (s *server) moveEndsWithHours(ctx context.Context, r *state.Request) error {
	if r.Kind != state.ChangeLimit || r.Times.Daily == nil && r.Times.Zone == "" {
		return nil
	}
	seen, err := s.confirmed.fresh(ctx)
	if err != nil {
		return err
	}
	sc := &seen.Schedule
	old, _ := sc.Limit(r.Name)
	l, _ := sc.LimitAfter(r)
	if l.Daily == nil {
		return nil
	}
	oldHours := cmp.Or(old.Daily, &calendar.Hours{})
	oldZone, oldErr := calendar.Location(old.Zone)
	zone, err := calendar.Location(l.Zone)
	if err := cmp.Or(oldErr, err); err != nil {
		return err
	}
	if r.Times.From == 0 && old.Daily != nil && old.From > sc.Now.Until && old.From == old.Daily.StartOn(old.From, old.Offsets) {
		year, month, day := time.Unix(old.From, 0).In(oldZone).Date()
		r.Times.From = l.Daily.StartOn(time.Date(year, month, day, 12, 0, 0, 0, zone).Unix(), l.Offsets)
		if first, found := l.Next(old.From); found { // hours that now begin the night before still hold on that morning
			r.Times.From = min(r.Times.From, max(first.From, old.From))
		}
	}
	if l.Until != old.Until || old.Until == calendar.Forever {
		return nil
	}
	year, month, day := time.Unix(old.Until, 0).In(oldZone).Date()
	midnightIn := func(zone *time.Location) time.Time { return time.Date(year, month, day, 0, 0, 0, 0, zone) }
	if oldHours.EndOfNight(midnightIn(oldZone)).Unix() == old.Until {
		r.Times.Until = cmp.Or(r.Times.Until, l.Daily.EndOfNight(midnightIn(zone)).Unix())
	}
	return nil
}

// costOfRamp returns "" if the readings cannot be had, since the ramp may be saved already.
func (s *server) costOfRamp(ctx context.Context, r *state.Request) (note string) {
	_ = s.withDetail(ctx, func(d *detail) error {
		note = d.CostOfRamp(r.Ramp, r.Band)
		return nil
	})
	return note
}

func (s *server) limits(ctx context.Context, _ *none) (*answer[api.Limits], error) {
	summary, err := s.summary(ctx)
	if err != nil {
		return nil, err
	}
	status := summary.described()
	list := api.Limits{Cap: status.Cap, Schedule: status.Schedule}
	if c := callerOf(ctx); c.Role == api.RoleGrid {
		others := func(l api.NamedLimit) bool { return l.Actor != c.Name }
		list.Schedule = api.Schedule{Limits: slices.DeleteFunc(slices.Clone(list.Limits), others), Loads: []api.Load{}}
		list.OwnOnly = true
	}
	return encode(list), nil
}

func collectSchedule(out emitter, s api.Status) {
	gauge(out, "ceiling_watts", "The lowest of the cap and the limits in effect, less other loads.", s.CeilingW)
	gauge(out, "ramp_watts_per_minute", "How fast the machine's draw may rise, or 0 for no bound.", s.RampWPerMin)
	gauge(out, "ramp_band_watts", "By how much the draw may rise beyond the ramp's rate, in any period.", s.BandW)
	flag(out, "ramp_binds", "Whether the ramp holds nodes back.", s.Ramping)
	if q := s.HighestQuarter; q != nil {
		gauge(out, "meter_highest_quarter_watts", "The highest mean of a quarter hour at the feed's meter, in the last 30 days.", q.MeanW)
	}
	for _, l := range s.Limits {
		gauge(out, "limit_watts", "A named limit, in effect or still to come.", l.LimitW, "limit", l.Name)
		flag(out, "limit_binds", "Whether a named limit is under the cap, or its circuit's own limit, and all others.", l.Binds, "limit", l.Name)
		if !l.From.IsZero() {
			gauge(out, "limit_start_timestamp_seconds", "The start of a named limit's present or next period.", l.From.Unix(), "limit", l.Name)
		}
	}
	for _, l := range s.Loads {
		gauge(out, "load_watts", "What is taken off the cap for another load.", l.LoadW, "load", l.Name)
		flag(out, "load_silent", "Whether a load's meter has gone quiet.", l.Silent, "load", l.Name)
		if l.Meter.HasReading() && !l.Silent {
			gauge(out, "meter_watts", "A meter's last reading that was believed.", l.Meter.ReadingW, "load", l.Name)
			gauge(out, "meter_other_watts", "That less the nodes' draw at the time, with no margin.", l.Meter.OtherW, "load", l.Name)
		}
	}
}
