package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// level is the mean of a node's demand since that last changed, as far as readings prove it.
type level struct {
	mean     float32
	readings float32    // in the mean
	since    clock.Time // when it last changed by a step
	unrest   float32    // how far readings have lately been from it, beyond the sensor's error

	measured bool       // no reading has been pinned above it since the last free one
	outgrown clock.Time // when that ceased to be so
	least    float32    // the highest such reading, or the mean while it is measured

	// These two are of the readings that have been pinned since the last free one.
	crept     float32 // how far they have moved the mean
	runChance float32 // how likely so many are, if the demand is as it was

	// The gauge takes the sensor to read as low as it can, so the mean may be too high. Readings under a bound
	// that surely held the node back rule some of that out. These two are fractions of the draw.
	gaugeDoubt, ruledOut float32
	held                 float32 // counts those readings
	doubt                float32 // by how much the mean may still be too high
}

// guess starts a level that no reading has shown.
func (l *level) guess(now clock.Time, mean float32) {
	l.mean, l.readings, l.since, l.unrest = mean, 0, now, 0
	l.measured, l.outgrown, l.least, l.crept, l.runChance = false, now, mean, 0, 1
}

// add takes in a reading, which followed another.
func (l *level) add(r, before *reading, t datasheet.Timing) {
	l.followGain(r)
	l.unrest *= fading(r.at.Sub(before.at), memory/2)
	off, blur := r.draw-l.mean, r.error*(1+1/sqrt(max(l.readings, 1)))+rounding
	if r.pinned && r.flag { // no correction of the reading can be as sure as that
		off = max(off, r.lowestBound()-l.mean)
	}
	l.followRun(r)
	switch {
	case r.pinned && r.bound <= l.mean+rounding && (l.runChance > unlikely || !l.measured): // it shows nothing new
	case !l.measured && (r.pinned || r.bound-r.draw < r.unsteady/3): // it may have been held back for part of the window
		l.least = max(l.least, r.least())
	case r.pinned && off > max(blur, r.error*5/4)+2*l.unrest && r.bound > l.mean+r.error/3, l.runChance <= unlikely:
		l.measured, l.outgrown, l.least = false, r.at, r.least()
	case l.readings == 0 || abs(off) > blur+step:
		l.mean, l.least, l.readings, l.measured, l.since = r.draw, r.draw, 1, true, r.at
	default:
		if abs(off) > blur+2*l.unrest { // the demand has moved a little, so older readings count for less
			l.readings /= 3
		}
		l.unrest += max(abs(off)-blur-l.unrest, 0) / 4
		count, draw := r.count, r.meanDraw
		if r.meanBound < r.bound-rounding || !l.measured || abs(draw-r.draw) > 2*r.error+step { // the earlier ones may have been cut short
			count, draw = 1, r.draw
		}
		enough := max(float32(memory/2)/float32(t.Sample), r.error*r.error/(precision*precision))
		l.readings = max(min(l.readings+count, enough), count)
		moved := (draw - l.mean) * count / l.readings
		l.mean, l.crept = l.mean+moved, l.crept+is(r.pinned)*moved
		l.measured, l.least = true, l.mean
	}
}

// A run of pinned readings proves a rise once it is as unlikely as this. More takes more noise for rises, and less finds them later.
// Readings that were more than likely to be pinned do not count, or any mistake in the mean would add up to a proof.
const unlikely, likely = 0.01, 0.7

// followRun takes in how likely it is that the newest readings were all pinned by chance. No one of them need be far from the mean to prove a rise.
func (l *level) followRun(r *reading) {
	if !r.pinned || r.atBound < 1 {
		l.crept, l.runChance = 0, 1
		return
	}
	above := min(r.bound, r.meanBound) - (l.mean - l.crept) - l.chance(r.error) - is(l.readings == 0)*r.doubt - rounding
	if each := 1 - above/(2*r.error+4*l.unrest+rounding); each < likely {
		l.runChance *= float32(math.Pow(float64(max(each, 0.1)), float64(r.count)))
	}
}

// followGain moves the mean as the gauge corrects its readings anew, and works out the doubt.
func (l *level) followGain(r *reading) {
	whole, gaugeDoubt := r.whole+l.mean-r.draw, r.doubt/r.whole
	if l.readings > 0 {
		l.mean += (gaugeDoubt - l.gaugeDoubt) * whole
	}
	if r.pinned && r.bound <= max(l.least-max(l.doubt*7/8, 3*rounding), 0)+rounding {
		l.held += r.count
		l.ruledOut = max(gaugeDoubt-2*r.error/r.whole/(l.held+1), 0)
	}
	l.gaugeDoubt, l.doubt = gaugeDoubt, max(gaugeDoubt-l.ruledOut, 0)*whole
}

// chance returns the standard error of the mean, given the most that one reading is off.
func (l *level) chance(readingError float32) float32 {
	return readingError / sqrt(3*max(l.readings, 1))
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

// lately is the highest draws of two stretches of time.
type lately struct {
	began        clock.Time // the newer one
	newer, older float32
}

func (l *lately) add(at clock.Time, draw float32, stretch time.Duration) {
	if at.Sub(l.began) > stretch {
		l.began, l.newer, l.older = at, draw, l.newer
	}
	l.newer = max(l.newer, draw)
}

func (l *lately) highest() float32 { return max(l.newer, l.older) }

// fading returns about how much is left, after some time, of what decays with a time constant.
func fading(after, constant time.Duration) float32 {
	x := float32(max(after, 0)) / float32(constant)
	return 1 / (1 + x + x*x/2)
}

func clamp(x, low, high float32) float32 { return min(max(x, low), high) }
