package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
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
	// What needs slurmdbd runs beside the lists, so that a database that hangs delays none of them.
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { warn(priorities.Check(ctx)...) })
	done, err := slurm.Reconcile(ctx, roots, priorities)
	if err != nil {
		return err
	}
	c.print(done)
	beside.Go(func() {
		if err := slurm.DateRuns(ctx, roots, priorities, done); err != nil {
			warn(err.Error())
		}
	})
	return slurm.Watch(ctx, roots, priorities, done, began.Add(c.Watch))
}

func (c *slurmReconcileCommand) print(done slurm.Reconciled) {
	switch {
	case c.JSON:
		_ = json.NewEncoder(os.Stdout).Encode(done) // as with Println, a closed output stops nothing
	case done.Ignored > 0:
		fmt.Printf("running jobs: %d, and %d ignored\n", done.Jobs, done.Ignored)
	default:
		fmt.Println("running jobs:", done.Jobs)
	}
	if done.Warning != "" {
		warn(done.Warning)
	}
}

func warn(warnings ...string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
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
