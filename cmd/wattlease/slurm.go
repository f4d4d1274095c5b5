package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/slurm"
)

func init() {
	commands = append(commands, &struct {
		Slurm struct {
			Hook      slurmHookCommand      `cmd:"" help:"Report the job that slurmctld starts or ends. Give Slurm the slurm-hook script, which never fails, and not this command."`
			Reconcile slurmReconcileCommand `cmd:"" help:"Make the list of jobs that of squeue."`
		} `cmd:"" group:"Setting up" help:"Tell the cluster of Slurm's jobs."`
	}{})
}

type slurmHookCommand struct{ cli.Connection }

func (c *slurmHookCommand) Run(ctx context.Context) error {
	roots, err := c.Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	// A mistake in the priorities is reported, but the job is still announced, as normal.
	priorities, err := loadPriorities(c.Cluster)
	return errors.Join(err, slurm.Hook(ctx, roots, priorities, os.Getenv))
}

type slurmReconcileCommand struct {
	cli.Connection
	JSON bool `help:"Print one line of JSON."`
}

func (c *slurmReconcileCommand) Run(ctx context.Context) error {
	return cli.Report(c.reconcile(ctx), c.JSON)
}

func (c *slurmReconcileCommand) reconcile(ctx context.Context) error {
	roots, err := c.Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	priorities, err := loadPriorities(c.Cluster)
	if err != nil {
		return err
	}
	jobs, err := slurm.Reconcile(ctx, roots, priorities)
	switch {
	case err != nil:
	case c.JSON:
		fmt.Printf("{\"jobs\":%d}\n", jobs)
	default:
		fmt.Println("running jobs:", jobs)
	}
	if err == nil {
		for _, warning := range priorities.Check(ctx) {
			fmt.Fprintln(os.Stderr, "warning:", warning)
		}
	}
	return err
}

func loadPriorities(clusterPath string) (slurm.Priorities, error) {
	config, err := cluster.Load(clusterPath)
	if err != nil {
		return nil, err
	}
	return slurm.LoadPriorities(config.Dir)
}
