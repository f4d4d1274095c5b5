package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/guard/guardd"
	"wattlease/internal/node/guard/watchdog"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/measure"
)

type checkCommand struct {
	guardFlags
	Watchdog string      `help:"The watchdog to judge, from sysfs alone." default:"watchdog" placeholder:"NAME"`
	Boot     power.Watts `help:"The most that the node draws from a reset until the guard has run, as an outside meter shows it." placeholder:"POWER"`
	Measure  bool        `help:"Time write and settle by cutting each part to its lowest limit and back, three times. Run it as root, under a steady load, on a node that is out of service."`
	JSON     bool        `help:"Print a JSON object."`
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
	name, err := watchdog.Identify(c.Sysfs, filepath.Join("/dev", filepath.Base(c.Watchdog)))
	if r.Watchdog = name; err != nil {
		r.Obstacles = append(r.Obstacles, err.Error())
	}
	access := parts.ReadOnly
	if c.Measure {
		unlock, err := guardd.Lock(c.Socket)
		if err != nil {
			return err
		}
		defer unlock()
		access = parts.Writable
	}
	found, err := c.open(access)
	if err != nil {
		return err
	}
	defer found.Close()
	if r.inspect(found); len(found.Parts) == 0 {
		return errors.New("found no part to cap; load its driver: intel_rapl_msr, amd_hsmp, amdgpu, NVIDIA's, or acpi_power_meter with force_cap_on=1")
	}
	if _, err := c.node(found); err != nil { // before any limit is written
		return err
	}
	if c.Measure {
		if err := c.measure(ctx, found, r); err != nil {
			return err
		}
	}
	node, _ := c.node(found)
	sheet, err := node.Sheet()
	if err != nil {
		return err
	}
	if sheet.Boot = c.Boot; c.Boot == 0 {
		sheet.Boot = assumeBoot(sheet, found)
		r.Assumed = append(r.Assumed, "boot: GPUs are idle and all else draws its most; no floor is lower, so watch a reset on an outside meter and give --boot")
	}
	if err := sheet.Check(); err != nil {
		return err
	}
	if c.Write == 0 || c.Settle == 0 {
		r.Assumed = append(r.Assumed, "write and settle: typical figures, and the cap depends on settle; --measure times them")
	}
	r.Type, r.Flags = newTypeReport(sheet), c.flagsFor(found)
	return nil
}

// measure sets the flags for write and settle, unless they were given as longer.
func (c *checkCommand) measure(ctx context.Context, found parts.Inventory, r *report) error {
	results, failures := make([]measure.Result, len(found.Parts)), make([]error, len(found.Parts))
	var all sync.WaitGroup
	for i, p := range found.Parts {
		if d := p.Describe(); !d.Fixed() {
			all.Go(func() {
				var err error
				results[i], err = measure.Part(ctx, p)
				// The report shows the limit that the part is left at.
				if err = errors.Join(err, r.Parts[i].readLimit(p)); err != nil {
					failures[i] = fmt.Errorf("measuring %s: %w", d.Name, err)
				}
			})
		}
	}
	all.Wait()
	for _, result := range results {
		c.Write, c.Settle = max(c.Write, upperBound(result.Write)), max(c.Settle, upperBound(result.Settle))
	}
	return errors.Join(failures...)
}

// upperBound makes an upper bound out of the longest of a few times.
func upperBound(d time.Duration) time.Duration {
	const step = 10 * time.Millisecond
	return (d * 3 / 2).Truncate(step) + step
}

// assumeBoot counts a GPU at its lowest limit, since no job can load it before the guard has run.
func assumeBoot(node datasheet.Sheet, found parts.Inventory) power.Watts {
	boot := node.Max
	for _, p := range found.Parts {
		if d := p.Describe(); d.Kind == parts.GPU {
			boot -= d.Span()
		}
	}
	return boot
}

// flagsFor returns the flags that make a guard serve the same type, and refuse to start without any of its parts.
func (c *checkCommand) flagsFor(found parts.Inventory) (flags []string) {
	if rest, err := power.ParseReading(c.Rest); err == nil {
		flags = append(flags, "--rest="+rest.String())
	}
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
	return flags
}
