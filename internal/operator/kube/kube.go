// Package kube tells the roots which jobs Kubernetes runs. It watches pods and groups them into jobs,
// sends a notice for each change, and repairs with lists and dates what notices have missed.
// It changes no pod, and all that it says is a hint: the cap holds without it.
package kube

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"wattlease/internal/operator/api"
)

// Config says what a connector connects.
type Config struct {
	Server    Server
	Namespace string           // of the Lease
	Halls     map[string]Roots // by name; a single cluster has none
	Dir       string           // which may have the file of priority classes
	Log       *slog.Logger
}

type connector struct {
	Config
	jobs      *jobs
	candidate *candidate
}

// Run returns when ctx ends, or at once if the file of priority classes has a mistake. It waits out any other failure.
func Run(ctx context.Context, config Config) error {
	classes, err := loadClasses(config.Dir)
	if err != nil {
		return err
	}
	c := connector{Config: config, jobs: newJobs(classes)}
	c.candidate = newCandidate(config, c.jobs.noteContact)
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { c.followClasses(ctx, classes) })
	for name, roots := range c.Halls {
		all.Go(func() { c.candidate.probe(ctx, roots, c.logOf(name)) })
	}
	for ctx.Err() == nil {
		// One that stands by watches too, so that it can date the pods that are deleted while nobody leads.
		c.watchUntil(ctx, true, func(context.Context) { c.Log.Info("watching pods, and standing by for the Lease") })
		// The pods are listed anew, since that watch may be behind what the last leader has said.
		c.watchUntil(ctx, false, c.lead)
	}
	c.candidate.resign(ctx)
	return nil
}

// watchUntil watches pods until this process leads, or until it does not. Once they are listed it starts serve.
func (c *connector) watchUntil(ctx context.Context, leads bool, serve func(context.Context)) {
	defer c.jobs.setCurrent(time.Time{})
	var all sync.WaitGroup
	defer all.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	all.Go(func() { watchPods(ctx, c.Server, c.jobs, c.Log, func() { all.Go(func() { serve(ctx) }) }) })
	c.candidate.campaign(ctx, leads)
}

func (c *connector) logOf(hall string) *slog.Logger {
	if hall == "" {
		return c.Log
	}
	return c.Log.With("hall", hall)
}

// lead serves each hall by itself, so that one which is down delays no other.
func (c *connector) lead(ctx context.Context) {
	c.Log.Info("leading")
	defer c.Log.Info("no longer leading")
	var all sync.WaitGroup
	defer all.Wait()
	for name, roots := range c.Halls {
		h, log, lists := &hall{jobs: c.jobs}, c.logOf(name), make(chan []api.Job, 1)
		all.Go(func() { newReporter(h, roots, c.Server, log).run(ctx, lists) })
		all.Go(func() {
			newTeller(h, c.Server, fencedRoots{roots, c.candidate}, log).run(ctx, func(known []api.Job) {
				select {
				case lists <- known:
				default: // Events can wait for the next list
				}
			})
		})
	}
}
