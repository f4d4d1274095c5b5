package apiserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// commitWait is how long a change may take to be saved before its outcome is
// called unknown.
const commitWait = 5 * time.Second

// queued is a change on its way to the loop.
type queued struct {
	state.Request
	work  int // on the loop
	queue *semaphore.Weighted
}

// enqueue gives lowerings of the cap a queue of their own, so that they pass all that waits in the other.
func (s *server) enqueue(ctx context.Context, request state.Request, named int) (*queued, error) {
	q := &queued{Request: request, work: changeWork + named + request.TextSize()/bytesPerWork, queue: s.changes}
	if request.Kind != state.SetCap {
		return q, nil
	}
	now, err := s.applied.fresh(ctx)
	if err != nil {
		return nil, err
	}
	if now.Lowest <= request.Watts && request.Watts < now.Cap {
		q.queue = s.lowerings
		return q, nil
	}
	if _, taken := s.raises.Take(request.Actor, 1, 0); !taken {
		return nil, overLimit(ctx, "too many caps that lower nothing have been set lately")
	}
	return q, nil
}

// visit runs f on the loop once the queue has room for the change. f must call
// done when the loop has no more to do for it. An error means that f has not run.
func (s *server) visit(ctx context.Context, q *queued, f func(r *root.Root, done func())) error {
	const slack = 500 // of work, which is not worth a second wait
	for paid := 0; ; {
		room := int64(min(q.work+paid, loopWork))
		if q.queue.Acquire(ctx, room) != nil {
			return problemf(api.CodeRateLimited, "too many changes are waiting; try again")
		}
		done := sync.OnceFunc(func() { q.queue.Release(room) })
		unnamed, ran := 0, false
		err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
			unnamed = r.State().Unnamed(&q.Request) // such as the nodes of a job that it ends
			if unnamed <= paid+slack {
				ran = true
				f(r, done)
			}
		})
		if ran {
			return nil
		}
		done()
		if err != nil {
			return err
		}
		if problem := callerOf(ctx).bill.pay(ctx, unnamed-paid); problem != nil {
			return problem
		}
		paid = unnamed
	}
}

func unknownOutcome() *api.Problem {
	return problemf(api.CodeUnknown, "the change may or may not be saved; send it again with the same request_id to find out")
}

// submit returns a Problem with CodeUnknown if the request may take effect, and
// any other error only if it cannot.
func (s *server) submit(ctx context.Context, q *queued) (_ state.Result, note string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	var result state.Result
	outcome := make(chan error, 1)
	err := s.visit(ctx, q, func(r *root.Root, done func()) {
		finish := func(applied state.Result, err error) {
			done()
			result = applied
			outcome <- err
		}
		if !callerOf(ctx).isAmong(r.State().Accounts) {
			finish(state.Result{}, badToken())
			return
		}
		note = overview.Doubt(r.State(), &q.Request)
		r.Submit(q.Request, finish)
		if q.Kind == state.NodesOff { // it waits for managers' readings, and the root bounds how many do
			done()
		}
	})
	if err != nil {
		return state.Result{}, "", err
	}
	select {
	case err := <-outcome:
		if !errors.Is(err, root.ErrUnknown) {
			return result, note, err
		}
	case <-ctx.Done():
	}
	return state.Result{}, "", unknownOutcome()
}
