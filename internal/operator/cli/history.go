package cli

import (
	"context"
	"fmt"
	"math"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type historyCmd struct {
	common
	Limit  *int   `placeholder:"N" help:"Show at most this many entries: 30, or all with --since."`
	Before uint64 `placeholder:"N" help:"Show only entries before revision N."`
	Since  string `placeholder:"TIME" help:"Show only entries since then: 12h, 7d, 'yesterday 22:00' or 2026-12-01."`
	Who    string `placeholder:"NAME" help:"Show only what this token or person did. With 'the cluster': elections, takeovers and mass falls to the floor."`
}

func (cmd *historyCmd) query() (q api.HistoryQuery, err error) {
	q = api.HistoryQuery{Limit: 30, Before: cmd.Before, Who: cmd.Who}
	if cmd.Since != "" {
		q.Limit = math.MaxInt
		q.Since, _, err = calendar.ParsePeriod(cmd.Since, "", time.Now())
	}
	if cmd.Limit != nil {
		q.Limit = *cmd.Limit
	}
	return q, err
}

func (cmd *historyCmd) Run(ctx context.Context) error {
	q, err := cmd.query()
	if err != nil {
		return Report(err, cmd.JSON)
	}
	fetch := func(c *client.Client, ctx context.Context) ([]api.Entry, error) {
		return allPages(q, func(page api.HistoryQuery) ([]api.Entry, error) { return c.History(ctx, page) })
	}
	return query(ctx, &cmd.common, fetch, func(p printer, entries []api.Entry) {
		p.row("REVISION", "TIME", "WHO", "OUTCOME", "WHAT")
		for _, e := range entries {
			outcome, what := describeEntry(e)
			p.row(e.Revision, stamp(e.Time), e.Actor, outcome, what)
		}
	})
}

// allPages asks as often as it must, since the history keeps more entries than one answer may have.
func allPages(q api.HistoryQuery, ask func(api.HistoryQuery) ([]api.Entry, error)) ([]api.Entry, error) {
	all := []api.Entry{}
	for page := q; ; {
		page.Limit = min(q.Limit-len(all), api.MaxEntries)
		entries, err := ask(page)
		if all = append(all, entries...); err != nil || len(entries) < page.Limit || len(all) == q.Limit {
			return all, err
		}
		page.Before = entries[len(entries)-1].Revision
	}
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
	case e.Missed:
		return "missed", what + ": it ended before it was met"
	case e.ReplacedBy != 0:
		return "replaced", fmt.Sprintf("%s: revision %d replaced it before it took effect", what, e.ReplacedBy)
	}
	return "saved", what
}
