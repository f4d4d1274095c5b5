package client

import (
	"context"
	"encoding/json"
	"slices"

	"wattlease/internal/operator/api"
)

// longestList leaves room in a body for the request's ID.
const longestList = api.MaxBody - 1024

// ReconcileJobs replaces the list of running jobs. If that would be too long, some jobs' names are left out, and then some owners.
// A later list can bring those, since it need not repeat the others.
func (c *Client) ReconcileJobs(ctx context.Context, r api.ReconcileJobs) (api.Saved, error) {
	if excess := encodedSize(r) - longestList; excess > 0 {
		excess = leaveOut(&r, excess, func(j *api.JobNotice) { j.Name = "" })
		leaveOut(&r, excess, func(j *api.JobNotice) { j.JobOwner = api.JobOwner{} })
	}
	return c.change(ctx, "/v1/jobs/reconcile", &r)
}

// leaveOut clears something in one job after another until that has saved the excess, and returns how many bytes are still too many.
func leaveOut(r *api.ReconcileJobs, excess int, erase func(*api.JobNotice)) int {
	for _, list := range []*[]api.JobNotice{&r.Held, &r.Suspended, &r.Jobs} {
		jobs := slices.Clone(*list)
		for i := 0; i < len(jobs) && excess > 0; i++ {
			before := encodedSize(jobs[i])
			erase(&jobs[i])
			excess -= before - encodedSize(jobs[i])
		}
		*list = jobs
	}
	return excess
}

func encodedSize(v any) int {
	data, _ := json.Marshal(v) // sending it gives the error
	return len(data)
}
