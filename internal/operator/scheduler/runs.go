package scheduler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// NodesPerRequest is about how many nodes the runs of one request name. Even the smallest cluster takes twice that.
const NodesPerRequest = 5000

// SendRuns takes runs of which those of one id stand together, the oldest first. It makes as many requests as it takes, and at least one.
// Only the last has the bookmark, so nothing is skipped if one fails.
func SendRuns(ctx context.Context, roots Roots, runs []api.DatedRun, period api.Period, bookmark string) error {
	for first := 0; ; {
		next := first + countFitting(runs[first:])
		request := api.DateRuns{Period: period, Runs: []api.DatedRun{}}
		if IsResize(runs, first) {
			request.Runs = append(request.Runs, StartOf(runs[first], runs[first].Started))
		}
		if request.Runs = append(request.Runs, runs[first:next]...); next == len(runs) {
			request.Bookmark = bookmark
		} else if runs[next].ID == runs[first].ID { // the roots must not take the job to be over
			request.Runs, request.Until = append(request.Runs, StartOf(runs[next], time.Time{})), runs[next].Started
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

// StartOf returns a run of no length and no registered node. It marks where one job's runs are divided between two requests.
// The run after it counts as a resize, so the roots take that run's nodes as well as its dates.
func StartOf(run api.DatedRun, ended time.Time) api.DatedRun {
	run.Nodes, run.Shares = "no-node", nil
	return api.DatedRun{JobNotice: run.JobNotice, Started: run.Started, Ended: ended}
}

// IsResize reports whether the run at i goes on from the one before.
func IsResize(runs []api.DatedRun, i int) bool {
	return i > 0 && runs[i-1].ID == runs[i].ID && runs[i-1].Ended.Equal(runs[i].Started) && (runs[i-1].Nodes != runs[i].Nodes || !slices.Equal(runs[i-1].Shares, runs[i].Shares) || runs[i-1].Unsure != runs[i].Unsure)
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
		full := i >= api.MaxDatedRuns/2 || suspensions > api.MaxSuspensions/2 || nodes > NodesPerRequest
		if full && i > 0 {
			return cmp.Or(firstOfJob, i)
		}
	}
	return len(runs)
}
