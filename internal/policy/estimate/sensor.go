package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Sample is what the sensor showed, with the setting that it was taken under.
type Sample struct {
	At        clock.Time
	Draw      power.Watts
	Throttled bool        // as the sensor says, if it has a flag
	Lowest    power.Watts // setting in its window
	Highest   power.Watts // that it may have been let draw in its window
	Departing bool        // the device has lately drawn more than it was let
}

// reading is a Sample, corrected for the sensor's bias.
type reading struct {
	at      clock.Time
	watts   float64
	setting float64
	highest float64 // as in Sample
	// pinned means that the setting may have held the node back, so its demand is at
	// least watts. Otherwise the reading is free, and shows the demand itself.
	pinned bool
}

// sag is how far under its setting a throttled node may run, as a fraction. Measured nodes
// average within 4 W.
const sag = 0.0015

// read takes the sensor to read as low as it can, which is that gain. If it read lower than that, a
// throttled node would seem to draw less than its setting, and each cut to that reading
// would lead to another.
func read(s Sample, sensor datasheet.Sensor, gain float64) reading {
	r := reading{at: s.At, watts: float64(s.Draw) / gain, setting: float64(s.Lowest), highest: float64(s.Highest), pinned: s.Throttled}
	if !sensor.Flag {
		r.pinned = r.watts >= r.setting-clearance(r.setting, sensor)
	}
	return r
}

// clearance returns how far under its setting a reading must be, to be free.
func clearance(watts float64, sensor datasheet.Sensor) float64 {
	if sensor.Flag {
		return 0
	}
	return blindness(sensor)*watts + 1
}

// blindness is the part of the clearance that grows with the watts, as a fraction.
func blindness(sensor datasheet.Sensor) float64 {
	if sensor.Flag {
		return 0
	}
	return max(sensor.Error/(1-sensor.Bias), sag)
}

// halfFree returns the setting under which half of the readings at a level are free.
func halfFree(level float64, sensor datasheet.Sensor) float64 {
	return level + clearance(level, sensor) + rounding
}

// hidden returns by how much the demand is likely to have been above the reading's setting, if it is spread
// evenly up to swing either side of level. Without it, a noisy node that is held at its level would seem to
// want less and less.
func (r reading) hidden(level, swing float64, d datasheet.Device) float64 {
	lack := level - r.setting
	top := max(min(lack, swing)+swing, 0) // how far the noise reaches above the setting
	mean := top * top / (4 * swing)
	switch {
	case !d.Flag:
		return max(mean, lack)
	case r.pinned: // only these, about half of the readings, hide anything
		return max(2*mean, lack)
	default:
		return 0
	}
}
