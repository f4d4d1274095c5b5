package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// testPoll is how often a test's nodes are looked at. Their readings are no fresher.
const testPoll = time.Second

type nodeClearCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits. It may name removed nodes."`
}

func (cmd *nodeClearCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).ClearDevices, api.Devices{Change: cmd.change(), Nodes: cmd.Nodes})
}

type nodeTestCmd struct {
	changing
	Nodes string `arg:"" help:"A hostlist of nodes or circuits."`
}

// testResult has a hostlist for each thing that can become of a test.
type testResult struct {
	Revision  uint64 `json:"revision"`
	Passed    string `json:"passed"`
	Partly    string `json:"partly"` // some part was idle
	Failed    string `json:"failed"`
	Undecided string `json:"undecided"`
}

func (cmd *nodeTestCmd) Run(ctx context.Context) error {
	request := api.Devices{Change: cmd.change(), Nodes: cmd.Nodes}
	if cmd.DryRun || cmd.NoWait {
		return apply(ctx, &cmd.changing, (*client.Client).TestDevices, request)
	}
	return cmd.run(func(c *client.Client) error {
		before, err := c.Nodes(ctx, cmd.Nodes, api.NodeDeparting)
		if err != nil {
			return err
		}
		saved, err := c.TestDevices(ctx, request)
		if err != nil {
			return err
		}
		notef("saved at revision %d; waiting up to %v for a load that uses all parts of each node", saved.Revision, cmd.Wait)
		result, err := cmd.await(ctx, c, saved.Revision, before)
		if err != nil {
			return err
		}
		return errors.Join(result.err(), show(&cmd.common, result, func(p printer, r testResult) {
			p.row("passed", orDash(r.Passed))
			if r.Partly != "" {
				p.row("partly", r.Partly)
			}
			p.row("failed", orDash(r.Failed))
			p.row("undecided", orDash(r.Undecided))
		}))
	})
}

// await follows the tests until all are decided, or the wait is over. A device that was departing before may have
// been mended since, so it gets the whole wait to serve its probation.
func (cmd *nodeTestCmd) await(ctx context.Context, c *client.Client, revision uint64, departing []api.Node) (testResult, error) {
	onProbation := map[string]bool{}
	for _, n := range departing {
		onProbation[n.Name] = n.Doubt == api.DeviceQuarantined
	}
	for end := time.Now().Add(cmd.Wait); ; time.Sleep(min(testPoll, time.Until(end))) {
		nodes, err := c.Nodes(ctx, cmd.Nodes, "")
		if err != nil {
			return testResult{}, err
		}
		mayPass := false
		for _, n := range nodes {
			onProbation[n.Name] = onProbation[n.Name] && n.State == api.NodeDeparting
			mayPass = mayPass || onProbation[n.Name]
		}
		if result := judgeTests(revision, nodes); result.Undecided == "" && !mayPass || time.Now().After(end) {
			return result, nil
		}
	}
}

func judgeTests(revision uint64, nodes []api.Node) testResult {
	var passed, partly, failed, undecided []string
	for _, n := range nodes {
		switch {
		case n.Doubt == api.DeviceQuarantined && n.State == api.NodeDeparting:
			failed = append(failed, n.Name)
		case n.Doubt != "" || !n.Tested:
			undecided = append(undecided, n.Name)
		case n.PartlyTested:
			partly = append(partly, n.Name)
		default:
			passed = append(passed, n.Name)
		}
	}
	return testResult{revision, hostlist.Compress(passed), hostlist.Compress(partly), hostlist.Compress(failed), hostlist.Compress(undecided)}
}

func (r testResult) err() error {
	switch {
	case r.Failed != "":
		return &exitError{exitNotEnforced, fmt.Sprintf("the devices of %s drew more than their settings, and are quarantined", brief(r.Failed))}
	case r.Undecided != "":
		return &exitError{exitNotEnforced, fmt.Sprintf("no load has tested %s yet. The next one will, without this command, unless the node is cleared or removed first. "+
			"On a busy node a test waits while a job's minimum is above its floor, a limit leaves no room for it, or a sensor has failed", brief(r.Undecided))}
	case r.Partly != "":
		return &exitError{exitNotEnforced, fmt.Sprintf("the load left a part of %s idle, so only the other parts have passed; test again under a load that uses every part", brief(r.Partly))}
	}
	return nil
}
