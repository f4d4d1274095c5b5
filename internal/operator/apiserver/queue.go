package apiserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

const (
	// commitWait is how long a change may take to be saved before its outcome is called unknown.
	commitWait = 5 * time.Second

	// longestRest keeps a change that an outage held up from blocking its queue afterwards.
	longestRest = 200 * time.Millisecond
)

// queued is a change on its way to the loop.
type queued struct {
	state.Request
	work    int // on the loop
	queue   *semaphore.Weighted
	reading bool // the loop has found it to be only a meter's news
}

// enqueue gives lowerings of the cap and of limits a queue of their own, so that they pass all that waits in the others.
func (s *server) enqueue(ctx context.Context, request state.Request, named int) (*queued, error) {
	q := &queued{Request: request, work: changeWork + named + request.TextSize()/bytesPerWork, queue: callerOf(ctx).bill.queue}
	if request.Kind != state.SetCap && request.Kind != state.SetLimit {
		return q, nil
	}
	lowest, present, err := s.limitOf(ctx, &request)
	if err != nil {
		return nil, err
	}
	if lowest <= request.Watts && request.Watts <= present { // the same one may be a lowering's retry
		q.queue = s.lowerings
		return q, nil
	}
	if _, taken := s.raises.Take(request.Actor, 1, 0); !taken {
		return nil, overLimit(ctx, "too many caps and limits that lower nothing have been set lately")
	}
	return q, nil
}

// limitOf returns the cap or the limit that a request sets, and the lowest that it may be.
func (s *server) limitOf(ctx context.Context, request *state.Request) (lowest, present power.Watts, err error) {
	if request.Kind == state.SetCap {
		now, err := s.applied.fresh(ctx)
		return now.Lowest, now.Cap, err
	}
	err = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
		if c := r.State().Circuit(request.Name); c != nil {
			lowest, present = r.State().LowestLimit(c), c.Limit
		}
	})
	return lowest, present, err
}

// enter waits for room in the queue. A change that needs all of it keeps it for twice
// as long as it took, so that a run of such changes leaves the loop time for leases.
func (q *queued) enter(ctx context.Context, work int) (leave func(), _ error) {
	room := int64(min(work, queueWork))
	if q.queue.Acquire(ctx, room) != nil {
		return nil, problemf(api.CodeRateLimited, "too many changes are waiting; try again")
	}
	began, release := time.Now(), func() { q.queue.Release(room) }
	if room < queueWork {
		return sync.OnceFunc(release), nil
	}
	return sync.OnceFunc(func() { time.AfterFunc(min(time.Since(began), longestRest), release) }), nil
}

// visit runs f on the loop once the queue has room for the change. f must call
// done when the loop has no more to do for it. An error means that f has not run.
func (s *server) visit(ctx context.Context, q *queued, f func(r *root.Root, done func())) error {
	const slack = 500 // of work, which is not worth a second wait
	for paid := 0; ; {
		done, err := q.enter(ctx, q.work+paid)
		if err != nil {
			return err
		}
		unnamed, ran := 0, false
		err = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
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
		if err := callerOf(ctx).recheck(r); err != nil {
			finish(state.Result{}, err)
			return
		}
		_ = r.Date(&q.Request) // Submit reports a failure
		note, q.reading = overview.Doubt(r.State(), &q.Request), r.State().IsReading(&q.Request)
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
