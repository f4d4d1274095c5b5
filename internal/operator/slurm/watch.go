package slurm

import (
	"context"
	"slices"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// watchGap spaces the looks at the roots' jobs, and so the calls of squeue, however many jobs start.
const watchGap = 2 * time.Second

// Watch follows a reconciliation. Until a time, it makes another whenever a job has started whose QOS the hook was not told,
// as on Slurm 22.05. It returns at once if no QOS has a priority.
func Watch(ctx context.Context, roots scheduler.Roots, priorities Priorities, last Reconciled, until time.Time) error {
	for len(priorities.qos) > 0 && time.Until(until) >= watchGap {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(watchGap):
		}
		known, err := roots.Jobs(ctx)
		if err == nil && slices.ContainsFunc(known.Jobs, last.mayMisrank) {
			last, err = Reconcile(ctx, roots, priorities)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayMisrank reports whether the job may lack the priority or the range of its QOS: the list did not have it, or its hook fired later and undid that.
func (r Reconciled) mayMisrank(j api.Job) bool {
	if line, listed := r.listed[j.ID]; listed {
		return j.Priority != line.Priority && !j.Pinned || j.JobRange != line.JobRange && !j.RangePinned
	}
	return j.QOS == ""
}
