package slurm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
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
func (w Witness) Attend(roots Roots) Roots { return witnessedRoots{roots, w} }

type witnessedRoots struct {
	Roots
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

// Homeless takes the reconciliations that some of a controller's halls have had so far. It warns of the
// nodes that all of its halls lack, or returns "".
func Homeless(halls []Reconciled, all int) string {
	lacking := map[string]int{}
	for _, done := range halls {
		_ = hostlist.Each(done.unregistered, func(name []byte) { lacking[string(name)]++ }) // the roots wrote it
	}
	maps.DeleteFunc(lacking, func(_ string, count int) bool { return count < all })
	if len(lacking) == 0 {
		return ""
	}
	return fmt.Sprintf("no hall has registered these nodes of running jobs, so they get no priority and no bill: %s", hostlist.Brief(slices.Sorted(maps.Keys(lacking))))
}
