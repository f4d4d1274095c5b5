package slurm

import (
	"context"
	"errors"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// anyRoots sends a request again without its shares if the leader is of the last release, which refuses those.
type anyRoots struct{ scheduler.Roots }

func isTooOld(err error) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && problem.Cause == "upgrade_unfinished"
}

func (r anyRoots) ReconcileJobs(ctx context.Context, list api.ReconcileJobs) (api.Saved, error) {
	saved, err := r.Roots.ReconcileJobs(ctx, list)
	if !isTooOld(err) {
		return saved, err
	}
	for _, jobs := range []*[]api.JobNotice{&list.Jobs, &list.Suspended, &list.Held} {
		*jobs = slices.Clone(*jobs)
		for i := range *jobs {
			(*jobs)[i].Shares = nil
		}
	}
	return r.Roots.ReconcileJobs(ctx, list)
}

func (r anyRoots) DateRuns(ctx context.Context, dates api.DateRuns) (api.Saved, error) {
	saved, err := r.Roots.DateRuns(ctx, dates)
	if !isTooOld(err) {
		return saved, err
	}
	dates.Runs = slices.Clone(dates.Runs)
	for i := range dates.Runs {
		dates.Runs[i].Shares = nil
	}
	return r.Roots.DateRuns(ctx, dates)
}
