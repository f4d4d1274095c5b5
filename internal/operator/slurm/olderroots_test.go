package slurm

import (
	"context"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// lastRelease takes requests of one job, if that has no shares.
type lastRelease struct{ scheduler.Roots }

func refuseShares(j api.JobNotice) (api.Saved, error) {
	if j.Shares != nil {
		return api.Saved{}, &api.Problem{Code: api.CodeRefused, Cause: "upgrade_unfinished"}
	}
	return api.Saved{}, nil
}

func (lastRelease) ReconcileJobs(_ context.Context, list api.ReconcileJobs) (api.Saved, error) {
	return refuseShares(list.Jobs[0])
}

func (lastRelease) DateRuns(_ context.Context, dates api.DateRuns) (api.Saved, error) {
	return refuseShares(dates.Runs[0].JobNotice)
}

func TestRootsOfTheLastReleaseGetListsAndDatesWithoutShares(t *testing.T) {
	roots, j := anyRoots{lastRelease{}}, api.JobNotice{ID: "7", Shares: []api.Share{{CPUs: 1}}}
	if _, err := roots.ReconcileJobs(t.Context(), api.ReconcileJobs{Jobs: []api.JobNotice{j}}); err != nil {
		t.Error(err)
	}
	if _, err := roots.DateRuns(t.Context(), api.DateRuns{Runs: []api.DatedRun{{JobNotice: j}}}); err != nil {
		t.Error(err)
	}
}
