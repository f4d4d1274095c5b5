package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/config/cluster"
	"wattlease/internal/node/agentd"
)

// This file decides whether an agent drives its machine or a simulation.

// describesSimulation reports whether some flag makes sense only for a simulated device.
func (c *nodeAgentCommand) describesSimulation() bool {
	return c.Simulate || c.Device != datasheet.Spec{} || c.Min != 0 || c.Max != 0 || c.Demand != 0 || c.Trace != ""
}

func (c *nodeAgentCommand) toldToSimulate(config *cluster.Config, name string) bool {
	return c.describesSimulation() || config.SaysSimulate(name)
}

// guardSocket returns the socket of the guard to use, or "" to simulate. packaged is where the packaged guard listens.
func (c *nodeAgentCommand) guardSocket(config *cluster.Config, names []string, packaged string) (string, error) {
	isReal := func(name string) bool { return config.Sheet(name).Mode != datasheet.Simulate }
	untold := slices.ContainsFunc(names, func(name string) bool { return !c.toldToSimulate(config, name) })
	guarded := mayExist(packaged)
	switch {
	case c.Guard != "" || slices.ContainsFunc(names, isReal) || untold && (guarded || c.ExpectGuard):
		return cmp.Or(c.Guard, packaged), nil
	case guarded:
		return "", fmt.Errorf("this machine has a guard, at %s, so its agent may not simulate; leave out --simulate, the simulated hardware's flags "+
			"and the type's `mode: simulate`, or stop wattlease-guard and delete that socket's directory", packaged)
	}
	return "", nil
}

// mayExist is also true for a user outside the guard's group, who cannot look into its directory.
func mayExist(socket string) bool {
	_, err := os.Stat(socket)
	return err == nil || errors.Is(err, fs.ErrPermission)
}

func logSimulation(log *slog.Logger, nodes []agentd.Node) {
	names := map[bool][]string{}
	for _, n := range nodes {
		names[n.Untold] = append(names[n.Untold], n.Name)
	}
	if told := names[false]; told != nil {
		log.Info("the devices are simulated, so no real power is capped", "nodes", hostlist.Compress(told))
	}
	if untold := names[true]; untold != nil {
		log.Info("the devices are simulated, since no type in the cluster file gives them a mode, so no real power is capped; "+
			"give a real node --guard, and any other --simulate", "nodes", hostlist.Compress(untold))
	}
}
