package discover

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/parts"
	"wattlease/internal/testutil/fakesys"
)

type ranges = map[string]datasheet.Range

func intel(tree fakesys.Tree) {
	for i := range 2 {
		id := fmt.Sprint("intel-rapl:", i)
		tree.Zone(id, fmt.Sprint("package-", 1-i), 350, "long_term", "short_term")
		tree.Zone(id+":0", "core", 0, "long_term")
		tree.Zone(id+":1", "dram", 40+i, "long_term")
	}
	tree.Zone("intel-rapl:2", "psys", 0, "long_term", "short_term")
	tree.Zone("intel-rapl-mmio:0", "package-0", 100, "long_term", "short_term")
	tree.Put("class/powercap/intel-rapl", fakesys.Files{"enabled": 1})
	tree.Hwmon(9, "coretemp.0", fakesys.Files{"name": "coretemp"})
}

const intelParts = "package-1 175-350, memory-1 40-40, package-0 175-350, memory-0 41-41"

func amdCounters(tree fakesys.Tree) { tree.Zone("intel-rapl:0", "package-0", 0) }

func amd(tree fakesys.Tree) {
	amdCounters(tree)
	tree.Hwmon(2, "amd_hsmp", fakesys.Files{"name": "amd_hsmp_hwmon", "power1_cap": 1, "power1_cap_max": 280_000_000})
	for n, address := range []string{"0000:d1:00.0", "0000:c1:00.0"} {
		tree.Hwmon(n, address, fakesys.Files{"name": "amdgpu", "power1_cap": 1, "power1_cap_min": 100_000_000, "power1_cap_max": 560_000_000 + n*1e6})
	}
}

func mi250(tree fakesys.Tree) {
	tree.Hwmon(0, "0000:c1:00.0", fakesys.Files{"name": "amdgpu", "power1_cap": 560_000_000, "power1_cap_max": 560_000_000, "power1_average": 90_000_000})
	tree.Hwmon(1, "0000:c6:00.0", fakesys.Files{"name": "amdgpu", "power1_cap": 0, "power1_cap_max": 560_000_000})
}

func forcedMeter(tree fakesys.Tree) {
	meters(900)(tree)
	tree.Put("module/acpi_power_meter/parameters", fakesys.Files{"force_cap_on": "Y"})
}

func grace(moduleMax int) func(fakesys.Tree) {
	return func(tree fakesys.Tree) {
		tree.Meter(0, "Module Power Socket 0", 400, moduleMax)
		tree.Meter(1, "Grace Power Socket 0", 100, 250)
		tree.Meter(2, "CPU Power Socket 0", 0, 0)
		tree.Meter(3, "SysIO Power Socket 0", 0, 0)
	}
}

func meters(highest ...int) func(fakesys.Tree) {
	return func(tree fakesys.Tree) {
		intel(tree)
		for n, watts := range highest {
			tree.Meter(n, "", 500, watts)
		}
	}
}

type gpu struct{ parts.Hardware }

func (gpu) Close() error { return nil }

func (gpu) Describe() parts.Description {
	return parts.Description{Name: "gpu", Kind: parts.GPU, Rating: parts.Rating{Range: datasheet.Range{Min: 200, Max: 700}, Device: datasheet.Ideal}}
}

func oneGPU(string) ([]parts.Found, error) { return []parts.Found{{Hardware: gpu{}}}, nil }
func unfitGPU(string) ([]parts.Found, error) {
	return []parts.Found{{Hardware: gpu{}, Unfit: "forgetful"}}, nil
}
func lostGPU(string) ([]parts.Found, error) { return nil, errors.New("a GPU is lost") }

func summary(inv parts.Inventory, err error) string {
	if err != nil {
		return err.Error()
	}
	var words []string
	for _, p := range inv.Parts {
		d := p.Describe()
		words = append(words, fmt.Sprintf("%s %d-%d", d.Name, d.Min, d.Max))
	}
	if inv.Meter != nil {
		words = append(words, "sensed by "+inv.Meter.Describe().Name)
	}
	return strings.Join(words, ", ")
}

