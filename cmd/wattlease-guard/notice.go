package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"
)

// The cluster counts a silent node at its last grant, which a restored node passes. So `restore` first runs the last guard
// again, in watch mode. The agent tells the roots, which count the node at its highest setting and cut the others for it.

// noticeTime covers a guard's start, its agent's announcement and a lowering.
const noticeTime = 10 * time.Second

func (f originalsFlag) lastGuardFile() string { return f.Originals + ".guard" }

// remember keeps the guard's flags beside the original limits.
func (c *guardFlags) remember() error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if old, _ := os.ReadFile(c.lastGuardFile()); string(old) == string(text) { // A restart need not wait for the disk.
		return nil
	}
	return renameio.WriteFile(c.lastGuardFile(), text, 0o644)
}

// giveNotice watches for noticeTime, if an agent has used a guard since the machine booted.
func (c *restoreCommand) giveNotice(ctx context.Context) error {
	text, err := os.ReadFile(c.lastGuardFile())
	var last watchCommand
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
	return last.Run(ctx)
}
