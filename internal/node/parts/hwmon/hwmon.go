// Package hwmon drives the power limits of Linux's hwmon class: ACPI meters, which
// include those of NVIDIA's Grace, and AMD's processors and GPUs.
package hwmon

import (
	"cmp"
	"path/filepath"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

const capFile = "power1_cap"

// Find returns the devices of the drivers that it knows. What any other's power1_cap
// covers is unknown, and on some it only raises an alarm.
func Find(root string) ([]parts.Found, error) {
	links, err := filepath.Glob(filepath.Join(root, "class/hwmon/hwmon*"))
	if err != nil {
		return nil, err
	}
	var all []entry
	for _, link := range links {
		dir, err := attr.Resolve(link)
		if err != nil {
			return nil, err
		}
		e := entry{dir: dir}
		e.device, _ = attr.Resolve(dir.Path("device")) // A virtual sensor has none.
		if !dir.Has("name") && e.device != "" {
			e.dir = e.device // Older drivers keep their attributes there.
		}
		all = append(all, e)
	}
	// The numbers of hwmon devices change from boot to boot, so they only break ties.
	slices.SortFunc(all, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(len(a.dir), len(b.dir)), cmp.Compare(a.dir, b.dir))
	})
	driven := map[string][]entry{}
	for _, e := range all {
		driver := e.dir.Text("name")
		driven[driver] = append(driven[driver], e)
	}
	return slices.Concat(meters(driven["power_meter"]), amdPackages(driven["amd_hsmp_hwmon"]), amdGPUs(driven["amdgpu"])), nil
}

// entry is one device of the class.
type entry struct {
	dir    attr.Dir // where its attributes are
	device attr.Dir // the hardware that it belongs to
}

// address returns the hardware's place on its bus, which outlasts a reboot.
func (e entry) address() string { return filepath.Base(string(e.device)) }

// chip is an entry that is in use.
type chip struct {
	description parts.Description
	dir         attr.Dir
	sense       func() (parts.Reading, error)
}

// open gives the description a range, if the entry has a limit that can be set.
func (e entry) open(d parts.Description, sense func() (parts.Reading, error)) *chip {
	if highest, _ := e.dir.Power("power1_cap_max"); highest > 0 && e.dir.Writable(capFile) {
		lowest, _ := e.dir.Power("power1_cap_min")
		if d.Min, d.Max = lowest.Up(), highest.Down(); d.Min == 0 {
			d.AssumeMin()
		}
	}
	return &chip{d, e.dir, sense}
}

func (c *chip) Describe() parts.Description   { return c.description }
func (c *chip) Sense() (parts.Reading, error) { return c.sense() }
func (c *chip) Write(limit power.Watts) error { return c.dir.WritePower(capFile, limit) }
func (c *chip) Close() error                  { return nil }

func (c *chip) Limit() (power.Watts, error) {
	if !c.dir.Has(capFile) && c.dir.Has("name") {
		return parts.Uncapped, nil
	}
	limit, err := c.dir.Power(capFile)
	if limit == 0 { // No part runs on 0 W, so firmware means that there is no limit.
		return parts.Uncapped, err
	}
	return limit.Up(), nil
}
