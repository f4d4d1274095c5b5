package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/scenario"
)

// bigJob is the share of the nodes from which a job's start and end are printed.
const bigJob = 0.1

// notice is what the scheduler tells the cluster at one time.
type notice struct {
	due  time.Duration
	verb string
	jobs []*scenario.Job
	send func(context.Context) (api.Saved, error)

	after   <-chan struct{} // the notice that must be through first; nil for none
	through chan struct{}
}

// noticeCues plays the scheduler. Every notice is built beforehand, as its delay is scored.
func (r *run) noticeCues(ctx context.Context) (cues []cue) {
	queue := func(n *notice, until time.Duration) {
		n.through = make(chan struct{})
		cues = append(cues, cue{at: n.due, do: func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, r.zero.Add(until).Sub(fault.True.Now()))
			defer cancel()
			r.announce(ctx, n)
		}})
	}
	runEnd := r.Scenario.Duration + client.DefaultTimeout

	// The jobs of time zero go as one list, as from a scheduler that has just
	// found the cluster. Notices that are saved after AsOf win over it.
	list := api.ReconcileJobs{Change: newChange()}
	first := &notice{verb: "starts", send: func(ctx context.Context) (api.Saved, error) { return r.client.ReconcileJobs(ctx, list) }}
	if !r.missed(0) {
		known, err := r.client.Jobs(ctx)
		r.check(err)
		list.AsOf = known.Revision
		queue(first, runEnd)
	}

	jobs := slices.SortedStableFunc(slices.Values(r.Scenario.Jobs), func(a, b scenario.Job) int { return cmp.Compare(a.Start, b.Start) })
	told := map[string]<-chan struct{}{} // closed once all notices so far about an id are through
	for _, job := range jobs {
		if job.Unannounced || job.Start >= r.Scenario.Duration {
			continue
		}
		described := api.JobNotice{ID: job.ID, Nodes: r.Scenario.Machine.Hostlist(job.Nodes), Priority: job.Priority.String()}
		start := first
		if job.Start == 0 && !r.missed(0) {
			list.Jobs = append(list.Jobs, described)
		} else {
			request := api.StartJob{Change: newChange(), JobNotice: described}
			start = &notice{due: job.Start, verb: "starts", after: told[job.ID],
				send: func(ctx context.Context) (api.Saved, error) { return r.client.StartJob(ctx, request) }}
			queue(start, job.End) // any later, it would take the nodes from their next job
		}
		start.jobs = append(start.jobs, &job)
		if job.End < r.Scenario.Duration {
			request := api.EndJob{Change: newChange(), ID: job.ID}
			end := &notice{due: job.End, verb: "ends", jobs: []*scenario.Job{&job}, after: start.through,
				send: func(ctx context.Context) (api.Saved, error) { return r.client.EndJob(ctx, request) }}
			queue(end, runEnd)
			told[job.ID] = end.through
		}
	}
	return cues
}

// newChange has an id of its own, which outlasts the client's retries.
func newChange() api.Change { return api.Change{RequestID: rand.Text()} }

// announce sends a notice once the one before it is through, and outlasts any
// outage, as a scheduler that reconciles its jobs would.
func (r *run) announce(ctx context.Context, n *notice) {
	defer close(n.through)
	if n.after != nil {
		select {
		case <-n.after:
		case <-ctx.Done():
		}
	}
	for len(n.jobs) > 0 && ctx.Err() == nil {
		switch _, err := n.send(ctx); client.OutcomeOf(err) {
		case client.OK:
			for _, job := range n.jobs {
				r.meter.noticeSaved(fault.True.Now().Sub(r.zero.Add(n.due)))
				if float64(len(job.Nodes)) >= bigJob*float64(r.Scenario.Machine.Nodes) {
					r.tell("job %s %s on %d nodes", brief(job.ID), n.verb, len(job.Nodes))
				}
			}
			return
		case client.Refused:
			r.fail(fmt.Errorf("a job notice of %v was refused: %w", n.due, err))
		case client.Unknown:
		}
	}
}