func TestEachWattIsFoundOnce(t *testing.T) {
	for name, c := range map[string]struct {
		build  func(fakesys.Tree)
		gpus   Driver
		ranges ranges
		want   string
	}{
		"nothing":                  {func(fakesys.Tree) {}, nil, nil, ""},
		"Intel":                    {intel, oneGPU, nil, intelParts + ", gpu 200-700"},
		"a platform that is named": {intel, oneGPU, ranges{"psys": {Min: 1800, Max: 4000}}, "psys 1800-4000"},
		"a later package's platform": {func(tree fakesys.Tree) {
			tree.Zone("intel-rapl:3", "psys-1", 0, "long_term", "short_term")
		}, nil, ranges{"psys-1": {Min: 1800, Max: 4000}}, "psys-1 1800-4000"},
		"a node's limit":        {meters(900), oneGPU, nil, "meter 500-900"},
		"a named limit of two":  {meters(900), nil, ranges{"psys": {Min: 1, Max: 2}}, "psys 1-2"},
		"a meter with no limit": {meters(0), nil, nil, intelParts + ", sensed by meter"},
		"two meters":            {meters(900, 800), nil, nil, intelParts},
		"two meters, one named": {meters(900, 800), nil, ranges{"meter-ACPI000D:01": {Min: 600, Max: 800}}, "meter-ACPI000D:01 600-800"},
		"a slow meter": {func(tree fakesys.Tree) {
			intel(tree)
			tree.Put(tree.Meter(0, "", 500, 900), fakesys.Files{"power1_average_interval": 300_000})
		}, nil, nil, intelParts},
		"a forced limit":             {forcedMeter, nil, nil, intelParts + ", sensed by meter"},
		"a forced limit, named":      {forcedMeter, nil, ranges{"meter": {Min: 500, Max: 900}}, "meter 500-900"},
		"a card with two dies":       {mi250, nil, nil, "gpu-0000:c1:00.0 280-560"},
		"AMD":                        {amd, nil, nil, "package-0 140-280, gpu-0000:c1:00.0 100-561, gpu-0000:d1:00.0 100-560"},
		"AMD, named":                 {amd, nil, ranges{"package-0": {Min: 200, Max: 280}}, "package-0 200-280, gpu-0000:c1:00.0 100-561, gpu-0000:d1:00.0 100-560"},
		"AMD's counter alone":        {amdCounters, nil, nil, ""},
		"AMD's counter, named":       {amdCounters, nil, ranges{"package-0": {Min: 280, Max: 280}}, "package-0 280-280"},
		"a module with a limit":      {grace(1000), oneGPU, nil, "module-0 400-1000"},
		"a module with none":         {grace(0), oneGPU, nil, "package-0 100-250, gpu 200-700"},
		"a named part is missing":    {intel, nil, ranges{"gpu": {Min: 1, Max: 2}}, `part "gpu" cannot be used: it was not found; load its driver, or correct its name`},
		"a named part is covered":    {meters(900), oneGPU, ranges{"gpu": {Min: 1, Max: 2}}, `part "gpu" cannot be used: the limit of meter covers it`},
		"a lost GPU":                 {intel, lostGPU, nil, "a GPU is lost"},
		"a lost GPU that is covered": {meters(900), lostGPU, nil, "meter 500-900"},
		"an unfit GPU":               {intel, unfitGPU, nil, "gpu: forgetful"},
	} {
		tree := fakesys.New(t)
		c.build(tree)
		if got := summary(Open(Options{Sysfs: tree.Root, Access: parts.Writable, Ranges: c.ranges, GPUs: c.gpus})); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestANodeThatCannotBeCappedCanBeRead(t *testing.T) {
	inv, err := Open(Options{Sysfs: fakesys.New(t).Root, GPUs: unfitGPU})
	if err != nil || len(inv.Parts) != 1 || inv.Unfit == nil {
		t.Errorf("got %+v, %v", inv, err)
	}
}

func TestReadOnlyOpensNothingForWriting(t *testing.T) {
	for _, build := range []func(fakesys.Tree){intel, amd, grace(1000), meters(900)} {
		tree := fakesys.New(t)
		build(tree)
		written := tree.Watch()
		for _, access := range []parts.Access{parts.ReadOnly, parts.Writable} {
			inv, err := Open(Options{Sysfs: tree.Root, Access: access})
			if err != nil {
				t.Fatal(err)
			}
			for _, p := range inv.Parts {
				if err := p.Set(p.Describe().Min); (err == nil) != bool(access) {
					t.Errorf("writable: %v, and a write gives %v", access, err)
				}
			}
			if got := written(); got != bool(access) {
				t.Errorf("writable: %v, and opened for writing: %v", access, got)
			}
		}
	}
}

func TestANodeIsNotCappedWhileAPartCannotBeTrusted(t *testing.T) {
	for want, build := range map[string]func(fakesys.Tree){
		"the range of 0000:c1:00.0 cannot be read": func(tree fakesys.Tree) {
			intel(tree)
			tree.Hwmon(0, "0000:c1:00.0", fakesys.Files{"name": "amdgpu", "power1_cap": "", "power1_cap_max": ""})
		},
		"only the kernel's log shows": func(tree fakesys.Tree) {
			meters(900)(tree)
			_ = os.Remove(filepath.Join(tree.Root, "../dev/kmsg"))
		},
	} {
		tree := fakesys.New(t)
		build(tree)
		if got := summary(Open(Options{Sysfs: tree.Root, Access: parts.Writable})); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnAcceleratorThatNoDriverServesIsNamed(t *testing.T) {
	tree := fakesys.New(t)
	mi250(tree)
	tree.Put("bus/pci/devices/0000:c1:00.0", fakesys.Files{"vendor": "0x1002", "class": "0x038000"})
	tree.Put("bus/pci/devices/0000:18:00.0", fakesys.Files{"vendor": "0x8086", "class": "0x038000"})
	inv, err := Open(Options{Sysfs: tree.Root, Access: parts.ReadOnly})
	if unused := strings.Join(inv.Unused, "\n"); err != nil || !strings.Contains(unused, "gpu-0000:18:00.0") || strings.Contains(unused, "0000:c1") {
		t.Errorf("%v; unused: %s", err, unused)
	}
}

func TestAPackageTooSlowToCapIsCountedIfGivenOneFigure(t *testing.T) {
	tree := fakesys.New(t)
	tree.Put(tree.Zone("intel-rapl:0", "package-0", 350, "long_term"), fakesys.Files{"constraint_0_time_window_us": 28_000_000})
	for r, usable := range map[datasheet.Range]bool{{Min: 350, Max: 350}: true, {Min: 200, Max: 350}: false} {
		if _, err := Open(Options{Sysfs: tree.Root, Access: parts.ReadOnly, Ranges: ranges{"package-0": r}}); (err == nil) != usable {
			t.Errorf("with %v: %v", r, err)
		}
	}
}
