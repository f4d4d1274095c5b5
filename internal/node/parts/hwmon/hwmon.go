// Package hwmon drives the power limits of Linux's hwmon class: ACPI meters, which
// include those of NVIDIA's Grace, and AMD's processors and GPUs.
package hwmon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

const capFile, lowestFile, highestFile = "power1_cap", "power1_cap_min", "power1_cap_max"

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
		e.driver, e.siblings = e.dir.Text("name"), hwmonsOf(e.device)
		all = append(all, e)
	}
	// The numbers of hwmon devices change from boot to boot, so they only break ties.
	slices.SortFunc(all, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(len(a.dir), len(b.dir)), cmp.Compare(a.dir, b.dir))
	})
	driven := map[string][]entry{}
	for _, e := range all {
		driven[e.driver] = append(driven[e.driver], e)
	}
	meters, packages, gpus := driven["power_meter"], driven["amd_hsmp_hwmon"], driven["amdgpu"]
	// A GPU that is being reset refuses every read. It must not pass for one that has no limit.
	for _, e := range slices.Concat(meters, packages, gpus) {
		if _, failure := e.dir.Power(highestFile); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("the range of %s cannot be read: %w", e.address(), failure))
		}
	}
	return slices.Concat(acpiMeters(root, meters), amdPackages(packages), amdGPUs(gpus)), err
}

// entry is one device of the class.
type entry struct {
	dir      attr.Dir // where its attributes were when it was found
	driver   string
	device   attr.Dir // the hardware that it belongs to
	siblings []string // all the directories that the hardware had then
}

// address returns the hardware's place on its bus, which outlasts a reboot.
func (e entry) address() string { return filepath.Base(string(e.device)) }

// current returns where the attributes are now. A driver that is bound again may give its hardware another number.
func (e entry) current() attr.Dir {
	if e.dir.Has("name") || e.device == "" {
		return e.dir
	}
	dirs, place := hwmonsOf(e.device), slices.Index(e.siblings, string(e.dir))
	if place >= 0 && len(dirs) == len(e.siblings) && attr.Dir(dirs[place]).Text("name") == e.driver {
		return attr.Dir(dirs[place])
	}
	return e.dir
}

// hwmonsOf returns the directories of some hardware, in the order of their numbers. HSMP has one for each socket.
func hwmonsOf(device attr.Dir) []string {
	dirs, _ := filepath.Glob(device.Path("hwmon/hwmon*"))
	slices.SortStableFunc(dirs, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return dirs
}

// found says of some hardware which limits its entry takes.
func (e entry) found(h parts.Hardware) parts.Found {
	lowest, _ := e.dir.Power(lowestFile)
	highest, _ := e.dir.Power(highestFile)
	f := parts.Found{Hardware: h, Takes: datasheet.Range{Min: lowest.Up(), Max: highest.Down()}}
	if !e.dir.Writable(capFile) {
		f.NoLimit = "it has no limit that can be written"
	}
	return f
}

// chip is the limit of an entry that is in use.
type chip struct {
	description parts.Description
	entry
}

// open gives the description a range, if the entry has a limit that can be set. The range ends at the factory's limit.
func (e entry) open(d parts.Description) chip {
	if highest, _ := e.dir.Power(highestFile); highest > 0 && e.dir.Writable(capFile) {
		lowest, _ := e.dir.Power(lowestFile)
		factory, _ := e.dir.Power("power1_cap_default")
		d.Min, d.Max = lowest.Up(), min(cmp.Or(factory, highest), highest).Down()
		d.Boost = highest.Down() - d.Max
		if d.Min == 0 {
			d.AssumeMin()
		}
	}
	return chip{d, e}
}

func (c *chip) Describe() parts.Description         { return c.description }
func (c *chip) Write(limit power.Watts) error       { return c.current().WritePower(capFile, limit) }
func (c *chip) Restore(saved parts.Registers) error { return c.current().Restore(saved, capFile) }

// Save takes the highest limit in place of one that is out of range. Firmware shows such a value for no limit, and the kernel would not take it back.
func (c *chip) Save() (parts.Registers, error) {
	dir := c.current()
	limit, err := dir.Number(capFile)
	lowest, _ := dir.Number(lowestFile)
	if highest, _ := dir.Number(highestFile); highest > 0 && (limit < lowest || limit > highest) {
		limit = highest
	}
	return parts.Registers{capFile: limit}, err
}

func (c *chip) Limit() (power.Watts, error) {
	dir := c.current()
	if !dir.Has(capFile) && dir.Has("name") {
		return parts.Uncapped, nil
	}
	limit, err := dir.Power(capFile)
	if limit == 0 { // No part runs on 0 W, so firmware means that there is no limit.
		return parts.Uncapped, err
	}
	return limit.Up(), nil
}
