//go:build cgo

package nvml

import (
	"math"
	"time"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// sensor takes a GPU's draw from its power readings, and its energy from its counter. The counter
// would not do for the draw: it moves in steps of 100 ms, so a second of it may be a tenth too high.
type sensor struct {
	handle nvml.Device
	mean   *parts.Mean // nil if the GPU gives its own mean
	step   parts.Step
	energy parts.Counter
}

func newSensor(handle nvml.Device) *sensor {
	s := &sensor{handle: handle, step: counterStep(handle)}
	if _, status := handle.GetTotalEnergyConsumption(); status == nvml.ERROR_NOT_SUPPORTED { // before Volta
		s.step = parts.Spot(s.usage)
	}
	// Up to the A100, which is 8.0, a reading is of a moment. Later GPUs give a mean over a second.
	if major, minor, _ := handle.GetCudaComputeCapability(); major < 8 || major == 8 && minor == 0 {
		s.mean = parts.NewMean(device.Window, parts.Spot(s.usage))
	}
	return s
}

func counterStep(handle nvml.Device) parts.Step {
	var last uint64
	return func(time.Duration) (float64, error) {
		millijoules, status := handle.GetTotalEnergyConsumption()
		if status != nvml.SUCCESS {
			return 0, status
		}
		if millijoules < last { // It has started again from 0.
			last = 0
		}
		used := millijoules - last
		last = millijoules
		return float64(used) / 1000, nil
	}
}

func (s *sensor) usage() (watts float64, err error) {
	milliwatts, status := s.handle.GetPowerUsage()
	return float64(milliwatts) / 1000, asError(status)
}

func (s *sensor) draw() (power.Watts, error) {
	if s.mean != nil {
		reading, err := s.mean.Sense()
		return reading.Draw, err
	}
	watts, err := s.usage()
	return power.Watts(math.Round(watts)), err
}

func (s *sensor) read() (r parts.Reading, err error) {
	if r.Draw, err = s.draw(); err == nil {
		r.Joules, err = s.energy.Add(s.step)
	}
	return r, err
}
