package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// RootReplace is the command that readies a machine to take a lost root's place.
type RootReplace struct {
	common
	DryRun bool `short:"n" help:"Only check."`
}

// Help is kong's longer description.
func (*RootReplace) Help() string {
	return `Run this on the root's machine once it has a working disk, then start the root as usual. It copies everything from the others, and counts again when it has caught up. The cluster keeps running meanwhile.

A new machine first needs cluster.yaml, ca.pem and roots/ from another root. If its address is new, first change that in cluster.yaml everywhere, and restart the managers and the nodes, one at a time.`
}

type replacement struct {
	Root    int    `json:"root"`
	MovedTo string `json:"moved_to,omitempty"`
}

// Replace sets root id's data file aside, if the other roots can do without it.
func (cmd *RootReplace) Replace(ctx context.Context, id int, file string) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		if err := canReplace(c.Roots(ctx, cmd.Timeout), id); err != nil {
			return err
		}
		done := replacement{Root: id}
		if _, err := os.Lstat(file); !errors.Is(err, fs.ErrNotExist) && !cmd.DryRun {
			done.MovedTo = file + ".replaced-" + time.Now().UTC().Format("20060102T150405")
			if err := os.Rename(file, done.MovedTo); err != nil {
				return fmt.Errorf("%w; mount a working disk at %s, or name another directory with --data", err, filepath.Dir(file))
			}
		}
		return show(&cmd.common, done, func(p printer, done replacement) {
			if done.MovedTo != "" {
				p.linef("the old data is kept as %s", done.MovedTo)
			}
			if cmd.DryRun {
				p.linef("root %d can be replaced; nothing was changed", id)
			} else {
				p.linef("now start root %d without --create; `wattlease root list` calls it a follower once it has caught up", id)
			}
		})
	})
}

// canReplace wants enough other roots running that one of them has each saved
// change, even one that the lost root helped to save.
func canReplace(roots []api.Root, id int) error {
	if id < 1 || id > len(roots) {
		return fmt.Errorf("there is no root %d: the cluster has roots 1 to %d", id, len(roots))
	}
	if roots[id-1].State != api.RootMissing || roots[id-1].Note == client.Untrusted {
		return &exitError{exitRefused, fmt.Sprintf("root %d is running; stop it first", id)}
	}
	running := 0
	for _, root := range roots {
		if root.State != api.RootMissing {
			running++
		}
	}
	if running <= len(roots)/2 {
		return &exitError{exitRefused, fmt.Sprintf("only %d of %d roots are running, so this one's data may be the last copy of a change; "+
			"start the others first, or see `wattlease restore --help` if their disks are lost too", running, len(roots))}
	}
	return nil
}
