package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/datasheet"
)

// noise learns how a node's readings scatter about their level. All are fractions of the level.
type noise struct {
	// shortfall is the mean square by which readings fall short of the level. Only that
	// side can be seen whole while the node is set at its level.
	shortfall float64
	learned   time.Duration
	churn     float64 // the mean change from one reading to the next

	// The latest run of free readings that are all alike.
	calmAt       float64 // watts
	calmReadings int
}

// Noise is taken to be uniform. Then the square of its amplitude is this many shortfalls.
const shortfallsPerSquare = 6

func newNoise() noise {
	return noise{shortfall: usualNoise * usualNoise / shortfallsPerSquare, learned: memory / 4}
}

func (n *noise) amplitude(s datasheet.Sensor) float64 {
	return max(math.Sqrt(shortfallsPerSquare*n.shortfall), s.Error, leastNoise)
}

// ofDemand returns the part of the amplitude that the sensor's error does not explain. Less than a third
// of that error cannot be told from none.
func (n *noise) ofDemand(s datasheet.Sensor) float64 {
	all := n.amplitude(s)
	return max(math.Sqrt(all*all-s.Error*s.Error), s.Error/3, leastNoise)
}

// wide reports whether the level says little of where the demand is.
func (n *noise) wide(s datasheet.Sensor) bool { return n.amplitude(s) > 5*usualNoise }

// learn takes in how far one reading was under the level.
func (n *noise) learn(short float64, sample time.Duration) {
	n.learned = min(n.learned+sample, 4*memory)
	n.shortfall += (short*short - n.shortfall) * float64(sample) / float64(n.learned)
}

// shrinkIfCalm halves the noise when readings have long been far more alike than it allows.
// The mean square alone would keep a steady node's margin wide for a minute.
func (n *noise) shrinkIfCalm(r reading, amplitude float64, sample time.Duration) {
	if r.pinned || math.Abs(r.watts-n.calmAt) > amplitude/3 {
		n.calmAt, n.calmReadings = r.watts, 0
		return
	}
	if n.calmReadings++; n.calmReadings >= max(int(memory/2/sample), 5) {
		n.shortfall, n.calmReadings = n.shortfall/4, 0
	}
}

// widen makes the noise cover a deviation that had been taken for a change of level.
func (n *noise) widen(deviation float64) {
	n.shortfall = max(n.shortfall, min(deviation*deviation, 0.25)/shortfallsPerSquare)
}

func (n *noise) learnChurn(change float64, sample time.Duration) {
	n.churn += (change - n.churn) * float64(sample) / float64(memory/2+sample)
}

// trackable reports whether the noise changes so seldom, and is measured and obeyed so
// quickly, that following it loses less than holding the node at its mean.
func (n *noise) trackable(d datasheet.Device) bool {
	samplesLate := float64(d.Sample+d.Window+d.Write+d.Settle) / float64(d.Sample)
	unused := d.Bias + 2*blindness(d.Sensor) // above each reading, for the next one to be free
	return (n.churn+d.Error)*samplesLate+unused < holdingLoss*n.amplitude(d.Sensor)
}
