package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// baseline is something that a limit may be a share of.
type baseline struct {
	watts power.Watts
	words string

	unmeasured power.Watts // what silent nodes and meters count for beside a draw
}

// These are the words of the baselines that a later share follows down. Any other is kept.
const (
	capWords          = "the cap"
	circuitLimitWords = "the circuit's limit"
)

// keptBaseline reads the baseline of a limit's Share, or returns none. A draw is kept too, since the limit has cut the present one.
func keptBaseline(share string) baseline {
	_, of, _ := strings.Cut(share, " under ")
	words, figure, _ := strings.Cut(of, " of ")
	watts, err := power.Parse(figure)
	if err != nil {
		return baseline{}
	}
	return baseline{watts: watts, words: words}
}

// takeShare turns a limit that is asked for as less than something into watts, which then stay fixed.
// It returns a note if a share of the cap cuts the draw by much less than the caller may think.
func (s *server) takeShare(ctx context.Context, in *api.LimitTerms, r *state.Request) (note string, err error) {
	c := callerOf(ctx)
	if c.seen, err = s.confirmed.fresh(ctx); err != nil {
		return "", err
	}
	of, draw := baseline{watts: power.Watts(in.OfW), words: "a baseline"}, baseline{}
	if r.Kind == state.ChangeLimit && in.Of == "" && in.OfW == 0 {
		old, _ := c.seen.Schedule.Limit(r.Name)
		of = keptBaseline(old.Share)
	}
	if kept := of; kept.watts == 0 || kept.words == capWords || kept.words == circuitLimitWords {
		if of, draw, err = s.baselines(ctx, r); err != nil {
			return "", err
		}
		of.watts = min(of.watts, cmp.Or(kept.watts, of.watts))
	}
	if in.Of == api.OfDraw {
		of = draw
	}
	if of.words == capWords && c.seen.Cap == 0 {
		return "", problemf(api.CodeRefused, "no cap has been named yet; use `wattlease cap set` first, or give a figure with --of")
	}
	if of.unmeasured > 0 {
		note = fmt.Sprintf("%s of %v is only what is measured; silent nodes or meters count for %v more", of.words, of.watts, of.unmeasured)
	}
	if of.unmeasured > of.watts {
		return "", problemf(api.CodeRefused, "%s, so try again, or give a figure with --of", note)
	}
	less, amount := power.Watts(in.LessW), power.Watts(in.LessW).String()
	if in.LessPct != 0 {
		less, amount = power.Watts(math.Round(float64(of.watts)*in.LessPct/100)), fmt.Sprintf("%v%%", in.LessPct)
	}
	r.Watts, r.Share = of.watts-less, fmt.Sprintf("%s under %s of %v", amount, of.words, of.watts)
	if r.Watts <= 0 {
		return "", problemf(api.CodeRefused, "%s leaves nothing", r.Share)
	}
	if in.Of == "" && draw.words != "" && of.watts-draw.watts-draw.unmeasured > less/4 {
		note = fmt.Sprintf("that is %s, and %s is only %v; to take it off the draw, say --of draw", r.Share, draw.words, draw.watts.Round())
	}
	return note, nil
}

// baselines returns the cap and the draw of the machine, or else the own limit and the draw of the circuit that the request's limit is on.
func (s *server) baselines(ctx context.Context, r *state.Request) (limit, draw baseline, err error) {
	c := callerOf(ctx)
	if l, _ := c.seen.Schedule.LimitAfter(r); l.Circuit != "" {
		err = s.withDetail(ctx, func(d *detail) error {
			list, found := d.Circuits(l.Circuit)
			if !found {
				return noSuchCircuit(l.Circuit)
			}
			limit = baseline{watts: power.Watts(list.Circuits[0].LimitW), words: circuitLimitWords}
			draw = measured("the circuit's draw", list.Circuits[0].DrawW, list.Circuits[0].UnmeasuredW)
			for line, silent := range c.seen.Schedule.LinesOn(l.Circuit) {
				if watts, read := line.Drawn(silent); read {
					draw.watts += watts
				} else {
					draw.unmeasured += watts
				}
			}
			return nil
		})
		return limit, draw, err
	}
	summary, err := s.summary(ctx)
	if err != nil {
		return limit, draw, err
	}
	status, sc := summary.described(), &c.seen.Schedule
	draw = measured("the draw", status.DrawW, status.UnmeasuredW)
	if sc.Loaded != 0 {
		draw.words = "the draw with other loads"
	}
	for l := range sc.Counted() {
		counted := l.WithoutMargin(sc.Window)
		read := min(l.Watts, counted)
		if c.seen.CannotDeliver(read) {
			counted, read = c.seen.Feed, 0
		}
		draw.watts, draw.unmeasured = draw.watts+read, draw.unmeasured+counted-read
	}
	return baseline{watts: c.seen.CapNow(), words: capWords}, draw, nil
}

// measured leaves silent nodes out of a draw. They may be dead, and a share of their settings would then cut nothing.
func measured(words string, drawW, unmeasuredW int64) baseline {
	return baseline{watts: power.Watts(drawW - unmeasuredW), words: words, unmeasured: power.Watts(unmeasuredW)}
}

func noSuchCircuit(name string) *api.Problem {
	return problemf(api.CodeNotFound, "no circuit is named %q; `wattlease circuit list` shows them", name)
}
