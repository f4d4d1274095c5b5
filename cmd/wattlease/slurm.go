package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/slurm"
)

type slurmHookCommand struct{ cli.Connection }

func (c *slurmHookCommand) Run(ctx context.Context) error {
	roots, err := c.Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	// A mistake in the priorities is reported, but the job is still announced, as normal.
	priorities, err := loadPriorities(c.Cluster)
	return cli.ReportAfter(roots, errors.Join(err, slurm.Hook(ctx, roots, priorities, os.Getenv)), false)
}

type slurmReconcileCommand struct {
	cli.Connection
	JSON  bool          `help:"Print one line of JSON."`
	Watch time.Duration `help:"If there is a qos.yaml, stay this long, and reconcile again within 2s of each start whose QOS the hook was not told."`
}

func (c *slurmReconcileCommand) Run(ctx context.Context) error {
	return cli.Report(c.reconcile(ctx), c.JSON)
}

func (c *slurmReconcileCommand) reconcile(ctx context.Context) error {
	began := time.Now()
	roots, err := c.Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	priorities, err := loadPriorities(c.Cluster)
	if err != nil {
		return err
	}
	done, err := slurm.Reconcile(ctx, roots, priorities)
	switch {
	case err != nil:
	case c.JSON:
		fmt.Printf("{\"jobs\":%d}\n", done.Jobs)
	default:
		fmt.Println("running jobs:", done.Jobs)
	}
	if done.Unmatched != "" {
		fmt.Fprintf(os.Stderr, "warning: no job was saved, since none has a registered node; Slurm names such as %.60s, and `wattlease node list` must have the same names\n", done.Unmatched)
	}
	if err != nil {
		return err
	}
	for _, warning := range priorities.Check(ctx) {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
	return slurm.Watch(ctx, roots, priorities, done, began.Add(c.Watch))
}

// slurmSwitch holds what both commands of power saving take.
type slurmSwitch struct {
	cli.Connection
	Nodes string        `arg:"" help:"The hostlist that Slurm gave. Nodes that are not registered are ignored."`
	Wait  time.Duration `default:"25s" help:"When to give up. Keep it under SuspendTimeout, less the time that powering down takes."`
}

func (c *slurmSwitch) run(ctx context.Context, do func(context.Context, *client.Client, string) error) error {
	if c.Wait <= 0 {
		return errors.New("--wait must be above zero")
	}
	roots, err := c.Client()
	if err != nil {
		return cli.Report(err, false)
	}
	defer roots.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	return cli.ReportAfter(roots, do(ctx, roots, c.Nodes), false)
}

type slurmOffCommand struct{ slurmSwitch }

func (c *slurmOffCommand) Run(ctx context.Context) error { return c.run(ctx, slurm.SwitchOff) }

type slurmOnCommand struct{ slurmSwitch }

func (c *slurmOnCommand) Run(ctx context.Context) error { return c.run(ctx, slurm.SwitchOn) }

func loadPriorities(clusterPath string) (slurm.Priorities, error) {
	config, err := cluster.Load(clusterPath)
	if err != nil {
		return slurm.Priorities{}, err
	}
	return slurm.LoadPriorities(config.Dir)
}
