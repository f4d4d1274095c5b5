package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/api"
	"wattlease/internal/client"
	"wattlease/internal/lab/fault"
	"wattlease/internal/scenario"
)

// bigJob is the share of the nodes from which a job's start and end are printed.
const bigJob = 0.1

// noticeCues plays the scheduler. Every notice is built beforehand, as its delay is scored.
func (r *run) noticeCues() (cues []cue) {
	jobs := slices.SortedStableFunc(slices.Values(r.Scenario.Jobs), func(a, b scenario.Job) int { return cmp.Compare(a.Start, b.Start) })
	told := map[string]chan struct{}{} // closed once all notices so far about an id are through
	for _, job := range jobs {
		if job.Unannounced || job.Start >= r.Scenario.Duration {
			continue
		}
		start := api.StartJob{Change: api.Change{RequestID: rand.Text()}, JobNotice: api.JobNotice{
			ID: job.ID, Nodes: r.Scenario.Machine.Hostlist(job.Nodes), Priority: job.Priority.String(),
		}}
		end := api.EndJob{Change: api.Change{RequestID: rand.Text()}, ID: job.ID}
		earlier, started, ended := told[job.ID], make(chan struct{}), make(chan struct{})
		told[job.ID] = ended
		cues = append(cues, cue{at: job.Start, do: func(ctx context.Context) {
			defer close(started)
			// A start that is still being retried when the job ends would take
			// its nodes from their next job.
			ctx, cancel := context.WithTimeout(ctx, r.zero.Add(job.End).Sub(fault.True.Now()))
			defer cancel()
			r.announce(ctx, earlier, &job, job.Start, "starts", func() (api.Saved, error) { return r.client.StartJob(ctx, start) })
		}})
		if job.End < r.Scenario.Duration {
			cues = append(cues, cue{at: job.End, do: func(ctx context.Context) {
				defer close(ended)
				r.announce(ctx, started, &job, job.End, "ends", func() (api.Saved, error) { return r.client.EndJob(ctx, end) })
			}})
		}
	}
	return cues
}

// announce sends a notice once the one before it is through, and outlasts any
// outage, as a scheduler that reconciles its jobs would.
func (r *run) announce(ctx context.Context, after <-chan struct{}, job *scenario.Job, due time.Duration, verb string, send func() (api.Saved, error)) {
	if after != nil {
		select {
		case <-after:
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		switch _, err := send(); client.OutcomeOf(err) {
		case client.OK:
			r.meter.noticeSaved(fault.True.Now().Sub(r.zero.Add(due)))
			if float64(len(job.Nodes)) >= bigJob*float64(r.Scenario.Machine.Nodes) {
				r.tell("job %s %s on %d nodes", brief(job.ID), verb, len(job.Nodes))
			}
			return
		case client.Refused:
			r.fail(fmt.Errorf("the notice that job %s %s was refused: %w", brief(job.ID), verb, err))
		case client.Unknown:
		}
	}
}
