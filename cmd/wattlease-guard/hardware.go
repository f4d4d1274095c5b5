package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/discover"
	"wattlease/internal/node/parts/nvml"
)

type sysfsFlag struct {
	Sysfs string `help:"Where sysfs is mounted. NVIDIA's GPUs are sought only with /sys." default:"/sys" placeholder:"DIR" type:"existingdir"`
}

// hardwareFlags say where the node's parts are, and which it must have.
type hardwareFlags struct {
	sysfsFlag
	Part []string `help:"A part that must be found, and its range, such as package-0=150W-350W. With one figure it is left uncapped and counts at that. Give it once for each part." placeholder:"NAME=MIN-MAX"`
}

func (f *hardwareFlags) open(access parts.Access) (parts.Inventory, error) {
	options, err := f.options(access)
	if err != nil {
		return parts.Inventory{}, err
	}
	return discover.Open(options)
}

func (f *hardwareFlags) options(access parts.Access) (discover.Options, error) {
	ranges := map[string]datasheet.Range{}
	for _, text := range f.Part {
		name, r, err := parsePart(text)
		if _, again := ranges[name]; err == nil && again {
			err = fmt.Errorf("%s is given twice", name)
		}
		if err != nil {
			return discover.Options{}, fmt.Errorf("--part %.60q: %w", text, err)
		}
		ranges[name] = r
	}
	return discover.Options{Sysfs: f.Sysfs, Access: access, Ranges: ranges, GPUs: nvml.Find}, nil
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

// nodeFlags say what the hardware cannot.
type nodeFlags struct {
	hardwareFlags
	Rest   string        `help:"The most that the node draws outside its parts, such as in fans, memory and disks. Required unless one limit covers the whole node." placeholder:"POWER"`
	Boot   power.Watts   `help:"The most that the node draws from a reset until the guard has run, as an outside meter shows it. No floor will be lower." placeholder:"POWER"`
	Write  time.Duration `help:"The longest that any part takes to write a limit and read it back, in place of the drivers' figures." placeholder:"DURATION"`
	Settle time.Duration `help:"The longest that any part goes on drawing a limit that has fallen, in place of the drivers' figures." placeholder:"DURATION"`
}

// node describes the node that some parts make up.
func (f *nodeFlags) node(found parts.Inventory) (node guard.Config, err error) {
	if len(found.Parts) == 0 {
		return node, errors.New("found no part to cap in " + f.Sysfs + "; load its driver: intel_rapl_msr, amd_hsmp, amdgpu or NVIDIA's")
	}
	var rest power.Watts
	switch whole := found.Parts[0].Describe(); {
	case f.Write < 0 || f.Settle < 0:
		return node, errors.New("--write and --settle cannot be negative")
	case whole.Kind == parts.Node && f.Rest != "":
		return node, fmt.Errorf("%s limits the whole node, so leave out --rest", whole.Name)
	case whole.Kind != parts.Node && f.Rest == "":
		return node, errors.New("no limit covers the whole node; give the most that it draws outside its packages and GPUs with --rest")
	case f.Rest != "":
		if rest, err = power.ParseReading(f.Rest); err != nil {
			return node, fmt.Errorf("--rest: %w", err)
		}
	}
	node = guard.ConfigOf(found, rest)
	node.Boot = cmp.Or(f.Boot, rest+assumeBoot(found))
	for i := range node.Parts {
		p := &node.Parts[i]
		p.Write, p.Settle = cmp.Or(f.Write, p.Write), cmp.Or(f.Settle, p.Settle)
	}
	return node, nil
}

// assumeBoot returns what the parts may draw before the guard has run. A GPU counts at its lowest limit, since no job can load it by then.
func assumeBoot(found parts.Inventory) (boot power.Watts) {
	for _, p := range found.Parts {
		if d := p.Describe(); d.Kind == parts.GPU {
			boot += d.Min
		} else {
			boot += d.Peak()
		}
	}
	return boot
}
