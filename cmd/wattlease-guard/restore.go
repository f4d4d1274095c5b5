package main

import (
	"errors"
	"fmt"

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
}

func (c *restoreCommand) Run() error {
	unlock, err := lock(c.Originals)
	if err != nil {
		return err
	}
	defer unlock()
	found, unreached := discover.Find(c.Sysfs, nvml.Find)
	restored, err := originals.Restore(c.Originals, found)
	for _, name := range restored {
		fmt.Println("restored", name)
	}
	if err != nil {
		return errors.Join(err, unreached)
	}
	if len(restored) == 0 {
		fmt.Printf("nothing to restore: no limits are saved in %s\n", c.Originals)
	}
	return nil
}
