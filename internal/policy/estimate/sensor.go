package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Sample is what the sensor showed, with the settings that it was taken under.
type Sample struct {
	At        clock.Time
	Draw      power.Watts
	Throttled bool        // as the sensor says, if it has a flag
	Lowest    power.Watts // setting in its window
	Highest   power.Watts // bound in its window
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

// sensor learns how much a sensor reads of what is really drawn.
type sensor struct {
	datasheet.Device
	// gain is never above the truth. If it were, a throttled node would seem to draw less
	// than its setting, and each cut to that reading would lead to another.
	gain float64
}

// sag is how far under its setting a throttled node may run, as a fraction. Measured nodes
// average within 4 W.
const sag = 0.0015

func newSensor(d datasheet.Device) sensor { return sensor{d, 1 - d.Bias} }

func (s *sensor) read(sample Sample) reading {
	s.calibrate(sample)
	r := reading{at: sample.At, watts: float64(sample.Draw) / s.gain, setting: float64(sample.Lowest), pinned: sample.Throttled}
	if !s.Flag {
		r.pinned = r.watts >= r.setting*(1-max(s.doubt(), sag))
	}
	return r
}

// calibrate raises the gain by what a reading has above the node's bound. The gain fades
// again, since a device that overshoots for a moment would otherwise spoil it for good.
func (s *sensor) calibrate(sample Sample) {
	s.gain = max(s.gain-s.Bias*s.Sample.Seconds()/gainMemory.Seconds(), 1-s.Bias)
	if shown := float64(sample.Draw) / float64(sample.Highest) / (1 + s.doubt()); shown <= 1+s.Bias {
		s.gain = max(s.gain, shown)
	}
}

// doubt returns the largest error of a corrected reading, as a fraction.
func (s *sensor) doubt() float64 { return s.Error / (1 - s.Bias) }

// clearance returns how far a setting must be above a reading for that to be free.
func (s *sensor) clearance(watts float64) float64 {
	if s.Flag {
		return 0
	}
	return max(s.doubt(), sag)*watts + 1
}
