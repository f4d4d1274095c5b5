package kube

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"k8s.io/client-go/util/workqueue"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

const (
	// senders is how many notices may be on their way at once. The roots save them together.
	senders = 32

	// noticeGap spaces one job's notices after the first few, so that a thousand pods that start together do not take one each.
	noticeGap   = 100 * time.Millisecond
	noticeBurst = 8

	// gather lets changes that come together share a notice. A state that lasted an instant could otherwise stand for a whole noticeGap.
	gather = 5 * time.Millisecond

	// mostRetries is how many refused notices are sent again in each round of dates.
	mostRetries = 1000

	retryAfter = time.Second
)

// teller tells one cluster's roots of the jobs, for as long as this process leads.
//
// A notice always has its job's whole present state, and one job's notices never overlap. So none needs
// to be kept: a job that has changed is marked, and a notice that fails only marks it again.
type teller struct {
	*hall
	server Server
	roots  Roots
	log    *slog.Logger
	queue  workqueue.TypedInterface[string]

	complaints rate.Sometimes

	marks   sync.Mutex           // is taken after the lock of jobs
	untold  map[string]time.Time // the first change of each job that no notice has yet taken up
	telling map[string]time.Time // and of each whose notice is on its way
	undated map[string]time.Time // and of each whose notice came too late to date it
	refused map[string]time.Time // and of each whose notice was refused, as during an upgrade of the roots
	paidUp  map[string]time.Time // when each job may again send a whole burst
	noticed map[string]bool      // the jobs for which a notice has gone out since the last round of dates

	floors       map[string]time.Time // the jobs whose floor is later, until the roots have caught up; see spareNoticed
	recalledFrom string               // the bookmark from which they are doing so

	bookmark string    // the last one that this teller saved
	floor    time.Time // nothing earlier is dated, since the roots may know more of that time

	version string    // for a bookmark: the roots know of all changes of pods up to this
	coming  versionAt // takes its place once they know of all until then

	unregistered string // the nodes that the last list named in vain
}

func newTeller(h *hall, server Server, roots Roots, log *slog.Logger) *teller {
	return &teller{
		hall: h, server: server, roots: roots, log: log, queue: workqueue.NewTyped[string](), complaints: rate.Sometimes{Interval: 10 * time.Second},
		untold: map[string]time.Time{}, telling: map[string]time.Time{}, undated: map[string]time.Time{}, refused: map[string]time.Time{}, paidUp: map[string]time.Time{},
		noticed: map[string]bool{}, floors: map[string]time.Time{},
	}
}

// run returns once ctx has ended. It passes the roots' jobs to listed after each reconciliation.
func (t *teller) run(ctx context.Context, listed func([]api.Job)) {
	defer t.listen(t)()
	var sending sync.WaitGroup
	defer sending.Wait()
	defer t.queue.ShutDown()
	for range senders {
		sending.Go(func() {
			for id, over := t.queue.Get(); !over && ctx.Err() == nil; id, over = t.queue.Get() {
				next := t.pace(id)
				sleep(ctx, gather)
				if !t.tell(ctx, id) {
					sleep(ctx, retryAfter)
				}
				if wait := time.Until(next); wait > 0 {
					time.AfterFunc(wait, func() { t.queue.Done(id) })
				} else { // under synctest, timers that are already due can crash the race detector
					t.queue.Done(id)
				}
			}
		})
	}
	t.keepRight(ctx, listed)
}

// note marks a job as changed at a time.
func (t *teller) note(id string, at time.Time) {
	t.marks.Lock()
	defer t.marks.Unlock()
	mark(t.untold, id, at)
	t.queue.Add(id)
}

func mark(first map[string]time.Time, id string, at time.Time) {
	if old, marked := first[id]; !marked || at.Before(old) {
		first[id] = at
	}
}

// tell sends a job's notice, and reports whether the roots have answered.
func (t *teller) tell(ctx context.Context, id string) bool {
	t.marks.Lock()
	changed, marked := t.untold[id]
	if delete(t.untold, id); marked {
		t.telling[id], t.noticed[id] = changed, true
	}
	t.marks.Unlock()
	if !marked { // the notice before took it up
		return true
	}
	late := time.Since(changed) > onTime // the client dates a notice from its first try
	err := t.send(ctx, id)
	if err != nil && ctx.Err() == nil {
		t.complaints.Do(func() { t.log.Warn("a job's notice was not saved", "job", id, "cause", err) })
	}
	answered := err == nil || hasCode(err, api.CodeInvalid) || hasCode(err, api.CodeRefused)
	if !answered {
		t.note(id, changed)
	}
	t.marks.Lock()
	defer t.marks.Unlock()
	switch delete(t.telling, id); {
	case answered && err != nil:
		mark(t.refused, id, changed)
	case answered && late:
		mark(t.undated, id, changed)
	}
	return answered
}

// pace counts a notice, and returns when the job's next one may go.
func (t *teller) pace(id string) time.Time {
	t.marks.Lock()
	defer t.marks.Unlock()
	t.paidUp[id] = later(t.paidUp[id], time.Now()).Add(noticeGap)
	return t.paidUp[id].Add(-noticeBurst * noticeGap)
}

// tidy has refused notices sent again. They do not hold the bookmark back, since one may be refused for as long as its job runs.
func (t *teller) tidy() {
	t.marks.Lock()
	defer t.marks.Unlock()
	maps.DeleteFunc(t.paidUp, func(_ string, at time.Time) bool { return time.Since(at) > 0 })
	retried := 0
	for id, changed := range t.refused {
		if retried++; retried > mostRetries {
			break
		}
		mark(t.untold, id, changed)
		t.queue.Add(id)
		delete(t.refused, id)
	}
}

func (t *teller) send(ctx context.Context, id string) error {
	if notice, runs := t.notice(id); runs {
		_, err := t.roots.StartJob(ctx, api.StartJob{JobNotice: notice, Resize: true})
		if !hasCode(err, api.CodeNotFound) { // which says that it has no registered node, though it may have had one
			return err
		}
	}
	_, err := t.roots.EndJob(ctx, api.EndJob{ID: id})
	return err
}

func hasCode(err error, code string) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && problem.Code == code
}

// sleep reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Roots is the part of the API's client that the connector uses.
type Roots interface {
	scheduler.Roots
	WhyJob(ctx context.Context, id string) (api.Why, error)
}
