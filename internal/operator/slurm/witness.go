package slurm

import (
	"context"
	"errors"
	"sync"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// witnessWait is for how long a hall that has refused a list waits for another to take it.
const witnessWait = 5 * time.Second

// Witness lets one of a controller's halls vouch for its queue to the others. A hall refuses a list that names none of
// its nodes, since that may be another cluster's. It is not, if another hall has some of them.
type Witness struct {
	vouched chan struct{}
	vouch   func()
}

// NewWitness returns one for which no hall has vouched yet.
func NewWitness() Witness {
	vouched := make(chan struct{})
	return Witness{vouched, sync.OnceFunc(func() { close(vouched) })}
}

// Attend returns a hall's roots, whose lists now vouch and are vouched for.
func (w Witness) Attend(roots scheduler.Roots) scheduler.Roots { return witnessedRoots{roots, w} }

type witnessedRoots struct {
	scheduler.Roots
	Witness
}

func (r witnessedRoots) ReconcileJobs(ctx context.Context, list api.ReconcileJobs) (api.Saved, error) {
	saved, err := r.Roots.ReconcileJobs(ctx, list)
	if err == nil && saved.Ignored < len(list.Jobs) {
		r.vouch()
	}
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Cause == "conflict" {
		select {
		case <-r.vouched:
			list.Elsewhere = true
			return r.Roots.ReconcileJobs(ctx, list)
		case <-time.After(witnessWait):
		case <-ctx.Done():
		}
	}
	return saved, err
}
