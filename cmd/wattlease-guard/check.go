package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

type checkCommand struct {
	nodeFlags
	For  time.Duration `help:"How long to count each part's energy for." default:"1s" placeholder:"DURATION"`
	JSON bool          `help:"Print a JSON object."`
}

// Run prints what it has found even if that makes no type, since it shows what to give next.
func (c *checkCommand) Run(ctx context.Context) error {
	var r report
	err := c.check(ctx, &r)
	if c.JSON {
		return errors.Join(err, r.writeJSON(os.Stdout, err))
	}
	return errors.Join(err, r.writeText(os.Stdout))
}

func (c *checkCommand) check(ctx context.Context, r *report) error {
	if c.For < 0 {
		return errors.New("--for cannot be negative")
	}
	found, err := c.open(parts.ReadOnly)
	if err != nil {
		return err
	}
	defer found.Close()
	r.inspect(ctx, found, c.For)
	node, err := c.node(found)
	if err != nil {
		return err
	}
	if c.Boot == 0 {
		r.Assumed = append(r.Assumed, fmt.Sprintf("the node boots at %v, with its GPUs idle and all else at its peak; a measured --boot allows lower floors", node.Boot))
	}
	sheet, err := node.Sheet()
	if err != nil {
		return err
	}
	if c.Write == 0 || c.Settle == 0 {
		r.Assumed = append(r.Assumed, "write and settle are typical figures, and the cap depends on settle; give measured ones with --write and --settle")
	}
	r.Type, r.Flags = newTypeReport(sheet), c.flagsFor(found, node.Boot)
	return nil
}

// flagsFor returns the flags that make a guard serve the same type, and refuse to start without any of its parts.
func (c *checkCommand) flagsFor(found parts.Inventory, boot power.Watts) (flags []string) {
	if rest, err := power.ParseReading(c.Rest); err == nil {
		flags = append(flags, "--rest="+rest.String())
	}
	flags = append(flags, "--boot="+boot.String())
	if c.Write != 0 {
		flags = append(flags, "--write="+c.Write.String())
	}
	if c.Settle != 0 {
		flags = append(flags, "--settle="+c.Settle.String())
	}
	for _, p := range found.Parts {
		d := p.Describe()
		flags = append(flags, "--part="+d.Name+"="+formatRange(d.Range))
	}
	// A meter that is named may have a limit to leave alone, or be one of several.
	for _, text := range c.Part {
		if name, r, _ := parsePart(text); found.Meter != nil && name == found.Meter.Describe().Name {
			flags = append(flags, "--part="+name+"="+formatRange(r))
		}
	}
	return flags
}
