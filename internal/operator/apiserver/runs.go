package apiserver

import (
	"context"
	"math"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// registerRuns adds the calls by which a scheduler's accounting dates its jobs' runs.
func (s *server) registerRuns() {
	get(s, "accounting", "The roots' time, and how far a scheduler's accounting has been read", jobReaders, s.accounting)
	post(s, "/v1/jobs/dates", state.DateRuns, "Say when jobs really ran", fillDates)
}

func (s *server) accounting(ctx context.Context, _ *none) (*answer[api.Accounting], error) {
	accounting, err := afterBarrier(ctx, s, func(r *root.Root) api.Accounting {
		return api.Accounting{Bookmark: r.State().Runs.Bookmark, Began: time.Unix(int64(r.State().Epoch), 0).UTC()}
	})
	accounting.Now = s.root.Now().UTC()
	return encode(accounting), err
}

func fillDates(in *api.DateRuns, r *state.Request) {
	dates := &state.Dates{Period: span(in.Period), Bookmark: in.Bookmark}
	for i, run := range in.Runs {
		if len(run.Shares) > 0 {
			if dates.Shares == nil {
				dates.Shares = map[int][]state.Share{}
			}
			dates.Shares[i] = shares(run.Shares)
		}
		if run.Unsure != "" {
			if dates.Unsure == nil {
				dates.Unsure = make([]string, len(in.Runs))
			}
			dates.Unsure[i] = run.Unsure
		}
		dated := state.DatedRun{Started: run.Started.UnixMilli()}
		if !run.Ended.IsZero() {
			dated.Ended = run.Ended.UnixMilli()
		}
		for _, p := range run.Suspended {
			dated.Suspended = append(dated.Suspended, span(p))
		}
		r.Jobs, dates.Runs = append(r.Jobs, listedJob(run.JobNotice)), append(dates.Runs, dated)
	}
	r.Notes.Dates = dates
}

func span(p api.Period) state.Interval {
	return state.Interval{From: p.From.UnixMilli(), Until: p.Until.UnixMilli()}
}

func listedJob(j api.JobNotice) state.ListedJob {
	return state.ListedJob{Name: j.ID, Title: j.Name, Nodes: j.Nodes, Priority: priority(j.Priority), Owner: owner(j.JobOwner)}
}

func shares(given []api.Share) (all []state.Share) {
	thousandths := func(count float64) int64 { return max(int64(math.Round(count*1000)), int64(math.Ceil(min(count, 1)))) } // a trace is not nothing
	for _, s := range given {
		all = append(all, state.Share{Nodes: s.Nodes, GPUs: thousandths(s.GPUs), CPUs: thousandths(s.CPUs)})
	}
	return all
}

func requeues(jobs []api.RequeuedJob, at int64) (all []state.Requeue) {
	for _, j := range jobs {
		line := state.ListedJob{Name: j.ID, Title: j.Name, Nodes: j.Among, Owner: owner(j.JobOwner)}
		all = append(all, state.Requeue{Line: line, At: at - j.AgoMS, Nodes: j.NodeCount, HeldAnew: j.HeldAnew})
	}
	return all
}
