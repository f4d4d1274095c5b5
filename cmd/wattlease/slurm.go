package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/scheduler"
	"wattlease/internal/operator/slurm"
)

type slurmHookCommand struct{ slurmController }

func (c *slurmHookCommand) Run(ctx context.Context) error {
	// A mistake in the priorities is reported, but the job is still announced, as normal.
	priorities, mistake := c.priorities()
	return unlessElsewhere(c.each(func(hall string, roots *client.Client) error {
		err := errors.Join(mistake, slurm.Hook(ctx, roots, priorities, os.Getenv))
		if hall != "" {
			return err
		}
		return cli.ReportAfter(roots, err, false)
	}))
}

type slurmReconcileCommand struct {
	slurmController
	JSON  bool          `help:"Print one line of JSON."`
	Watch time.Duration `help:"If there is a qos.yaml, stay this long, and reconcile again within 2s of each start whose QOS the hook was not told."`
}

func (c *slurmReconcileCommand) Run(ctx context.Context) error {
	return cli.Report(c.reconcile(ctx), c.JSON)
}

func (c *slurmReconcileCommand) reconcile(ctx context.Context) error {
	began := time.Now()
	priorities, err := c.priorities()
	if err != nil {
		return err
	}
	// What needs slurmdbd runs beside the lists, so that a database that hangs delays none of them.
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { warn(priorities.Check(ctx)...) })
	var printing sync.Mutex
	var halls []slurm.Reconciled
	witness := slurm.NewWitness()
	return errors.Join(c.each(func(hall string, own *client.Client) error {
		var roots scheduler.Roots = own
		if hall != "" {
			roots = witness.Attend(own)
		}
		done, err := slurm.Reconcile(ctx, roots, priorities)
		if err != nil {
			return err
		}
		printing.Lock()
		if halls = append(halls, done); hall != "" { // most of the nodes that one hall lacks are in others
			done.Hall, done.Warning = hall, slurm.Homeless(halls, len(c.HallNames()))
		}
		c.print(done)
		printing.Unlock()
		return followUp(ctx, roots, priorities, done, began.Add(c.Watch))
	})...)
}

// followUp does what comes after a cluster has taken a list.
func followUp(ctx context.Context, roots scheduler.Roots, priorities slurm.Priorities, done slurm.Reconciled, watchUntil time.Time) error {
	var dating sync.WaitGroup
	defer dating.Wait()
	dating.Go(func() {
		if err := slurm.DateRuns(ctx, roots, priorities, done); err != nil {
			warn(err.Error())
		}
	})
	return slurm.Watch(ctx, roots, priorities, done, watchUntil)
}

func (c *slurmReconcileCommand) print(done slurm.Reconciled) {
	if done.Hall != "" && !c.JSON {
		fmt.Printf("hall %s: ", done.Hall)
	}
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
	slurmController
	Nodes string        `arg:"" help:"The hostlist that Slurm gave. Nodes that are not registered are ignored."`
	Wait  time.Duration `default:"25s" help:"When to give up. Keep it under SuspendTimeout, less the time that powering down takes."`
}

func (c *slurmSwitch) run(ctx context.Context, do slurm.Switch) error {
	if c.Wait <= 0 {
		return errors.New("--wait must be above zero")
	}
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	if len(c.HallNames()) > 0 {
		return c.switchInHalls(ctx, do)
	}
	return errors.Join(c.each(func(_ string, roots *client.Client) error {
		return cli.ReportAfter(roots, do(ctx, roots, c.Nodes), false)
	})...)
}

type slurmOffCommand struct{ slurmSwitch }

func (c *slurmOffCommand) Run(ctx context.Context) error { return c.run(ctx, slurm.SwitchOff) }

type slurmOnCommand struct{ slurmSwitch }

func (c *slurmOnCommand) Run(ctx context.Context) error { return c.run(ctx, slurm.SwitchOn) }
