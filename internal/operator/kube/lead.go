package kube

import (
	"context"
	"sync/atomic"
	"time"

	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"wattlease/internal/operator/api"
)

// Only the holder of a Lease in Kubernetes tells the roots anything. Of two that did, the slower would start jobs again that had ended.
const (
	leaseName     = "wattlease-kube"
	leaseTerm     = 6 * time.Second
	renewDeadline = 4 * time.Second
	renewEvery    = time.Second
)

// timedLock is a Lease that remembers how long it is surely this process's.
type timedLock struct {
	resourcelock.Interface
	contact func(asked time.Time)
	until   atomic.Pointer[time.Time]
}

func (l *timedLock) Get(ctx context.Context) (*resourcelock.LeaderElectionRecord, []byte, error) {
	asked := time.Now()
	record, raw, err := l.Interface.Get(ctx)
	if err == nil {
		l.contact(asked)
	}
	return record, raw, err
}

func (l *timedLock) Create(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	return l.write(ctx, record, l.Interface.Create)
}

func (l *timedLock) Update(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	return l.write(ctx, record, l.Interface.Update)
}

func (l *timedLock) write(ctx context.Context, record resourcelock.LeaderElectionRecord, write func(context.Context, resourcelock.LeaderElectionRecord) error) error {
	asked := time.Now()
	err := write(ctx, record)
	if err == nil && record.HolderIdentity == l.Identity() {
		l.until.Store(new(asked.Add(leaseTerm)))
		l.contact(asked)
	}
	return err
}

// fencedRoots gives each change the Lease's end as its deadline, after which the roots refuse it.
// So a process that wakes from a pause, and does not yet know that it has been replaced, changes nothing.
type fencedRoots struct {
	Roots
	lock *timedLock
}

func fenced[R any](ctx context.Context, lock *timedLock, change func(context.Context, R) (api.Saved, error), request R) (api.Saved, error) {
	ctx, cancel := context.WithDeadline(ctx, *lock.until.Load())
	defer cancel()
	if err := ctx.Err(); err != nil {
		return api.Saved{}, err
	}
	return change(ctx, request)
}

func (f fencedRoots) StartJob(ctx context.Context, r api.StartJob) (api.Saved, error) {
	return fenced(ctx, f.lock, f.Roots.StartJob, r)
}

func (f fencedRoots) EndJob(ctx context.Context, r api.EndJob) (api.Saved, error) {
	return fenced(ctx, f.lock, f.Roots.EndJob, r)
}

func (f fencedRoots) ReconcileJobs(ctx context.Context, r api.ReconcileJobs) (api.Saved, error) {
	return fenced(ctx, f.lock, f.Roots.ReconcileJobs, r)
}

func (f fencedRoots) DateRuns(ctx context.Context, r api.DateRuns) (api.Saved, error) {
	return fenced(ctx, f.lock, f.Roots.DateRuns, r)
}
