package slurm

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// lateRoots have job 7, with no QOS, from some time on.
type lateRoots struct {
	scheduler.Roots
	starts time.Time
	qos    string          // that an earlier list gave it
	lists  []time.Duration // how long after that each came that made the job high
}

func (r *lateRoots) Jobs(context.Context) (jobs api.Jobs, _ error) {
	if time.Since(r.starts) >= 0 {
		jobs.Jobs = []api.Job{{ID: "7", Priority: "normal", JobOwner: api.JobOwner{QOS: r.qos}}}
		if len(r.lists) > 0 {
			jobs.Jobs[0].Priority = "high"
		}
	}
	return jobs, nil
}

func (r *lateRoots) ReconcileJobs(_ context.Context, list api.ReconcileJobs) (api.Saved, error) {
	if list.Jobs[0].Priority == "high" {
		r.lists = append(r.lists, time.Since(r.starts))
	}
	return api.Saved{}, nil
}

func TestAJobWithNoQOSFromTheHookIsReconciledSoonAndOnce(t *testing.T) {
	standInQueue(t, "A=7 q=rush")
	// In the second case a list had the job before its hook fired.
	for qos, last := range map[string]Reconciled{"": {}, "rush": {listed: map[string]api.JobNotice{"7": {Priority: "high"}}}} {
		synctest.Test(t, func(t *testing.T) {
			roots := &lateRoots{starts: time.Now().Add(5 * time.Second), qos: qos}
			err := Watch(t.Context(), roots, Priorities{qos: scheduler.Classes{"rush": {Priority: power.High}}}, last, time.Now().Add(28*time.Second))
			if err != nil || len(roots.lists) != 1 || roots.lists[0] > watchGap {
				t.Errorf("with the QOS %q, the lists came after %v: %v", qos, roots.lists, err)
			}
		})
	}
}
