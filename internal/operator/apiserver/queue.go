package apiserver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

const (
	// commitWait is how long a change may take to be saved before its outcome is called unknown.
	commitWait = 5 * time.Second

	// queueWait is the part of that in which it may be proposed. Later it is refused, which leaves the caller in no doubt.
	queueWait = commitWait / 2

	// longestRest keeps a change that an outage held up from blocking its queue afterwards.
	longestRest = 200 * time.Millisecond
)

// queued is a change on its way to the loop.
type queued struct {
	state.Request
	work    int // on the loop
	queue   *semaphore.Weighted
	first   bool // other calls pause for it
	reading bool // the loop has found it to be only a meter's news
}

// enqueue gives lowerings of the cap and of limits a queue of their own, so that they pass all that waits in the others.
func (s *server) enqueue(ctx context.Context, request state.Request, named int) (*queued, error) {
	q := &queued{Request: request, work: changeWork + s.weigh(request.Kind, named) + request.TextSize()/bytesPerWork, queue: callerOf(ctx).bill.queue}
	if request.Kind != state.SetCap && request.Kind != state.SetLimit {
		q.first = request.Kind.HasPass() && request.Kind.MayLower() // a named limit, whose queue has no notices
		return q, nil
	}
	lowers, err := s.lowers(ctx, &request)
	if err != nil {
		return nil, err
	}
	if lowers {
		q.queue, q.first = s.lowerings, true
		return q, nil
	}
	if _, taken := s.raises.Take(request.Actor, 1, 0); !taken {
		return nil, overLimit(ctx, "too many caps and limits that lower nothing have been set lately")
	}
	return q, nil
}

// lowers reports whether a request sets the cap or a limit lower and may do so, or to the same, as a lowering's
// retry does. A recent copy of the cap will do for a yes, which saves a lowering one wait for the loop.
func (s *server) lowers(ctx context.Context, request *state.Request) (lowers bool, err error) {
	if request.Kind == state.SetCap {
		lowersCap := func(now *overview.Stamp) bool { return now.Lowest <= request.Watts && request.Watts <= now.Cap }
		now, err := s.applied.get(ctx, lowersCap)
		return err == nil && lowersCap(now), err
	}
	err = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
		c := r.State().Circuit(request.Name)
		lowers = c != nil && r.State().LowestLimit(c) <= request.Watts && request.Watts <= c.Limit
	})
	return lowers, err
}

// submitFirst is submit for a lowering. Other calls pause until it is enforced, since that takes
// several commits and reads, and each would find a queueful of changes ahead of it.
func (s *server) submitFirst(ctx context.Context, q *queued) (_ state.Result, note string, _ error) {
	release := s.admission.precedence.Claim()
	result, note, err := s.submit(ctx, q)
	go func() {
		defer release()
		ctx, cancel := context.WithTimeout(s.root.Context(), longestPause)
		defer cancel()
		for waits := err == nil && result.Refusal == nil; waits; {
			now, err := s.applied.fresh(ctx)
			waits = err == nil && !now.Progress(result.Revision).Done()
		}
	}()
	return result, note, err
}

// enter waits for room in the queue. A change that needs all of it keeps it for twice
// as long as it took, so that a run of such changes leaves the loop time for leases.
func (s *server) enter(ctx context.Context, q *queued, work int) (leave func(), _ error) {
	room := int64(min(work, queueWork))
	if q.queue.Acquire(ctx, room) != nil {
		return nil, problemf(api.CodeRateLimited, "too many changes are waiting; try again")
	}
	if q.Kind.IsNotice() {
		s.root.AwaitBook(ctx, &q.Request)
	}
	if !q.first {
		s.admission.precedence.Yield(ctx)
	}
	began, release := time.Now(), func() { q.queue.Release(room) }
	if room < queueWork {
		return sync.OnceFunc(release), nil
	}
	return sync.OnceFunc(func() { limit.AfterRest(min(time.Since(began), longestRest), release) }), nil
}

// visit runs f on the loop once the queue has room for the change. f must call
// done when the loop has no more to do for it. An error means that f has not run.
func (s *server) visit(ctx context.Context, q *queued, f func(r *root.Root, done func())) error {
	const slack = 500 // of work, which is not worth a second wait
	for paid := 0; ; {
		done, err := s.enter(ctx, q, q.work+paid)
		if err != nil {
			return err
		}
		unnamed, ran := 0, false
		err = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
			unnamed = s.weigh(q.Kind, r.State().Unnamed(&q.Request)) // such as the nodes of a job that it ends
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
	var history []*state.Change
	outcome := make(chan error, 1)
	queueing, stop := context.WithTimeout(ctx, queueWait)
	defer stop()
	err := s.visit(queueing, q, func(r *root.Root, done func()) {
		finish := func(applied state.Result, err error) {
			done()
			result, history = applied, r.State().History
			outcome <- err
		}
		late := func() error { return callerOf(ctx).checkDeadline(s.root.Now()) }
		if err := cmp.Or(callerOf(ctx).recheck(r), late()); err != nil {
			finish(state.Result{}, err)
			return
		}
		_ = r.Date(&q.Request) // Submit reports a failure
		note, q.reading = overview.Caution(r.State(), &q.Request), r.State().IsReading(&q.Request)
		r.SubmitUnless(late, q.Request, finish)
		if q.Kind == state.NodesOff { // it waits for managers' readings, and the root bounds how many do
			done()
		}
	})
	if err != nil {
		return state.Result{}, "", err
	}
	select {
	case err := <-outcome:
		s.changes.follow(history)
		if !errors.Is(err, root.ErrUnknown) {
			return result, note, err
		}
	case <-ctx.Done():
	}
	return state.Result{}, "", unknownOutcome()
}
