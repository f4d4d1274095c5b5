package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"wattlease/internal/node/parts/discover"
	"wattlease/internal/node/parts/nvml"
	"wattlease/internal/node/parts/originals"
)

type originalsFlag struct {
	Originals string `help:"The file that keeps the limits from before the first guard ran." default:"/var/lib/wattlease-guard/originals.json" placeholder:"FILE"`
}

type restoreCommand struct {
	sysfsFlag
	originalsFlag
	Cluster  string `help:"The agent's cluster directory or file. If that exists, the cluster must be told." default:"/etc/wattlease" env:"WATTLEASE_CLUSTER" placeholder:"DIR"`
	NoNotice bool   `help:"Do not have the agent tell the cluster first. It must already count the node as uncapped."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	unlock, err := lock(c.Originals)
	if err != nil {
		return err
	}
	defer unlock()
	if err := c.checkNotice(); err != nil {
		return err
	}
	if err := c.giveNotice(ctx); err != nil {
		return fmt.Errorf("nothing was restored, since the cluster has not said that it has room: %w. See `wattlease status`, and start the guard again to free the node's watts. "+
			"Or give --no-notice, if the node is in no cluster or you have said `wattlease node set --mode watch`", err)
	}
	if ctx.Err() != nil {
		return errors.New("interrupted, so nothing was restored")
	}
	found, unreached := discover.Find(c.Sysfs, nvml.Find)
	restored, err := originals.Restore(c.Originals, found)
	for _, name := range restored {
		fmt.Println("restored", name)
	}
	if err != nil {
		return errors.Join(err, unreached)
	}
	_ = os.Remove(c.lastGuardFile()) // If it stays, the next restore only takes longer.
	_ = os.Remove(c.clusterFile())   // Likewise.
	if len(restored) == 0 {
		fmt.Printf("nothing to restore: no limits are saved in %s\n", c.Originals)
	}
	return nil
}
