// Package discover finds the parts of this machine, and chooses among those that overlap.
package discover

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/hwmon"
	"wattlease/internal/node/parts/rapl"
)

// Driver finds the hardware of one interface, given the root of sysfs. It only reads.
type Driver func(sysfs string) ([]parts.Found, error)

// Options says where to look, and what for.
type Options struct {
	Sysfs  string // "/sys", or a tree of plain files like it
	Access parts.Access

	// Ranges has the parts that the site names, with their ranges in place of the hardware's. Each
	// must be in use, so a driver that has not loaded cannot leave a part uncapped and uncounted.
	Ranges map[string]datasheet.Range

	// Partial asks for the parts that are there, even if others are missing or unfit.
	Partial bool

	// GPUs is nil, or the driver for NVIDIA's GPUs, which needs cgo.
	GPUs Driver
}

// Find returns all hardware that a driver knows, whether or not it overlaps, and an error for any that cannot be reached.
func Find(sysfs string, gpus Driver) (all []parts.Found, err error) {
	// Of two parts with one name the first is used, so HSMP, which caps, goes before AMD's RAPL.
	for _, find := range []Driver{hwmon.Find, rapl.Find, gpus} {
		if find != nil {
			found, failure := find(sysfs)
			all, err = append(all, found...), errors.Join(err, failure)
		}
	}
	return all, err
}

// Open returns the machine's parts. There may be none.
func Open(o Options) (parts.Inventory, error) {
	found, unreached := Find(o.Sysfs, o.GPUs)
	var all []*candidate
	for _, f := range found {
		all = append(all, newCandidate(f, o.Ranges))
	}
	meter := choose(all)

	var inv parts.Inventory
	var unfit []error
	missing := maps.Clone(o.Ranges)
	for _, c := range all {
		switch {
		case c == meter:
			inv.Meter = parts.Checked(c, parts.ReadOnly)
		case c.unused == "":
			inv.Parts = append(inv.Parts, parts.Checked(c, o.Access))
		default:
			inv.Unused = append(inv.Unused, c.Name+": "+c.unused)
			_ = c.Close() // Nothing was done with it.
			continue
		}
		if c.unfit != "" {
			unfit = append(unfit, errors.New(c.Name+": "+c.unfit))
		}
		delete(missing, c.Name)
	}
	if len(inv.Parts) != 1 || inv.Parts[0].Describe().Kind != parts.Node { // A node's limit covers even what was not found.
		unfit, inv.Unused = append(unfit, unreached), append(inv.Unused, undriven(o.Sysfs, found)...)
	}
	inv.Unfit = errors.Join(unfit...)
	var failure error
	if o.Access == parts.Writable {
		failure = inv.Unfit
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		why := "it was not found; load its driver, or correct its name"
		if i := slices.IndexFunc(all, func(c *candidate) bool { return c.Name == name }); i >= 0 {
			why = all[i].unused
		}
		failure = errors.Join(failure, fmt.Errorf("part %.40q cannot be used: %s", name, why))
	}
	if failure != nil && !o.Partial {
		return parts.Inventory{}, errors.Join(failure, inv.Close())
	}
	return inv, nil
}

// candidate is hardware that may become a part.
type candidate struct {
	parts.Hardware
	parts.Description
	named  bool
	unfit  string
	unused string // why it is left out, or ""
}

func (c *candidate) Describe() parts.Description { return c.Description }

func newCandidate(f parts.Found, ranges map[string]datasheet.Range) *candidate {
	c := &candidate{Hardware: f.Hardware, Description: f.Describe(), unfit: f.Unfit}
	if r, ok := ranges[c.Name]; ok {
		c.Range, c.Boost, c.RangeAssumed, c.named = r, max(c.Peak()-r.Max, 0), "", true
		c.unfit = cmp.Or(f.Refusal(r), c.unfit)
	} else if f.LimitDoubt != "" && !c.Fixed() {
		c.RangeAssumed = fmt.Sprintf("it is only read: %s; to use the limit, give --part=%s=%v-%v", f.LimitDoubt, c.Name, c.Min, c.Max)
		c.Min = c.Max
	}
	if c.Fixed() { // The one figure is the most that it draws, and no limit has to settle.
		c.Boost, c.Settle = 0, min(c.Settle, datasheet.MaxSettle)
	}
	switch err := c.CheckTimed(); {
	case f.Covered != "":
		c.unused = f.Covered
	case err != nil:
		c.unused = "it is too slow: " + err.Error()
	case f.Doubt != "" && !c.named:
		c.unused = f.Doubt + "; to use it, name it with --part"
	case c.Min > c.Max:
		c.unused = "its lowest limit is above its highest; to use it, give its range with --part"
	case c.Max == 0 && c.Kind != parts.Node:
		c.unused = "it does not say what it may draw; to have its draw counted, give the most with --part"
	}
	return c
}
