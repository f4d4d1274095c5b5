package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/slurm"
)

// slurmController is the way from one Slurm controller to its cluster, or to each of the halls that its directory lists.
type slurmController struct{ cli.Connection }

// each calls do for the cluster, or for all halls at once, so that one which is down delays no other. It returns each one's error.
func (c *slurmController) each(do func(hall string, roots *client.Client) error) []error {
	halls := c.HallNames()
	if len(halls) == 0 {
		return []error{call(c.Connection, "", do)}
	}
	errs := make([]error, len(halls))
	var all sync.WaitGroup
	for i, hall := range halls {
		all.Go(func() {
			if err := call(c.ToHall(hall), hall, do); err != nil {
				errs[i] = fmt.Errorf("hall %s: %w", hall, err)
			}
		})
	}
	all.Wait()
	return errs
}

func call(to cli.Connection, hall string, do func(string, *client.Client) error) error {
	to.Unattended = true
	roots, err := to.Client()
	if err != nil {
		return cli.Report(err, false)
	}
	defer roots.Close()
	return do(hall, roots)
}

// unlessElsewhere joins the halls' answers to a job's notice. It is no error that a hall has none of the job's nodes, if another has some.
func unlessElsewhere(errs []error) error {
	others := slices.DeleteFunc(slices.Clone(errs), func(err error) bool {
		problem, ok := errors.AsType[*api.Problem](err)
		return ok && problem.Code == api.CodeNotFound
	})
	if len(others) == 0 {
		return cmp.Or(errs...)
	}
	return errors.Join(others...)
}

// switchInHalls has each hall switch its own nodes. Once any has saved a change, no error says that nothing was changed.
func (c *slurmSwitch) switchInHalls(ctx context.Context, do slurm.Switch) error {
	homes := slurm.NewHomes(c.Nodes)
	var changed atomic.Pointer[client.Client]
	errs := c.each(func(hall string, roots *client.Client) error {
		err := homes.Switch(ctx, hall, roots, do)
		if saved, doubted := roots.Changed(); saved {
			changed.Store(roots)
		} else if doubted {
			changed.CompareAndSwap(nil, roots)
		}
		return err
	})
	for i, hall := range c.HallNames() {
		switch roots := changed.Load(); {
		case homes.Excuses(hall):
			errs[i] = nil
		case roots != nil && errs[i] != nil:
			errs[i] = fmt.Errorf("hall %s: %w", hall, cli.ReportAfter(roots, errors.Unwrap(errs[i]), false))
		case errs[i] != nil:
			errs[i] = fmt.Errorf("hall %s: %w", hall, cli.Report(errors.Unwrap(errs[i]), false))
		}
	}
	return errors.Join(errs...)
}

func (c *slurmController) priorities() (slurm.Priorities, error) {
	if len(c.HallNames()) > 0 {
		return slurm.LoadPriorities(c.Cluster)
	}
	config, err := cluster.Load(c.Cluster)
	if err != nil {
		return slurm.Priorities{}, err
	}
	return slurm.LoadPriorities(config.Dir)
}
