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
}

// reading is a Sample, corrected for the sensor's bias.
type reading struct {
	at      clock.Time
	watts   float64
	setting float64
	// pinned means that the setting may have held the node back, so its demand is at
	// least watts. Otherwise the reading is free, and shows the demand itself.
	pinned bool
}

// sag is how far under its setting a throttled node may run, as a fraction. Measured nodes
// average within 4 W.
const sag = 0.0015

// read takes the sensor to read as low as its bias allows. If it read lower than that, a
// throttled node would seem to draw less than its setting, and each cut to that reading
// would lead to another.
func read(s Sample, sensor datasheet.Sensor) reading {
	r := reading{at: s.At, watts: float64(s.Draw) / (1 - sensor.Bias), setting: float64(s.Lowest), pinned: s.Throttled}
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
