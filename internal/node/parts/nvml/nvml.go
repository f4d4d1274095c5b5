//go:build cgo

package nvml

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// device has the figures that NVML does not give. Against an outside meter a GPU is off by a steady
// fraction, which was 5.5% for an A100 (Yang, Adámek and Armour, arXiv 2312.02741), and hardly at all from one reading to the next.
var device = datasheet.Device{
	Timing: datasheet.Timing{Write: 100 * time.Millisecond, Settle: time.Second, Sample: 100 * time.Millisecond, Window: time.Second},
	Sensor: datasheet.Sensor{Error: 0.01, Bias: 0.06},
}

const (
	// spotError is the error of a mean of ten moments. An A100 measures only 25 ms in each 100, so that mean can miss a rhythm.
	spotError = 0.05

	// The driver may take the GPUs' writes one after another, at writePerGPU each. longestWrite is about all that a lease has time for.
	writePerGPU, longestWrite = 35 * time.Millisecond, 480 * time.Millisecond
)

// Find returns the machine's GPUs. The library knows only the real ones, so it is not
// loaded for any other tree than /sys, and a test on a tree of files caps no GPU.
func Find(sysfs string) ([]parts.Found, error) {
	if filepath.Clean(sysfs) != "/sys" {
		return nil, allFound(sysfs, nil, "NVML is used only with /sys")
	}
	return find(sysfs, nvml.New())
}

func find(sysfs string, library nvml.Interface) (found []parts.Found, err error) {
	if status := library.Init(); status != nvml.SUCCESS {
		return nil, allFound(sysfs, nil, fmt.Sprintf("NVML says %q; install and load NVIDIA's driver before the guard starts", status))
	}
	defer func() { _ = library.Shutdown() }()
	count, status := library.DeviceGetCount()
	if status != nvml.SUCCESS {
		return nil, fmt.Errorf("counting NVIDIA's GPUs: %w", status)
	}
	for i := range count {
		if f, failure := open(library, i, count); failure != nil {
			err = errors.Join(err, fmt.Errorf("NVIDIA GPU %d: %w", i, failure))
		} else {
			found = append(found, f)
		}
	}
	if err != nil {
		return found, err
	}
	return found, allFound(sysfs, found, "see what nvidia-smi says of the others")
}

type gpu struct {
	description parts.Description
	library     nvml.Interface
	handle      nvml.Device
	sensor      *sensor
}

func open(library nvml.Interface, index, count int) (f parts.Found, err error) {
	handle, status := library.DeviceGetHandleByIndex(index)
	if status != nvml.SUCCESS {
		return f, status
	}
	bus, status := handle.GetPciInfo()
	if status != nvml.SUCCESS {
		return f, fmt.Errorf("reading its address: %w", status)
	}
	g := &gpu{library: library, handle: handle}
	d := &g.description
	d.Name, d.Kind, d.Device = fmt.Sprintf("gpu-%04x:%02x:%02x.0", bus.Domain, bus.Bus, bus.Device), parts.GPU, device
	d.Write = min(max(d.Write, time.Duration(count)*writePerGPU), longestWrite)
	d.Assumed = []string{"its error and bias are typical figures"}

	lowest, highest, status := handle.GetPowerManagementLimitConstraints()
	if status != nvml.SUCCESS && status != nvml.ERROR_NOT_SUPPORTED {
		return f, fmt.Errorf("reading its range: %w", status)
	}
	f.Takes = datasheet.Range{Min: roundUp(lowest), Max: power.Watts(highest / 1000)}
	if status == nvml.ERROR_NOT_SUPPORTED {
		f.NoLimit = "NVML has no limit for it"
	}
	// Some GPUs take limits above the one that they boot with, which the node's supplies and cooling were built for.
	factory, status := handle.GetPowerManagementDefaultLimit()
	if status != nvml.SUCCESS && status != nvml.ERROR_NOT_SUPPORTED {
		return f, fmt.Errorf("reading its default limit: %w", status)
	}
	d.Min, d.Max = roundUp(lowest), power.Watts(min(cmp.Or(factory, highest), highest)/1000)
	d.Boost = power.Watts(highest/1000) - d.Max

	// A call that the installed library lacks would end the process.
	if library.Extensions().LookupSymbol("nvmlDeviceGetCurrentClocksEventReasons") == nil {
		_, status = handle.GetCurrentClocksEventReasons()
		d.Flag = status == nvml.SUCCESS && !inModule(handle)
	}
	if mode, _ := handle.GetPersistenceMode(); mode != nvml.FEATURE_ENABLED {
		f.Unfit = "persistence mode is off, so its limit would be lost when the guard stops; start nvidia-persistenced"
	}
	if g.sensor = newSensor(handle); g.sensor.mean != nil {
		d.Error, d.Assumed = spotError, append(d.Assumed, "its sensor may not look all the time, so a draw with a rhythm near 100 ms can be misread")
	}
	f.Hardware = g
	return f, asError(library.Init()) // The library counts its users, and each GPU is one until it is closed.
}

