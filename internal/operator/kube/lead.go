package kube

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	coordinationv1 "k8s.io/api/coordination/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"wattlease/internal/operator/api"
)

// Only the holder of a Lease in Kubernetes tells the roots anything. Of two that did, the slower would start jobs again that had ended.
const (
	leaseName  = "wattlease-kube"
	leaseTerm  = 6 * time.Second
	renewEvery = time.Second

	// A process that no root has answered for this long leaves the Lease to one that may do better.
	deafAfter = 10 * time.Second
)

// candidate takes and renews the Lease. It compares no two clocks: a holder counts its term from before
// it wrote the Lease, and a rival counts from after it first read that version.
type candidate struct {
	server          Server
	namespace, name string
	contact         func(asked time.Time) // is told of each answer
	log             *slog.Logger
	complaints      rate.Sometimes

	seen     *coordinationv1.Lease
	seenAt   time.Time
	until    atomic.Pointer[time.Time] // the Lease is this process's until then
	answered atomic.Pointer[time.Time] // when some hall's roots last did
}

func newCandidate(config Config, contact func(time.Time)) *candidate {
	host, _ := os.Hostname() // it only makes the Lease easier to read
	c := &candidate{
		server: config.Server, namespace: config.Namespace, name: host + "_" + rand.Text()[:8], contact: contact,
		log: config.Log, complaints: rate.Sometimes{Interval: 10 * time.Second}, seen: &coordinationv1.Lease{},
	}
	c.until.Store(&time.Time{})
	c.answered.Store(new(time.Now()))
	return c
}

// probe keeps asking one hall's roots whether they hear this process and take its token.
func (c *candidate) probe(ctx context.Context, roots Roots, log *slog.Logger) {
	complaints := rate.Sometimes{Interval: listEvery}
	for sleep(ctx, renewEvery) {
		if _, err := roots.Accounting(ctx); err == nil {
			c.answered.Store(new(time.Now()))
		} else if ctx.Err() == nil {
			complaints.Do(func() { log.Warn("cannot call the roots; still trying", "cause", err) })
		}
	}
}

func (c *candidate) leads() bool { return time.Now().Before(*c.until.Load()) }

// campaign tries for the Lease again and again, until ctx ends or leads says what is wanted. A term that has run out is not renewed in silence.
func (c *candidate) campaign(ctx context.Context, wanted bool) {
	for c.leads() != wanted {
		if err := c.try(ctx); err != nil && ctx.Err() == nil && !apierrors.IsConflict(err) && !apierrors.IsAlreadyExists(err) {
			c.complaints.Do(func() { c.log.Warn("cannot get the Lease; still trying", "namespace", c.namespace, "cause", err) })
		}
		if c.leads() == wanted || !sleep(ctx, renewEvery) {
			return
		}
	}
}

func (c *candidate) try(ctx context.Context) error {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, leaseTerm/2)
	defer cancel()
	lease, err := c.server.GetLease(ctx, c.namespace, leaseName)
	if apierrors.IsNotFound(err) { // if someone has deleted it, its holder still has the rest of its term
		lease = &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Namespace: c.namespace, Name: leaseName}}
		lease.Spec.HolderIdentity = c.seen.Spec.HolderIdentity
	} else if err != nil {
		return err
	}
	c.contact(asked)
	if lease.ResourceVersion != c.seen.ResourceVersion {
		c.seen, c.seenAt = lease.DeepCopy(), time.Now()
	}
	if holder := lease.Spec.HolderIdentity; holder != nil && *holder != "" && *holder != c.name && time.Since(c.seenAt) < leaseTerm {
		c.until.Store(&time.Time{})
		return nil
	}
	if time.Since(*c.answered.Load()) > deafAfter {
		return nil
	}
	lease.Spec = coordinationv1.LeaseSpec{HolderIdentity: &c.name, LeaseDurationSeconds: new(int32(leaseTerm.Seconds())), RenewTime: new(metav1.NowMicro())}
	if lease, err = c.server.PutLease(ctx, lease); err == nil {
		c.seen = lease
		c.until.Store(new(asked.Add(leaseTerm)))
	}
	return err
}

// resign spares a successor the wait. It comes after this process's last change.
func (c *candidate) resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewEvery)
	defer cancel()
	if !c.leads() {
		return
	}
	if lease, err := c.server.GetLease(ctx, c.namespace, leaseName); err == nil && lease.Spec.HolderIdentity != nil && *lease.Spec.HolderIdentity == c.name {
		lease.Spec.HolderIdentity = nil
		_, _ = c.server.PutLease(ctx, lease) // it runs out anyway
	}
}

// fencedRoots gives each change the Lease's end as its deadline, after which the roots refuse it.
// So a process that wakes from a pause, and does not yet know that it has been replaced, changes nothing.
type fencedRoots struct {
	Roots
	holder *candidate
}

func fenced[R any](ctx context.Context, holder *candidate, change func(context.Context, R) (api.Saved, error), request R) (api.Saved, error) {
	ctx, cancel := context.WithDeadline(ctx, *holder.until.Load())
	defer cancel()
	if err := ctx.Err(); err != nil {
		return api.Saved{}, err
	}
	return change(ctx, request)
}

func (f fencedRoots) StartJob(ctx context.Context, r api.StartJob) (api.Saved, error) {
	return fenced(ctx, f.holder, f.Roots.StartJob, r)
}

func (f fencedRoots) EndJob(ctx context.Context, r api.EndJob) (api.Saved, error) {
	return fenced(ctx, f.holder, f.Roots.EndJob, r)
}

func (f fencedRoots) ReconcileJobs(ctx context.Context, r api.ReconcileJobs) (api.Saved, error) {
	return fenced(ctx, f.holder, f.Roots.ReconcileJobs, r)
}

func (f fencedRoots) DateRuns(ctx context.Context, r api.DateRuns) (api.Saved, error) {
	return fenced(ctx, f.holder, f.Roots.DateRuns, r)
}
