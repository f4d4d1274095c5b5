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
	"time"

	"github.com/google/renameio/v2"

	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/originals"
)

// The cluster counts a silent node at its last grant, which a restored node passes. So `restore` first runs the last guard
// again, in watch mode. The agent tells the roots, which count the node at its highest setting and cut the others for it.

// noticeTime covers a guard's start, its agent's announcement and a lowering.
const noticeTime = 10 * time.Second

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

// giveNotice watches for noticeTime, if an agent has used a guard since the machine booted.
func (c *restoreCommand) giveNotice(ctx context.Context) error {
	if c.NoNotice {
		return nil
	}
	text, err := os.ReadFile(c.lastGuardFile())
	var last lastGuard
	if err == nil {
		err = json.Unmarshal(text, &last)
	}
	if err == nil {
		_, err = os.Stat(last.floorFile())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	fmt.Printf("watching for %v, so that the agent can tell the cluster that this node is no longer capped\n", noticeTime)
	ctx, cancel := context.WithTimeout(ctx, noticeTime)
	defer cancel()
	return last.serve(ctx, last.configure)
}
