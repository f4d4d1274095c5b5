// Package kube tells the roots which jobs Kubernetes runs. It watches pods and groups them into jobs,
// sends a notice for each change, and repairs with lists and dates what notices have missed.
// It changes no pod, and all that it says is a hint: the cap holds without it.
package kube

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"sync"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"wattlease/internal/operator/api"
)

// Config says what a connector connects.
type Config struct {
	Kubernetes kubernetes.Interface
	Namespace  string           // of the Lease
	Halls      map[string]Roots // by name; a single cluster has none
	Dir        string           // which may have the file of priority classes
	Log        *slog.Logger
}

type connector struct {
	Config
	jobs *jobs
	lock *timedLock
}

// Run returns when ctx ends, or at once if the file of priority classes has a mistake. It waits out any other failure.
func Run(ctx context.Context, config Config) error {
	classes, err := loadClasses(config.Dir)
	if err != nil {
		return err
	}
	host, _ := os.Hostname() // it only makes the Lease easier to read
	c := connector{Config: config, jobs: newJobs(classes)}
	c.lock = &timedLock{contact: c.jobs.noteContact, Interface: &resourcelock.LeaseLock{
		LeaseMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: leaseName}, Client: c.Kubernetes.CoordinationV1(),
		LockConfig: resourcelock.ResourceLockConfig{Identity: host + "_" + rand.Text()[:8]},
	}}
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { c.followClasses(ctx, classes) })
	for ctx.Err() == nil {
		c.serveTerm(ctx)
	}
	return nil
}

// serveTerm stands by until this process has the Lease, and leads until it has lost it.
// One that stands by watches too, so that it can date the pods that are deleted while nobody leads.
func (c *connector) serveTerm(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	standby, elected := context.WithCancel(ctx)
	terms := make(chan context.Context, 1)
	all.Go(func() {
		defer resign()
		leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
			Lock: c.lock, LeaseDuration: leaseTerm, RenewDeadline: renewDeadline, RetryPeriod: renewEvery, ReleaseOnCancel: true,
			Callbacks: leaderelection.LeaderCallbacks{
				OnStartedLeading: func(term context.Context) { terms <- term; elected() },
				OnStoppedLeading: func() {},
			},
		})
	})
	c.watch(standby, func() { c.Log.Info("watching pods, and standing by for the Lease") })
	select {
	case <-ctx.Done():
	case term := <-terms:
		// The pods are listed anew, since a watch may be behind what the last leader has said.
		c.watch(term, func() { all.Go(func() { c.lead(term) }) })
	}
}

func (c *connector) watch(ctx context.Context, listed func()) {
	watchPods(ctx, c.Kubernetes.CoreV1().Pods(metav1.NamespaceAll), c.jobs, listed)
	c.jobs.stopWatching()
}

// lead serves each hall by itself, so that one which is down delays no other.
func (c *connector) lead(ctx context.Context) {
	c.Log.Info("leading")
	defer c.Log.Info("no longer leading")
	var all sync.WaitGroup
	defer all.Wait()
	for name, roots := range c.Halls {
		log := c.Log
		if name != "" {
			log = log.With("hall", name)
		}
		lists := make(chan []api.Job, 1)
		all.Go(func() { newReporter(c.jobs, roots, c.Kubernetes.CoreV1(), log).run(ctx, lists) })
		all.Go(func() {
			newTeller(c.jobs, fencedRoots{roots, c.lock}, log).run(ctx, func(known []api.Job) {
				select {
				case lists <- known:
				default: // Events can wait for the next list
				}
			})
		})
	}
}
