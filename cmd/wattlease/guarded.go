package main

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"wattlease/internal/base/datasheet"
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
	case c.Device != datasheet.Spec{} || c.Min != 0 || c.Max != 0 || c.Demand != 0 || c.Trace != "":
		return errors.New("this node's guard describes its hardware; leave out --device, --min, --max, --demand and --trace")
	}
	warnings := rate.Sometimes{Interval: redialWarningGap}
	for ctx.Err() == nil {
		if guard, err := link.Dial(ctx, socket); err != nil {
			warnings.Do(func() { agents.Log.Warn("waiting for the guard", "error", err) })
		} else if err := c.serveThrough(ctx, guard, agents); err != nil {
			return err
		}
		select {
		case <-time.After(redialGap):
		case <-ctx.Done():
		}
	}
	return nil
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
