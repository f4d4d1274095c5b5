package apiserver_test

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAShareMustBeOnItsJobsNodes(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, ctx := start(t), t.Context()
		time.Sleep(time.Minute)
		period := api.Period{From: time.Now().Add(-20 * time.Second), Until: time.Now()}
		for shared, outside := range map[string]string{"n002": "", "n002,elsewhere": "", "n003": "n003", "n[002-003]": "n003", "n2": "n2"} {
			job := api.JobNotice{ID: "7", Nodes: "n[001-002],elsewhere", Shares: []api.Share{{GPUs: 1}, {Nodes: shared, GPUs: 2}}}
			_, started := r.Admin.StartJob(ctx, api.StartJob{JobNotice: job})
			_, listed := r.Admin.ReconcileJobs(ctx, api.ReconcileJobs{Jobs: []api.JobNotice{job}})
			_, dated := r.Admin.DateRuns(ctx, api.DateRuns{Period: period, Runs: []api.DatedRun{{JobNotice: job, Started: period.From}}})
			for call, err := range map[string]error{"a start": started, "a list": listed, "dates": dated} {
				if (err != nil) != (outside != "") || err != nil && !strings.Contains(err.Error(), "names "+outside+",") {
					t.Errorf("%s with a share on %s: %v", call, shared, err)
				}
			}
		}
	})
}
