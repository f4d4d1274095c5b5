package lab

import (
	"context"
	"crypto/rand"
	"fmt"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/player"
)

// bigJob is the share of the nodes from which a job's start and end are printed.
const bigJob = 0.1

var verbs = map[player.NoticeKind]string{player.Running: "starts", player.Started: "starts", player.Ended: "ends"}

// notice is a notice on its way.
type notice struct {
	*player.Notice
	send    func(context.Context) (api.Saved, error)
	after   *notice
	through chan struct{} // closed once it is saved or given up
}

// noticeCues plays the scheduler of one cluster. Every notice is built beforehand, as its delay is scored.
func (r *run) noticeCues(ctx context.Context, g *group) (cues []cue) {
	built := map[*player.Notice]*notice{}
	for _, planned := range player.Notices(g.own, r.missed(0)) {
		n := &notice{planned, r.sender(ctx, g, planned), built[planned.After], make(chan struct{})}
		built[planned] = n
		cues = append(cues, cue{at: n.Due, do: func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, r.zero.Add(n.Until).Sub(fault.True.Now()))
			defer cancel()
			r.announce(ctx, n)
		}})
	}
	return cues
}

func (r *run) sender(ctx context.Context, g *group, n *player.Notice) func(context.Context) (api.Saved, error) {
	if n.Kind == player.Ended {
		request := api.EndJob{Change: newChange(), ID: n.Jobs[0].ID}
		return func(ctx context.Context) (api.Saved, error) { return g.client.EndJob(ctx, request) }
	}
	jobs := []api.JobNotice{}
	for _, job := range n.Jobs {
		jobs = append(jobs, api.JobNotice{ID: job.ID, Nodes: g.own.Machine.Hostlist(job.Nodes), Priority: job.Priority.String(), JobRange: api.RangeOf(job.Range)})
	}
	if n.Kind == player.Started {
		request := api.StartJob{Change: newChange(), JobNotice: jobs[0]}
		return func(ctx context.Context) (api.Saved, error) { return g.client.StartJob(ctx, request) }
	}
	known, err := g.client.Jobs(ctx)
	r.check(err)
	request := api.ReconcileJobs{Change: newChange(), Jobs: jobs, AsOf: known.Revision}
	return func(ctx context.Context) (api.Saved, error) { return g.client.ReconcileJobs(ctx, request) }
}

// newChange has an id of its own, which outlasts the client's retries.
func newChange() api.Change { return api.Change{RequestID: rand.Text()} }

// announce sends a notice once the one before it is through, and outlasts any
// outage, as a scheduler that reconciles its jobs would.
func (r *run) announce(ctx context.Context, n *notice) {
	defer close(n.through)
	if n.after != nil {
		select {
		case <-n.after.through:
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		switch _, err := n.send(ctx); client.OutcomeOf(err) {
		case client.OK:
			for _, job := range n.Jobs {
				r.meter.noticeSaved(n.Kind, fault.True.Now().Sub(r.zero.Add(n.Due)))
				if float64(len(job.Nodes)) >= bigJob*float64(r.Scenario.Machine.Nodes) {
					r.tell("job %s %s on %d nodes", brief(job.ID), verbs[n.Kind], len(job.Nodes))
				}
			}
			return
		case client.Refused:
			r.fail(fmt.Errorf("a job notice of %v was refused: %w", n.Due, err))
		case client.Unknown:
		}
	}
}
