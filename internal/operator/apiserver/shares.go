package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// baseline is something that a limit may be a share of.
type baseline struct {
	watts power.Watts
	words string
}

// takeShare turns a limit that is asked for as less than something into watts, which then stay fixed.
// It returns a note if a share of the cap cuts the draw by much less than the caller may think.
func (s *server) takeShare(ctx context.Context, in *api.LimitTerms, r *state.Request) (note string, _ error) {
	of, draw := baseline{power.Watts(in.OfW), "a baseline"}, baseline{}
	if in.OfW == 0 {
		var err error
		if of, draw, err = s.baselines(ctx, r); err != nil {
			return "", err
		}
	}
	if in.Of == api.OfDraw {
		of = draw
	}
	less, amount := power.Watts(in.LessW), power.Watts(in.LessW).String()
	if in.LessPct != 0 {
		less, amount = power.Watts(math.Round(float64(of.watts)*in.LessPct/100)), fmt.Sprintf("%v%%", in.LessPct)
	}
	r.Watts, r.Share = of.watts-less, fmt.Sprintf("%s under %s of %v", amount, of.words, of.watts)
	if r.Watts <= 0 {
		return "", problemf(api.CodeRefused, "%s leaves nothing", r.Share)
	}
	if in.Of == "" && in.OfW == 0 && of.watts-draw.watts > less/4 {
		note = fmt.Sprintf("that is %s, and %s is only %v; to take it off the draw, say --of draw", r.Share, draw.words, draw.watts.Round())
	}
	return note, nil
}

// baselines returns the cap and the draw of the machine, or else the own limit and the draw of the circuit that the request's limit is on.
func (s *server) baselines(ctx context.Context, r *state.Request) (limit, draw baseline, err error) {
	c := callerOf(ctx)
	if c.seen, err = s.confirmed.fresh(ctx); err != nil {
		return limit, draw, err
	}
	if l, _ := c.seen.Schedule.LimitAfter(r); l.Circuit != "" {
		err = s.withDetail(ctx, func(d *detail) error {
			list, found := d.Circuits(l.Circuit)
			if !found {
				return noSuchCircuit(l.Circuit)
			}
			limit = baseline{power.Watts(list.Circuits[0].LimitW), "the circuit's limit"}
			draw = baseline{power.Watts(list.Circuits[0].DrawW), "the circuit's draw"}
			return nil
		})
		return limit, draw, err
	}
	summary, err := s.summary(ctx)
	if err != nil {
		return limit, draw, err
	}
	draw = baseline{power.Watts(summary.described().DrawW), "the draw"}
	if loads := c.seen.Schedule.Loaded; loads != 0 {
		draw = baseline{draw.watts + loads, "the draw with other loads"}
	}
	return baseline{cmp.Or(c.seen.CapNow(), c.seen.FormerCap), "the cap"}, draw, nil
}

func noSuchCircuit(name string) *api.Problem {
	return problemf(api.CodeNotFound, "no circuit is named %q; `wattlease circuit list` shows them", name)
}
