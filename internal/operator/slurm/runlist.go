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
			if isResize(*l, last) {
				run.Nodes = before.Nodes // or a second resize would get the date of the first
			}
			run.Started, run.Suspended = before.Started, append(before.Suspended, run.Suspended...)
			*l = (*l)[:last]
		}
	}
	*l = append(*l, run)
}

// addResized adds a run that has had its nodes only since a date. The roots know a resize by a run that ends just as the next starts.
func (l *runList) addResized(run api.DatedRun, at time.Time) {
	if last := len(*l) - 1; last >= 0 && (*l)[last].ID == run.ID && l.hasRoomFor(run) {
		before := &(*l)[last]
		inOrder := !at.Before(lastDateOf(before)) && (len(run.Suspended) == 0 || !run.Suspended[0].From.Before(at))
		if inOrder && before.Ended.IsZero() && before.Nodes != run.Nodes {
			before.Ended, run.Started = at, at
		}
	}
	l.add(run)
}

func lastDateOf(run *api.DatedRun) time.Time {
	if count := len(run.Suspended); count > 0 {
		return run.Suspended[count-1].Until
	}
	return run.Started
}

// hasRoomFor reports whether one request can name the nodes of a resized run, and those that it had before.
func (l *runList) hasRoomFor(run api.DatedRun) bool {
	own, _ := hostlist.Count(run.Nodes) // the roots refuse a malformed list
	nodes, most := own, own
	for i := len(*l) - 1; i >= 0 && (*l)[i].ID == run.ID; i-- {
		named, _ := hostlist.Count((*l)[i].Nodes)
		if nodes, most = nodes+named, max(most, named); !isResize(*l, i) {
			break
		}
	}
	return nodes <= nodesPerRequest+2*min(most, 2*nodesPerRequest) // a larger cluster takes two more for each of its nodes
}

// send makes as many requests as it takes, and at least one. Only the last has the bookmark, so nothing is skipped if one fails.
func (l *runList) send(ctx context.Context, roots Roots, period api.Period, bookmark string) error {
	for rest := *l; ; {
		count := countFitting(rest)
		request := api.DateRuns{Period: period, Runs: append([]api.DatedRun{}, rest[:count]...)}
		if rest = rest[count:]; len(rest) == 0 {
			request.Bookmark = bookmark
		} else if rest[0].ID == request.Runs[0].ID {
			endAtStartOf(&request, rest[0])
		}
		if _, err := roots.DateRuns(ctx, request); err != nil || len(rest) == 0 {
			return err
		}
	}
}

// endAtStartOf makes a request that has only some of a job's runs stop where the next one starts. The roots would otherwise take the job to be over.
func endAtStartOf(request *api.DateRuns, next api.DatedRun) {
	if request.Until = next.Started; request.From.After(next.Started) {
		request.From = next.Started
	}
	if names, _ := hostlist.Expand(next.Nodes); len(names) > 0 {
		next.Nodes = names[0] // it has no time in this period, so its nodes do not matter
	}
	request.Runs = append(request.Runs, api.DatedRun{JobNotice: next.JobNotice, Started: next.Started})
}

// isResize reports whether the run at i goes on from the one before.
func isResize(runs []api.DatedRun, i int) bool {
	return i > 0 && runs[i-1].ID == runs[i].ID && runs[i-1].Ended.Equal(runs[i].Started) && runs[i-1].Nodes != runs[i].Nodes
}

// countFitting returns how many runs go into the next request. It stops at half of each limit, which leaves room for the parts of a resized run
// to stay together. A job's runs are divided only if they fill a request by themselves.
func countFitting(runs []api.DatedRun) int {
	nodes, suspensions, firstOfJob := 0, 0, 0
	for i, run := range runs {
		if run.ID != runs[firstOfJob].ID {
			firstOfJob = i
		}
		named, _ := hostlist.Count(run.Nodes) // the roots refuse a malformed list
		nodes, suspensions = nodes+named, suspensions+len(run.Suspended)
		full := i >= api.MaxDatedRuns/2 || suspensions > api.MaxSuspensions/2 || nodes > nodesPerRequest
		if full && i > 0 && !isResize(runs, i) {
			return cmp.Or(firstOfJob, i)
		}
	}
	return len(runs)
}
