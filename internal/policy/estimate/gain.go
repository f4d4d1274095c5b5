package estimate

import (
	"cmp"
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// gain learns what a sensor reads for each watt, which its data sheet gives only to within its bias.
//
// A node draws no more than it is let, so each reading over that, less the sensor's error, is a gain
// that the sensor has at least. The highest of those comes close once the node has been throttled.
type gain struct {
	sensor    datasheet.Sensor
	shown     float64 // the highest such gain
	throttled int     // readings that should have been
	atLowest  int     // readings under the lowest setting
	skip      int     // readings still to pass over

	// Of the readings that were free only by this gain, since one was free by any: when the
	// first was, and the highest setting.
	relied   clock.Time
	reliedAt power.Watts
}

// least returns the lowest gain that the sensor can have.
func (g *gain) least() float64 { return max(g.shown, 1-g.sensor.Bias) }

// likely errs on the high side. A node that is held by it is throttled a little, and so shows the truth.
func (g *gain) likely(noise float64) float64 {
	if g.throttled == 0 {
		return 1 + g.sensor.Bias
	}
	return min(g.least()+gainDoubt*noise/float64(g.throttled+1), 1+g.sensor.Bias)
}

func (g *gain) known() bool { return g.throttled >= gainReadings }

// learn takes in a sample. throttled says that the node was expected to want all that it was let draw.
func (g *gain) learn(s Sample, throttled bool) {
	shown := (float64(s.Draw)-0.5)/float64(s.Highest) - g.sensor.Error // readings are rounded
	switch {
	case s.Departing: // its settings may not hold it, even where it passes them by little
		*g = gain{sensor: g.sensor}
	case shown > 1+g.sensor.Bias:
		// Real nodes pass their settings for a while when demand jumps. The readings on either side hold part of that.
		*g = gain{sensor: g.sensor, skip: gainReadings}
	case g.skip > 0:
		g.skip--
	case !read(s, g.sensor, 1-g.sensor.Bias).pinned:
		g.relied, g.reliedAt = 0, 0
	case read(s, g.sensor, g.least()).pinned:
		g.shown = max(g.shown, shown)
		if throttled {
			g.throttled++
		}
	default:
		g.rely(s)
	}
}

// rely takes in a reading that is free only by this gain. If the gain were too high, a throttled node would seem
// free for good, and be cut again and again. So it is learned afresh if such readings last, or follow the setting down.
func (g *gain) rely(s Sample) {
	g.relied, g.reliedAt = cmp.Or(g.relied, s.At), max(g.reliedAt, s.Highest)
	followed := float64(s.Highest) < float64(g.reliedAt)*(1-2*g.sensor.Bias-usualNoise)
	if followed || s.At.Sub(g.relied) > gainTrusted {
		*g = gain{sensor: g.sensor}
	}
}

// calibrate learns the gain from a sample, and corrects the levels that were read with the old one.
func (g *Gauge) calibrate(s Sample) {
	before := g.gain.least()
	if s.Highest <= g.sheet.Min {
		g.gain.atLowest++
	}
	g.gain.learn(s, float64(s.Highest) <= math.Ceil(g.lowestDemand()+g.phases.amplitude()/4))
	g.phases.level.rescale(before / g.gain.least())
	g.phases.high.rescale(before / g.gain.least())
}

// lowestDemand returns what the node is known to want, if its sensor reads as high as is likely.
func (g *Gauge) lowestDemand() float64 {
	return g.phases.level.known() * g.gain.least() / g.gain.likely(g.phases.noise.amplitude(g.sheet.Sensor))
}
