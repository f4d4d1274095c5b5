package datasheet

import (
	"math"

	"wattlease/internal/base/power"
)

// rounding is by how much even an exact sensor's reading may be off.
const rounding = 1

// LeastDrawn returns the least that a node can have drawn, given a reading of this sensor.
func (s Sensor) LeastDrawn(reading power.Watts) power.Watts {
	doubt := float64(reading) * (1 - 1/((1+s.Error)*(1+s.Bias)))
	return reading - power.Watts(math.Ceil(doubt)) - rounding
}

// MostDrawn returns the most that a node can have drawn, given a reading of this sensor.
func (s Sensor) MostDrawn(reading power.Watts) power.Watts {
	return power.Watts(math.Ceil(float64(reading)/((1-s.Error)*(1-s.Bias)))) + rounding
}
