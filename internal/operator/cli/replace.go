package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"wattlease/internal/base/filelock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/joblog"
)

// RootReplace is the command that readies a machine to take a lost root's place.
type RootReplace struct {
	common
	DryRun bool `short:"n" help:"Only check."`
}

// Help is kong's longer description.
func (*RootReplace) Help() string {
	return `Run this on the root's machine once it has a working disk, then start the root as usual. It copies everything from the others, and counts again when it has caught up. The cluster keeps running meanwhile.

A new machine first needs cluster.yaml, ca.pem and roots/ from another root. For a new address, use "wattlease root remove" and "wattlease root add" instead.`
}

type replacement struct {
	Root           int    `json:"root"`
	MovedTo        string `json:"moved_to,omitempty"`
	RecordsMovedTo string `json:"records_moved_to,omitempty"`
}

// Replace sets root id's data aside, if the other roots can do without it.
func (cmd *RootReplace) Replace(ctx context.Context, id int, dir string) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		if err := canReplace(c.ProbeRoots(ctx, cmd.Timeout), id, hasData(dir)); err != nil {
			return err
		}
		done, err := setDataAside(dir, id, cmd.DryRun)
		if err != nil {
			return err
		}
		return show(&cmd.common, done, func(p printer, done replacement) {
			if done.MovedTo != "" {
				p.linef("the old data is kept as %s", done.MovedTo)
			}
			if done.RecordsMovedTo != "" {
				p.linef("the old records of jobs are kept as %s", done.RecordsMovedTo)
			}
			if cmd.DryRun {
				p.linef("root %d can be replaced; nothing was changed", id)
			} else {
				p.linef("now start root %d without --create; `wattlease root list` calls it a follower once it has caught up", id)
			}
		})
	})
}

func cannotReplace(format string, args ...any) error {
	return &exitError{exitRefused, fmt.Sprintf(format, args...)}
}

func hasData(dir string) bool {
	return slices.ContainsFunc([]string{store.FileName, joblog.FileName}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// canReplace wants a majority that works without the root, if that has data. One of those has each saved change, even
// one that the lost root helped to save. It goes by what the roots say, since this machine's file may differ.
func canReplace(probes []client.Probe, id int, hasData bool) error {
	place := slices.IndexFunc(probes, func(p client.Probe) bool { return p.Root.ID == id })
	if place < 0 {
		return fmt.Errorf("there is no root %d; `wattlease root list` shows the roots", id)
	}
	if root := probes[place].Root; root.State != api.RootMissing || root.Note == client.Untrusted {
		return cannotReplace("root %d is running; stop it first", id)
	}
	ready := map[int]bool{}
	for _, probe := range probes {
		switch health := probe.Health; {
		case len(health.Roots) == 0:
		case len(health.Roots) != len(probes):
			return cannotReplace("root %d counts %d roots, but this machine's cluster file lists %d; correct the file", health.Root, len(health.Roots), len(probes))
		case api.FindRoot(health.Roots, id).State != api.RootMissing:
			return cannotReplace("root %d is running, since root %d hears it; stop it first", id, health.Root)
		case health.Ready && health.Copying && hasData:
			return cannotReplace("root %d has yet to copy the records of jobs, so this one's may be the last copy of some; "+
				"start this root as it is, and wait until `wattlease root list` has no such note", health.Root)
		case health.Ready:
			ready[health.Root] = true
		}
	}
	voters := len(probes)
	for _, probe := range probes {
		if probe.Root.NonVoter {
			voters--
			delete(ready, probe.Root.ID)
		}
	}
	if len(ready) <= voters/2 && hasData {
		return cannotReplace("only %d of %d roots have caught up and have a leader, so this one's data may be the last copy of a change; "+
			"start it and the others as they are, and see what `wattlease root list` says", len(ready), voters)
	}
	return nil
}

// setDataAside renames what a data directory holds. Only the directory's lock shows that
// no root uses it, as one that is paused or cut off answers nobody.
func setDataAside(dir string, id int, dryRun bool) (replacement, error) {
	done := replacement{Root: id}
	lock, err := store.Lock(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return done, nil
	case errors.Is(err, store.ErrInUse):
		return done, cannotReplace("a root is running on %s; stop it first, or check --data", dir)
	case err != nil:
		return done, unusableDirectory(dir, err)
	}
	defer func() { _ = filelock.Close(lock) }()
	if owner := store.Owner(dir); owner != 0 && owner != id {
		return done, cannotReplace("%s holds the data of root %d, not of root %d; check --id and --data", dir, owner, id)
	}
	if dryRun {
		return done, nil
	}
	// The records go first. If they were another cluster's and stayed, the other roots would copy them.
	suffix := ".replaced-" + time.Now().UTC().Format("20060102T150405")
	if done.RecordsMovedTo, err = renameIfThere(filepath.Join(dir, joblog.FileName), suffix); err == nil {
		done.MovedTo, err = renameIfThere(filepath.Join(dir, store.FileName), suffix)
	}
	if err != nil {
		return done, unusableDirectory(dir, err)
	}
	return done, nil
}

func unusableDirectory(dir string, cause error) error {
	return fmt.Errorf("%w; mount a working disk at %s, or name another directory with --data", cause, dir)
}

// renameIfThere returns the file's new name, or nothing if there is no such file.
func renameIfThere(file, suffix string) (string, error) {
	err := os.Rename(file, file+suffix)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return file + suffix, err
}
