package slurm

import (
	"context"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// nodesPerRequest is about how many nodes the runs of one request name. Even the smallest cluster takes twice that.
const nodesPerRequest = 5000

// runList is dated runs on their way to the roots. Those of one id stand together, the oldest first.
type runList []api.DatedRun

// add joins the run to the one before if that has no end, as after a resize.
func (l *runList) add(run api.DatedRun) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID {
		if before := (*l)[last]; before.Ended.IsZero() || run.Started.Before(before.Ended) {
			run.Started, run.Suspended = before.Started, append(before.Suspended, run.Suspended...)
			*l = (*l)[:last]
		}
	}
	*l = append(*l, run)
}

// send makes as many requests as it takes, and at least one. Only the last has the bookmark, so nothing is skipped if one fails.
func (l *runList) send(ctx context.Context, roots Roots, period api.Period, bookmark string) error {
	for rest := *l; ; {
		count := countFitting(rest)
		request := api.DateRuns{Period: period, Runs: append([]api.DatedRun{}, rest[:count]...)}
		if rest = rest[count:]; len(rest) == 0 {
			request.Bookmark = bookmark
		}
		if _, err := roots.DateRuns(ctx, request); err != nil || len(rest) == 0 {
			return err
		}
	}
}

// countFitting returns how many runs go into the next request. It stops at half of each limit, which leaves room for one id's runs to stay together.
func countFitting(runs []api.DatedRun) int {
	nodes, suspensions := 0, 0
	for i, run := range runs {
		named, _ := hostlist.Count(run.Nodes) // the roots refuse a malformed list
		nodes, suspensions = nodes+named, suspensions+len(run.Suspended)
		full := i >= api.MaxDatedRuns/2 || suspensions > api.MaxSuspensions/2 || nodes > nodesPerRequest
		if full && i > 0 && run.ID != runs[i-1].ID {
			return i
		}
	}
	return len(runs)
}
