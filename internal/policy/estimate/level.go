package estimate

import (
	"math"
	"time"
)

// level is a node's mean demand during one phase of its job.
type level struct {
	mean float64
	// measured is false while mean is a guess. Then only least is known: the most that
	// the node has been seen to draw.
	measured bool
	least    float64
	age      time.Duration // of the readings in mean
	drift    float64       // by how much the latest readings have been above mean
	slide    slide

	probe   probe
	probes  int           // that have found it still at this level
	watched time.Duration // for how long it has had a margin
}

// known returns what the demand is known to have reached.
func (l *level) known() float64 {
	if l.measured {
		return l.mean
	}
	return l.least
}

// rescale corrects a level that was measured for a change of the sensor's gain.
func (l *level) rescale(factor float64) {
	if l.measured {
		l.mean *= factor
	}
}

// driftReadings returns how many of the latest readings are in the drift.
func driftReadings(sample time.Duration) float64 {
	return max(driftTime.Seconds()/sample.Seconds(), averaged)
}

// lag returns how far the mean is behind a demand that falls, less what a sensor with that error makes up by chance.
func (l *level) lag(sample time.Duration, sensor float64) float64 {
	return max(-l.drift-l.mean*sensor/math.Sqrt(6*driftReadings(sample)), 0)
}

// average takes a reading into the mean, with a weight of up to 1. The wider the noise is, the longer
// readings are remembered, unless the latest are too far to one side for the noise to explain.
// The amplitudes of the demand's noise and of the sensor's are fractions of the level.
func (l *level) average(watts, weight float64, sample time.Duration, demand, sensor float64) {
	seconds := sample.Seconds()
	recent := driftReadings(sample)
	l.drift += (watts - l.mean - l.drift) * weight / recent
	// Each reading has a fresh error, but a demand's noise may last for many.
	chance := l.mean * math.Hypot(sensor/math.Sqrt(6*recent), demand/4)
	longest := max(math.Hypot(demand, sensor)*math.Sqrt(seconds/3)/wander, memory.Seconds())
	if math.Abs(l.drift) > driftStep*chance {
		longest = min(longest, recent*seconds*2/3)
	}
	age := min(l.age.Seconds()+weight*seconds, longest)
	l.age = time.Duration(age * float64(time.Second))
	l.mean += (watts - l.mean) * weight * seconds / (age + seconds)
}
