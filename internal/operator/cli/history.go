package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// period holds the flags that pick a part of the past.
type period struct {
	Since string `placeholder:"TIME" help:"From then on: 12h, 7d, 'yesterday 22:00' or 2026-12-01."`
	Until string `placeholder:"TIME" help:"Before then. A day with no time is included."`
	Limit *int   `placeholder:"N" help:"Show at most the newest N. The default is 30, or all with --since."`
}

// parse leaves a time at zero if it is not given. most stands for all.
func (f period) parse(most int) (since, until time.Time, limit int, _ error) {
	now, limit := time.Now(), 30
	var sinceErr, untilErr error
	if f.Since != "" {
		since, sinceErr = calendar.ParsePast(f.Since, now)
		limit = most
	}
	if f.Until != "" {
		until, untilErr = calendar.ParseUntil(f.Until, now)
	}
	limit = *cmp.Or(f.Limit, &limit)
	err := cmp.Or(sinceErr, untilErr, calendar.CheckOffsets(time.Local, f.Since, f.Until))
	switch {
	case err != nil:
	case limit < 1:
		err = errors.New("--limit must be at least 1")
	case f.Until != "" && !until.After(since):
		err = fmt.Errorf("--until, %s, is not after --since, %s", calendar.Format(until), calendar.Format(since))
	}
	return since, until, limit, err
}

type historyCmd struct {
	common
	period
	Before uint64 `placeholder:"N" help:"Show only entries before revision N."`
	Who    string `placeholder:"NAME" help:"Show only what this token did. With 'the cluster': elections, takeovers and mass falls to the floor."`
}

func (cmd *historyCmd) Run(ctx context.Context) error {
	since, until, limit, err := cmd.parse(api.MaxEntries)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	q := api.HistoryQuery{Since: since, Until: until, Limit: limit, Before: cmd.Before, Who: cmd.Who}
	fetch := func(c *client.Client, ctx context.Context) ([]api.Entry, error) { return c.History(ctx, q) }
	return query(ctx, &cmd.common, fetch, func(p printer, entries []api.Entry) {
		p.row("REVISION", "TIME", "WHO", "OUTCOME", "WHAT")
		for _, e := range entries {
			outcome, what := describeEntry(e)
			p.row(e.Revision, stamp(e.Time), e.Actor, outcome, what)
		}
	})
}

func describeEntry(e api.Entry) (outcome, what string) {
	what = e.Summary
	if e.Reason != "" {
		what += `, because "` + e.Reason + `"`
	}
	if e.Was != "" {
		what += " (was " + e.Was + ")"
	}
	switch {
	case e.Event:
		return e.Action, what
	case e.Refusal != "":
		return "refused", what + ": " + e.Refusal
	case e.ReplacedBy != 0:
		return "replaced", fmt.Sprintf("%s: revision %d replaced it before it took effect", what, e.ReplacedBy)
	case e.Advisory:
		return "advisory", what
	}
	return "saved", what
}
