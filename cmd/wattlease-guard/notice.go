package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/originals"
)

// The cluster counts a silent node at its last grant, which a restored node passes. So `restore` first runs the last guard
// again, in watch mode. The agent tells the roots, which count the node at its highest setting and cut the others for it.
// They answer once those cuts have been made.

// answerTime covers a guard's start, its agent's announcement, an election, a lowering and the devices' settling.
const answerTime = 25 * time.Second

var errNoAnswer = errors.New("the agent is stopped or cut off, or the other nodes cannot be cut far enough")

func (f originalsFlag) clusterFile() string { return f.Originals + ".cluster" }

func (f originalsFlag) lastGuardFile() string { return f.Originals + ".guard" }

// lastGuard is what `restore` needs to run a guard again.
type lastGuard struct {
	guardFlags
	Group int // of its socket. The unit runs it in the agent's group, which `sudo` does not
}

// configure has it watch, on a socket that the same agent may use.
func (g *lastGuard) configure(log *slog.Logger) (guardd.Config, error) {
	config, err := g.prepare(parts.ReadOnly, log)
	config.Listen = func() (net.Listener, error) {
		listener, err := g.listen()
		if err != nil {
			return nil, err
		}
		if err := os.Lchown(g.Socket, -1, g.Group); err != nil {
			listener.Close()
			return nil, err
		}
		return listener, nil
	}
	return config, err
}

// remember keeps the guard's flags and group beside the original limits.
func (c *guardFlags) remember() error {
	text, err := json.Marshal(lastGuard{*c, os.Getegid()})
	if err != nil {
		return err
	}
	if old, _ := os.ReadFile(c.lastGuardFile()); string(old) == string(text) { // A restart need not wait for the disk.
		return nil
	}
	return renameio.WriteFile(c.lastGuardFile(), text, 0o644)
}

// checkNotice refuses to lift the limits of a guard that cannot be run again, such as one of 0.4.0.
func (c *restoreCommand) checkNotice() error {
	if _, err := os.Stat(c.lastGuardFile()); c.NoNotice || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if capped, err := originals.Names(c.Originals); len(capped) == 0 {
		return err
	}
	return errors.New("the last guard did not save its options, so the cluster cannot be told; run this version's `enforce` once, " +
		"or say `wattlease node set --mode watch` and then `restore --no-notice`")
}

// rememberCluster notes that the node has been in a cluster, since the floor file ends with a boot.
func (c *guardFlags) rememberCluster() {
	_ = os.WriteFile(c.clusterFile(), nil, 0o644) // The log has told of a disk that takes no file.
}

// mayBeInCluster reports whether a cluster has ever answered, an agent has used a guard since the machine booted,
// or the machine has a cluster file. A registered node counts at its floor even if its agent has never run.
func (g *lastGuard) mayBeInCluster(cluster string) bool {
	if info, err := os.Stat(cluster); err == nil && info.IsDir() {
		cluster = filepath.Join(cluster, "cluster.yaml")
	}
	return slices.ContainsFunc([]string{g.clusterFile(), g.floorFile(), cluster}, func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// giveNotice returns nil once the cluster has made room for the node, or if it is in none.
func (c *restoreCommand) giveNotice(ctx context.Context) error {
	text, err := os.ReadFile(c.lastGuardFile())
	if c.NoNotice || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var last lastGuard
	if err == nil {
		err = json.Unmarshal(text, &last)
	}
	if err != nil || !last.mayBeInCluster(c.Cluster) {
		return err
	}
	fmt.Println("watching until the cluster has made room for all that this node can draw")
	return watchUntilCounted(ctx, func(ctx context.Context, answered func()) error {
		return last.serve(ctx, func(log *slog.Logger) (guardd.Config, error) {
			config, err := last.configure(log)
			config.Answered, config.Retiring = answered, true
			return config, err
		})
	})
}

// watchUntilCounted runs a guard until the cluster has answered, and fails if it does not within answerTime.
func watchUntilCounted(ctx context.Context, watch func(ctx context.Context, answered func()) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	unanswered := time.AfterFunc(answerTime, func() { stop(errNoAnswer) })
	defer unanswered.Stop()
	err := watch(ctx, func() { stop(nil) })
	if errors.Is(context.Cause(ctx), errNoAnswer) {
		return errNoAnswer
	}
	return err
}
