package main

import (
	"fmt"
	"strings"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/discover"
	"wattlease/internal/node/parts/nvml"
)

// hardwareFlags say where the node's parts are, and which it must have.
type hardwareFlags struct {
	Sysfs string   `help:"Where sysfs is mounted. NVIDIA's GPUs are sought only with /sys." default:"/sys" placeholder:"DIR"`
	Part  []string `help:"A part that must be found, and its range, such as package-0=150W-350W. With one figure it is left uncapped and counts at that. Give it once for each part." placeholder:"NAME=MIN-MAX"`
}

func (f *hardwareFlags) open(access parts.Access) (parts.Inventory, error) {
	ranges := map[string]datasheet.Range{}
	for _, text := range f.Part {
		name, r, err := parsePart(text)
		if _, again := ranges[name]; err == nil && again {
			err = fmt.Errorf("%s is given twice", name)
		}
		if err != nil {
			return parts.Inventory{}, fmt.Errorf("--part %.60q: %w", text, err)
		}
		ranges[name] = r
	}
	return discover.Open(discover.Options{Sysfs: f.Sysfs, Access: access, Ranges: ranges, GPUs: nvml.Find})
}

// parsePart reads a name, an equals sign and what formatRange writes.
func parsePart(text string) (name string, r datasheet.Range, err error) {
	name, figures, ok := strings.Cut(text, "=")
	if !ok {
		return name, r, fmt.Errorf("add its range, as in %.40s=150W-350W", name)
	}
	lowest, highest, isRange := strings.Cut(figures, "-")
	if r.Min, err = power.Parse(lowest); err != nil || !isRange {
		return strings.TrimSpace(name), datasheet.Range{Min: r.Min, Max: r.Min}, err
	}
	if r.Max, err = power.Parse(highest); err == nil && r.Max < r.Min {
		err = fmt.Errorf("put the lower figure first, as in %v-%v", r.Max, r.Min)
	}
	return strings.TrimSpace(name), r, err
}

func formatRange(r datasheet.Range) string {
	if r.Min == r.Max {
		return r.Max.String()
	}
	return r.Min.String() + "-" + r.Max.String()
}
