package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"

	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/discover"
	"wattlease/internal/node/parts/nvml"
	"wattlease/internal/node/parts/originals"
)

type enforceCommand struct{ guardFlags }

func (c *enforceCommand) Run(ctx context.Context) error {
	unlock, err := lock(c.Originals)
	if err != nil {
		return err
	}
	defer unlock()
	return c.serve(ctx, func(log *slog.Logger) (guardd.Config, error) {
		config, err := c.configure(log)
		if err != nil {
			return config, err
		}
		if err := lockMemory(); err != nil {
			log.Warn("jobs that fill the node's memory may delay the floor", "error", err)
		}
		config.Listen = func() (net.Listener, error) { // An old limit is lifted only once the new ones are in force.
			c.releaseUncapped(config)
			return c.listen()
		}
		return config, nil
	})
}

// configure opens the parts, and saves what `restore` will need.
func (c *enforceCommand) configure(log *slog.Logger) (guardd.Config, error) {
	config, err := c.prepare(parts.Writable, log)
	if err != nil {
		return config, errors.Join(err, c.lowerWhatIsLeft())
	}
	if err := originals.Save(c.Originals, config.Parts.Parts); err != nil {
		return config, err
	}
	if err := c.remember(); err != nil { // A full disk must not hold up the floor.
		log.Warn("`restore` may be unable to tell the cluster", "error", err)
	}
	config.Answered = c.rememberCluster
	return config, nil
}

// lowerWhatIsLeft is for a guard that cannot start. The last one may have died with a lease
// in force, so each part that a guard has capped is given its lowest limit.
func (c *enforceCommand) lowerWhatIsLeft() error {
	capped, err := originals.Names(c.Originals)
	options, badFlags := c.options(parts.Writable)
	if len(capped) == 0 || badFlags != nil {
		return err
	}
	options.Partial = true
	left, err := discover.Open(options)
	failures := make([]error, len(left.Parts))
	var writers sync.WaitGroup // A part that hangs must not hold up the others.
	for i, p := range left.Parts {
		if d := p.Describe(); slices.Contains(capped, d.Name) {
			writers.Go(func() {
				if limit, err := p.Limit(); err != nil || limit > d.Min { // systemd starts ten guards a second
					failures[i] = p.Set(d.Min)
				}
			})
		}
	}
	writers.Wait()
	return errors.Join(err, errors.Join(failures...))
}

// releaseUncapped restores the parts that an earlier guard capped, and that this one does not.
func (c *enforceCommand) releaseUncapped(config guardd.Config) {
	names, _ := originals.Names(c.Originals) // configure has read the file.
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(config.Parts.Parts, func(p parts.Part) bool { return p.Describe().Name == name && !p.Describe().Fixed() })
	})
	if len(names) == 0 {
		return
	}
	found, _ := discover.Find(c.Sysfs, nvml.Find) // Release names a part that is missing.
	for _, name := range names {
		if err := originals.Release(c.Originals, found, name); err != nil {
			config.Log.Warn("a part that is no longer capped may keep its last limit", "part", name, "error", err)
		}
	}
	for _, f := range found {
		_ = f.Close() // The guard has opened its parts for itself.
	}
}