// inModule reports whether the GPU shares a second limit with a processor, as on Grace Hopper. Its throttle
// flag is then set by either limit, so only its draw can show whether a higher limit of its own would help.
func inModule(handle nvml.Device) bool {
	limit := []nvml.FieldValue{{FieldId: nvml.FI_DEV_POWER_CURRENT_LIMIT, ScopeId: nvml.POWER_SCOPE_MODULE}}
	return handle.GetFieldValues(limit) == nvml.SUCCESS && nvml.Return(limit[0].NvmlReturn) == nvml.SUCCESS && limit[0].Value != [8]byte{}
}

func asError(status nvml.Return) error {
	if status == nvml.SUCCESS {
		return nil
	}
	return status
}

func roundUp(milliwatts uint32) power.Watts { return (power.Watts(milliwatts) + 999) / 1000 }

func (g *gpu) Describe() parts.Description { return g.description }

func (g *gpu) Close() error { return asError(g.library.Shutdown()) }

// Limit returns the higher of the limit that was asked for and the one that is enforced. The second
// alone will not do: it is lower while a BMC has a limit too, which may be lifted at any time.
func (g *gpu) Limit() (power.Watts, error) {
	asked, enforced, err := g.limits()
	return roundUp(max(asked, enforced)), err
}

// limits returns milliwatts.
func (g *gpu) limits() (asked, enforced uint32, err error) {
	asked, status := g.handle.GetPowerManagementLimit()
	if status == nvml.SUCCESS {
		enforced, status = g.handle.GetEnforcedPowerLimit()
	}
	return asked, enforced, asError(status)
}

// Write waits for the enforced limit to follow, which the header does not promise it to do at once.
func (g *gpu) Write(limit power.Watts) error {
	end := time.Now().Add(g.description.Write)
	if status := g.handle.SetPowerManagementLimit(uint32(limit * 1000)); status != nvml.SUCCESS {
		return status
	}
	for {
		if got, err := g.Limit(); err != nil || got <= limit || time.Now().After(end) {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// limitRegister is the limit that was asked for, in milliwatts.
const limitRegister = "power_limit_mw"

func (g *gpu) Save() (parts.Registers, error) {
	asked, status := g.handle.GetPowerManagementLimit()
	return parts.Registers{limitRegister: uint64(asked)}, asError(status)
}

func (g *gpu) Restore(saved parts.Registers) error {
	return asError(g.handle.SetPowerManagementLimit(uint32(saved[limitRegister])))
}

func (g *gpu) Sense() (parts.Reading, error) {
	reading, err := g.sensor.read()
	if err == nil && g.description.Flag {
		reading.Throttled, err = g.throttled()
	}
	return reading, err
}

// throttled reports whether the limit that was asked for holds the GPU back. NVML
// gives the same reason for a BMC's lower limit, under which more watts would be wasted.
func (g *gpu) throttled() (bool, error) {
	reasons, status := g.handle.GetCurrentClocksEventReasons()
	if status != nvml.SUCCESS || reasons&nvml.ClocksEventReasonSwPowerCap == 0 {
		return false, asError(status)
	}
	asked, enforced, err := g.limits()
	return enforced >= asked, err
}
