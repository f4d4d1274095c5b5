package agent

import (
	"math"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// longestStretch is more than the roots wait for the news of a job's end.
const longestStretch = time.Minute

// recent is what a node has lately drawn, as a few stretches of even draw, the newest first. A node
// that is cut off hears late of a job's start or end, and the roots then need its draw in between.
type recent [wire.Stretches + 1]stretch // the last is empty between calls

type stretch struct {
	seconds, joules float64
	uneven          float64 // see wire.Stretch
}

func (s stretch) watts() float64 { return s.joules / s.seconds }

// misplaced returns the joules that joining two stretches moves from one to the other.
func misplaced(a, b stretch) float64 {
	return math.Abs(a.joules*b.seconds-b.joules*a.seconds) / (a.seconds + b.seconds)
}

// join adds the errors as independent ones, since most are a sensor's noise.
func join(a, b stretch) stretch {
	return stretch{a.seconds + b.seconds, a.joules + b.joules, math.Hypot(misplaced(a, b), math.Hypot(a.uneven, b.uneven))}
}

// add takes in a reading that stands for some time.
func (r *recent) add(span time.Duration, draw power.Watts) {
	if span <= 0 {
		return
	}
	copy(r[1:], r[:])
	r[0] = stretch{seconds: span.Seconds(), joules: span.Seconds() * float64(draw)}
	if r[wire.Stretches].seconds == 0 {
		return
	}
	i := r.mostAlike()
	r[i] = join(r[i], r[i+1])
	copy(r[i+1:], r[i+2:])
	r[wire.Stretches] = stretch{}
}

// mostAlike returns the first of the two neighbours whose joining misplaces the least energy. The older they are, the less that matters.
func (r *recent) mostAlike() (first int) {
	least, age := math.Inf(1), 0.0
	for i := range wire.Stretches {
		a, b := r[i], r[i+1]
		age += a.seconds
		if moved := misplaced(a, b); moved < least*age {
			least, first = moved/age, i
		}
	}
	return first
}

func (r *recent) onWire() (w wire.Recent) {
	for i, s := range r[:wire.Stretches] {
		if s.seconds > 0 {
			w[i] = wire.Stretch{Millis: uint32(math.Round(1000 * min(s.seconds, longestStretch.Seconds()))), Watts: uint32(math.Round(s.watts()))}
			w[i].Uneven = uint32(min(s.uneven, math.MaxUint16))
		}
	}
	return w
}
