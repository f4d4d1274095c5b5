package apiserver

import (
	"context"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

func (s *server) registerSchedule() {
	post(s, addLimitPath, state.AddLimit, "Hold the machine under a named limit for some time", capSetters, func(in *api.AddLimit, r *state.Request) {
		r.Name, r.Watts, r.Ramp, r.Times = in.Name, power.Watts(in.LimitW), power.Rate(in.RampWPerMin), timesOf(in)
	})
	post(s, "/v1/limits/remove", state.RemoveLimit, "End a named limit", operators, func(in *api.RemoveLimit, r *state.Request) {
		r.Name = in.Name
	})
	post(s, "/v1/limits/confirm", state.ConfirmLimits, "Say that the limits and loads are right after a recovery", operators, func(*api.ConfirmLimits, *state.Request) {})
	post(s, "/v1/loads/set", state.SetLoad, "Give a meter's reading of another load on the feed", meters, func(in *api.SetLoad, r *state.Request) {
		r.Name, r.Watts, r.Terms = in.Name, power.Watts(in.LoadW), state.LoadTerms{TTL: in.TTLS, Fallback: (*power.Watts)(in.FallbackW)}
	})
	post(s, "/v1/loads/remove", state.RemoveLoad, "Forget a load", operators, func(in *api.RemoveLoad, r *state.Request) {
		r.Name = in.Name
	})
	post(s, "/v1/ramp", state.SetRamp, "Bound how fast the machine's draw may rise", operators, func(in *api.SetRamp, r *state.Request) {
		r.Ramp = power.Rate(in.RampWPerMin)
	})
}

// timesOf rounds outwards to whole seconds. It returns nil for a request that fails its Check.
func timesOf(in *api.AddLimit) *state.Times {
	if in.Check() != nil {
		return nil
	}
	t := &state.Times{For: in.ForS, Zone: in.Zone}
	if !in.From.IsZero() {
		t.From = in.From.Unix()
	}
	if !in.Until.IsZero() {
		t.Until = in.Until.Add(time.Second - 1).Unix()
	}
	if in.Daily != "" {
		hours, _ := calendar.ParseHours(in.Daily)
		location, _ := calendar.Location(in.Zone)
		t.Daily, t.Offsets = &hours, calendar.OffsetsOf(location)
	}
	return t
}

func (s *server) limits(ctx context.Context, _ *none) (*answer[api.Limits], error) {
	summary, err := s.summary(ctx)
	if err != nil {
		return nil, err
	}
	status := summary.described()
	return encode(api.Limits{Cap: status.Cap, Schedule: status.Schedule}), nil
}

func collectSchedule(out emitter, s api.Status) {
	gauge(out, "ceiling_watts", "The lowest of the cap and the limits in effect, less other loads.", s.CeilingW)
	gauge(out, "ramp_watts_per_minute", "How fast the machine's draw may rise, or 0 for no bound.", s.RampWPerMin)
	flag(out, "ramp_binds", "Whether the ramp holds nodes back.", s.Ramping)
	for _, l := range s.Limits {
		gauge(out, "limit_watts", "A named limit, in effect or still to come.", l.LimitW, "limit", l.Name)
		flag(out, "limit_binds", "Whether a named limit is under the cap and all others.", l.Binds, "limit", l.Name)
		if !l.From.IsZero() {
			gauge(out, "limit_start_timestamp_seconds", "The start of a named limit's present or next period.", l.From.Unix(), "limit", l.Name)
		}
	}
	for _, l := range s.Loads {
		gauge(out, "load_watts", "What is taken off the cap for another load.", l.LoadW, "load", l.Name)
		flag(out, "load_silent", "Whether a load's meter has gone quiet.", l.Silent, "load", l.Name)
	}
}
