package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"wattlease/internal/node/agentd"
	"wattlease/internal/node/device"
	"wattlease/internal/node/guard/link"
)

// redialGap spaces the tries to reach a guard, and redialWarningGap the log's lines about them.
const redialGap, redialWarningGap = 200 * time.Millisecond, time.Minute

// serveGuarded runs a real node's agent. Each run of the guard starts at the floor, so it gets a new run of the agent.
func (c *nodeAgentCommand) serveGuarded(ctx context.Context, socket string, agents agentd.Config) error {
	switch {
	case len(agents.Nodes) > 1:
		return errors.New("a real node needs an agent of its own; give --name one node")
	case c.describesSimulation():
		return errors.New("this node's guard describes its hardware; leave out --device, --min, --max, --demand, --trace and --simulate")
	}
	warnings := rate.Sometimes{Interval: redialWarningGap}
	for ; ctx.Err() == nil; awaitRedial(ctx) {
		if guard := awaitGuard(ctx, socket, agents, &warnings); guard != nil {
			if err := c.serveThrough(ctx, guard, agents); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitGuard returns nil if ctx ends first. Meanwhile the roots hear that the machine runs, since a dead guard leaves its limits as they were.
func awaitGuard(ctx context.Context, socket string, agents agentd.Config, warnings *rate.Sometimes) *link.Driver {
	waiting, stop := context.WithCancel(ctx)
	var beacon sync.WaitGroup
	defer beacon.Wait()
	defer stop()
	sayRunning := sync.OnceFunc(func() {
		beacon.Go(func() {
			if err := agentd.SayRunning(waiting, agents); waiting.Err() == nil {
				agents.Log.Warn("the roots cannot be told that this machine runs", "error", err)
			}
		})
	})
	for ; ctx.Err() == nil; awaitRedial(ctx) {
		guard, err := link.Dial(ctx, socket)
		if err == nil {
			return guard
		}
		warnings.Do(func() { agents.Log.Warn("waiting for the guard", "error", err) })
		sayRunning()
	}
	return nil
}

func awaitRedial(ctx context.Context) {
	select {
	case <-time.After(redialGap):
	case <-ctx.Done():
	}
}

// serveThrough runs the agent until ctx ends or the guard goes.
func (c *nodeAgentCommand) serveThrough(ctx context.Context, guard *link.Driver, agents agentd.Config) error {
	defer guard.Close()
	agents.Drivers = []device.Driver{guard}
	if err := c.serve(guard.Open(), agents); guard.Open().Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		agents.Log.Warn("lost the guard", "error", context.Cause(guard.Open()))
	}
	return nil
}
