// Package rapl drives the power limits and energy counters of x86 processors, through
// Linux's powercap class.
package rapl

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs/sysfs"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

// device has the figures that RAPL does not give. The window and the error leave room for
// an Aurora node, which passed its limit by 19% for 0.2 s and by 6.5% over a second.
// Each read of a register interrupts a core, so samples are half as frequent as other drivers'.
var device = datasheet.Device{
	Timing: datasheet.Timing{Write: 50 * time.Millisecond, Settle: time.Second, Sample: 200 * time.Millisecond, Window: time.Second},
	Sensor: datasheet.Sensor{Error: 0.05, Bias: 0.002},
}

// prefix leaves out intel-rapl-mmio, which is a second way to the same packages.
const prefix = "intel-rapl:"

// Find returns the packages, their memory and the platform. It leaves out the cores and
// the graphics, which lie within a package.
func Find(root string) ([]parts.Found, error) {
	if some, _ := filepath.Glob(filepath.Join(root, "class/powercap", prefix+"*")); len(some) == 0 {
		return nil, nil
	}
	tree, err := sysfs.NewFS(root)
	if err != nil {
		return nil, err
	}
	zones, err := sysfs.GetRaplZones(tree)
	if err != nil {
		return nil, err
	}
	var found []parts.Found
	for _, z := range zones {
		if !strings.HasPrefix(filepath.Base(z.Path), prefix) {
			continue
		}
		dir := attr.Dir(z.Path)
		switch name := dir.Text("name"); {
		case strings.HasPrefix(name, "package-"):
			found = append(found, open(z, name, parts.Package))
		case name == "dram":
			parent := attr.Dir(z.Path[:strings.LastIndex(z.Path, ":")]).Text("name")
			found = append(found, open(z, strings.Replace(parent, "package", "memory", 1), parts.Memory))
		case name == "psys" || strings.HasPrefix(name, "psys-"): // Linux numbers the zone on any package but the first
			platform := open(z, name, parts.Node)
			platform.Doubt = "only the board's maker can say whether it covers the whole node"
			found = append(found, platform)
		}
	}
	return found, nil
}

type zone struct {
	*parts.Mean
	description parts.Description
	dir         attr.Dir
	limits      []string    // the attributes of the long-term and short-term limits; AMD's zones have none
	written     atomic.Bool // the two limits have been made equal
}

const cannotCap = "its RAPL counts energy and cannot cap; on AMD's processors, load amd_hsmp"

func open(z sysfs.RaplZone, name string, kind parts.Kind) parts.Found {
	p := &zone{dir: attr.Dir(z.Path), description: parts.Description{Name: name, Kind: kind}}
	d := &p.description
	d.Device = device
	d.Assumed = []string{"its error and bias are typical figures"}

	// The limit with the shortest time window is the one that acts first.
	quickest := time.Duration(0)
	var peak attr.Microwatts
	for i := 0; p.dir.Has(constraint(i, "name")); i++ {
		highest, _ := p.dir.Power(constraint(i, "max_power_uw"))
		switch p.dir.Text(constraint(i, "name")) {
		case "long_term":
			d.Max = highest.Down() // the thermal design power, or 0
		case "short_term":
		default:
			continue // The peak limit guards against spikes of current, and bounds no mean.
		}
		micros, _ := p.dir.Number(constraint(i, "time_window_us"))
		if window := time.Duration(micros) * time.Microsecond; p.limits == nil || window < quickest {
			quickest = window
		}
		p.limits = append(p.limits, constraint(i, "power_limit_uw"))
		limit, _ := p.dir.Power(constraint(i, "power_limit_uw"))
		peak = max(peak, highest, limit)
	}
	d.Settle = max(d.Settle, 2*quickest)

	switch {
	case d.Max == 0:
	case kind == parts.Memory:
		d.Min = d.Max
		d.RangeAssumed = "it is left uncapped, since firmware often locks memory's limit"
	default:
		d.AssumeMin()
		// The limits may have been lowered since the boot, and firmware commonly sets the short-term one a fifth above the design power.
		d.Boost = max(peak.Up()-d.Max, d.Max/5)
		if p.dir.Text("enabled") != "1" {
			d.Assumed = append(d.Assumed, "its limit is off or locked by firmware, which only a write tells apart, and is taken to be off")
		}
	}
	p.Mean = parts.NewMean(d.Window, counter(z))
	if p.limits == nil {
		return parts.Found{Hardware: p, NoLimit: cannotCap}
	}
	return parts.Found{Hardware: p}
}

func constraint(i int, name string) string { return fmt.Sprintf("constraint_%d_%s", i, name) }

// counter reads an energy counter, which wraps every few minutes.
func counter(z sysfs.RaplZone) parts.Step {
	var last uint64
	return func(time.Duration) (float64, error) {
		now, err := z.GetEnergyMicrojoules()
		if errors.Is(err, fs.ErrPermission) {
			return 0, fmt.Errorf("%w; only root may read it", err)
		} else if err != nil {
			return 0, err
		}
		used := now - last
		if now < last {
			used += z.MaxMicrojoules
		}
		last = now
		return float64(used) / 1e6, nil
	}
}

func (p *zone) Describe() parts.Description { return p.description }

func (p *zone) Close() error { return nil }

// Limit returns the higher of the two limits, so a write reads back only if both took it.
func (p *zone) Limit() (power.Watts, error) {
	enabled, err := p.dir.Number("enabled")
	if err != nil || enabled == 0 || p.limits == nil {
		return parts.Uncapped, err
	}
	var limits []power.Watts
	for _, name := range p.limits {
		limit, err := p.dir.Power(name)
		if err != nil {
			return 0, err
		}
		limits = append(limits, limit.Up())
	}
	highest := slices.Max(limits)
	if p.written.Load() && slices.Min(limits) < highest {
		return highest, parts.ErrUndercut
	}
	return highest, nil
}

// Write writes enabled every time. It reads 1 if the long-term limit is on, but only
// a write turns on the short-term one and lets both go under the base frequency.
func (p *zone) Write(limit power.Watts) error {
	if p.limits == nil {
		return errors.New(cannotCap)
	}
	for _, name := range p.limits {
		if err := p.dir.WritePower(name, limit); errors.Is(err, syscall.ENODATA) {
			return fmt.Errorf("%w; firmware may have locked it, so look for a RAPL or power limit lock in the firmware's setup", err)
		} else if err != nil {
			return err
		}
	}
	p.written.Store(true)
	return p.dir.Write("enabled", 1)
}

// registers has enabled last, since newer kernels turn a limit on when it is written.
func (p *zone) registers() []string { return append(slices.Clone(p.limits), "enabled") }

func (p *zone) Save() (parts.Registers, error) { return p.dir.Save(p.registers()...) }

func (p *zone) Restore(saved parts.Registers) error { return p.dir.Restore(saved, p.registers()...) }
