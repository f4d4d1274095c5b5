package slurm

import (
	"cmp"
	"context"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// nodesPerRequest is about how many nodes the runs of one request name. Even the smallest cluster takes twice that.
const nodesPerRequest = 5000

// runList is dated runs on their way to the roots. Those of one id stand together, the oldest first.
type runList []api.DatedRun

// add joins the run to the one before if that has no end.
func (l *runList) add(run api.DatedRun) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID {
		if before := (*l)[last]; before.Ended.IsZero() || run.Started.Before(before.Ended) {
			run.Started, run.Suspended = before.Started, append(before.Suspended, run.Suspended...)
			*l = (*l)[:last]
		}
	}
	*l = append(*l, run)
}

// addResized adds a run that has had its nodes only since a date. The roots know a resize by a run that ends just as the next starts.
func (l *runList) addResized(run api.DatedRun, at time.Time) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID && (*l)[last].Ended.IsZero() {
		before := &(*l)[last]
		if before.Suspended, _ = divideAt(before.Suspended, at); before.Nodes != run.Nodes && !at.Before(before.Started) {
			before.Ended = at
		}
	}
	_, run.Suspended = divideAt(run.Suspended, at)
	run.Started = at
	l.add(run)
}

func divideAt(periods []api.Period, at time.Time) (before, after []api.Period) {
	for _, p := range periods {
		switch {
		case !p.Until.After(at):
			before = append(before, p)
		case !p.From.Before(at):
			after = append(after, p)
		default:
			before, after = append(before, api.Period{From: p.From, Until: at}), append(after, api.Period{From: at, Until: p.Until})
		}
	}
	return before, after
}

// send makes as many requests as it takes, and at least one. Only the last has the bookmark, so nothing is skipped if one fails.
func (l *runList) send(ctx context.Context, roots Roots, period api.Period, bookmark string) error {
	for first, runs := 0, *l; ; {
		next := first + countFitting(runs[first:])
		request := api.DateRuns{Period: period, Runs: []api.DatedRun{}}
		if isResize(runs, first) {
			request.Runs = append(request.Runs, startOf(runs[first], runs[first].Started))
		}
		if request.Runs = append(request.Runs, runs[first:next]...); next == len(runs) {
			request.Bookmark = bookmark
		} else if runs[next].ID == runs[first].ID { // the roots must not take the job to be over
			request.Runs, request.Until = append(request.Runs, startOf(runs[next], time.Time{})), runs[next].Started
			if request.From.After(request.Until) {
				request.From = request.Until
			}
		}
		if _, err := roots.DateRuns(ctx, request); err != nil || next == len(runs) {
			return err
		}
		first = next
	}
}

// startOf returns a run of no length and no registered node. It marks where one job's runs are divided between two requests.
func startOf(run api.DatedRun, ended time.Time) api.DatedRun {
	run.Nodes = "no-node"
	return api.DatedRun{JobNotice: run.JobNotice, Started: run.Started, Ended: ended}
}

// isResize reports whether the run at i goes on from the one before.
func isResize(runs []api.DatedRun, i int) bool {
	return i > 0 && runs[i-1].ID == runs[i].ID && runs[i-1].Ended.Equal(runs[i].Started) && runs[i-1].Nodes != runs[i].Nodes
}

// countFitting returns how many runs go into the next request. It stops at half of each limit. A job's runs are divided only if they fill a request by themselves.
func countFitting(runs []api.DatedRun) int {
	nodes, suspensions, firstOfJob := 0, 0, 0
	for i, run := range runs {
		if run.ID != runs[firstOfJob].ID {
			firstOfJob = i
		}
		named, _ := hostlist.Count(run.Nodes) // the roots refuse a malformed list
		nodes, suspensions = nodes+named, suspensions+len(run.Suspended)
		full := i >= api.MaxDatedRuns/2 || suspensions > api.MaxSuspensions/2 || nodes > nodesPerRequest
		if full && i > 0 {
			return cmp.Or(firstOfJob, i)
		}
	}
	return len(runs)
}
