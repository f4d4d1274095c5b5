package slurm

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// lateRoots have job 7, with no QOS, from some time on.
type lateRoots struct {
	Roots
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
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	const squeue = `s=${SQUEUE_FORMAT##*%V}; printf "%s$s" 7 7 N/A 7 RUNNING 9 N/A batch n1 ana physics rush x N/A 0:01 N/A`
	for name, script := range map[string]string{"squeue": squeue, "scontrol": ""} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	// In the second case a list had the job before its hook fired.
	for qos, last := range map[string]Reconciled{"": {}, "rush": {listed: map[string]string{"7": "high"}}} {
		synctest.Test(t, func(t *testing.T) {
			roots := &lateRoots{starts: time.Now().Add(5 * time.Second), qos: qos}
			err := Watch(t.Context(), roots, Priorities{qos: classes{"rush": power.High}}, last, time.Now().Add(28*time.Second))
			if err != nil || len(roots.lists) != 1 || roots.lists[0] > watchGap {
				t.Errorf("with the QOS %q, the lists came after %v: %v", qos, roots.lists, err)
			}
		})
	}
}
