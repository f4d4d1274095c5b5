package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// RootAdd is the command that adds a root to a running cluster.
type RootAdd struct {
	changing
	Address string `arg:"" placeholder:"HOST[:PORT]" help:"Where the new root will listen. The default port is 7400."`
}

// Help is kong's longer description.
func (*RootAdd) Help() string {
	return `Run this in the directory that init wrote. It lists the root in cluster.yaml there, and writes its certificate. Then copy cluster.yaml, ca.pem and roots/ to the new machine, and start the root. It votes once it has caught up, and the cluster keeps running meanwhile. End up with four or six roots: only those go on by themselves if one stays dead after a power cut.

For a root that is already running, the command waits until it votes.`
}

// Run invites the root.
func (cmd *RootAdd) Run(ctx context.Context) error {
	return cmd.changeRoots(ctx, func(c *client.Client) (api.Saved, error) {
		return c.AddRoot(ctx, api.AddRoot{Change: cmd.change(), Address: cmd.Address})
	})
}

// RootRemove is the command that takes a root out of a running cluster.
type RootRemove struct {
	changing
	ID int `arg:"" name:"N" help:"The root's number."`
}

// Help is kong's longer description.
func (*RootRemove) Help() string {
	return `The root stops by itself once it is out, and the other roots keep their numbers. Roots that are down must be removed before any that work, and three must be left unless the root is down.`
}

// Run removes the root.
func (cmd *RootRemove) Run(ctx context.Context) error {
	return cmd.changeRoots(ctx, func(c *client.Client) (api.Saved, error) {
		return c.RemoveRoot(ctx, api.RemoveRoot{Change: cmd.change(), ID: cmd.ID})
	})
}

// rootChange is how far the change of one root has come.
type rootChange struct {
	Revision uint64   `json:"revision"`
	Root     int      `json:"root"`
	Done     bool     `json:"done"`
	Roots    []string `json:"roots"` // as a cluster file should now list them

	now api.Root // the zero value once it is gone
	all []api.Root
}

func (f *changing) changeRoots(ctx context.Context, send func(*client.Client) (api.Saved, error)) error {
	return f.run(func(c *client.Client) error {
		saved, err := send(c)
		if err != nil {
			return err
		}
		if f.DryRun {
			return show(&f.common, saved, printPreview)
		}
		change := rootChange{Revision: saved.Revision, Root: saved.Root}
		if err := change.look(ctx, c); err != nil {
			return err
		}
		if err := f.updateDirectory(change); err != nil {
			notef("note: this cluster directory was left as it is: %v", err)
		}
		for end := time.Now().Add(f.Wait); !f.NoWait && change.isUnderWay(); time.Sleep(50 * time.Millisecond) {
			if ctx.Err() != nil || time.Now().After(end) {
				return &exitError{exitNotEnforced, fmt.Sprintf("saved, but root %d is still %s; `wattlease root list` shows the roots that it waits for", change.Root, change.now.Change)}
			}
			_ = change.look(ctx, c) // the change outlasts an outage
		}
		defer f.advise(change.all)
		return show(&f.common, change, printRootChange)
	})
}

func (r *rootChange) look(ctx context.Context, c *client.Client) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	r.now, r.Roots, r.all = api.Root{}, nil, status.Roots
	for _, root := range status.Roots {
		if root.ID == r.Root {
			r.now = root
		}
		if root.Change != api.RootLeaving {
			r.Roots = append(append(r.Roots, make([]string, root.ID-1-len(r.Roots))...), root.Address)
		}
	}
	r.Done = r.now.Change == ""
	return nil
}

func (r *rootChange) awaitsStart() bool {
	return r.now.Change == api.RootJoining && r.now.State == api.RootMissing
}

func (r *rootChange) isUnderWay() bool { return !r.Done && !r.awaitsStart() }

// updateDirectory readies a cluster directory from which roots are set up.
func (f *changing) updateDirectory(change rootChange) error {
	config, err := cluster.Load(f.Cluster)
	switch {
	case err != nil:
		return err
	case !config.HasRootKeys():
		return errors.New("it has no roots/, so it is not the one that init wrote")
	case !slices.Equal(config.Roots, change.Roots):
		err = config.SetRoots(change.Roots)
	}
	if isAdded := change.now.ID != 0 && change.now.Change != api.RootLeaving; err != nil || !isAdded {
		return err
	}
	newCA, err := config.IssueHostCertificate(change.Root, change.now.Address)
	if newCA {
		notef("note: this directory had no ca.key, so ca.pem has gained a second CA; give the new ca.pem to curl and browsers")
	}
	return err
}

func printRootChange(p printer, r rootChange) {
	p.linef("saved at revision %d", r.Revision)
	switch {
	case r.now.ID == 0:
		p.linef("root %d is removed; disable its unit, and delete its data directory and its keys", r.Root)
	case r.Done:
		p.linef("root %d votes", r.Root)
	case r.awaitsStart():
		p.linef("copy cluster.yaml, ca.pem and roots/ to %s, and start `wattlease root --id %d` there; it votes once it has caught up", r.now.Address, r.Root)
	default:
		p.linef("root %d is %s", r.Root, r.now.Change)
	}
	p.linef("nothing else needs a restart, but every cluster.yaml should come to have:")
	p.linef("%s", cluster.RootsLine(r.Roots))
}
