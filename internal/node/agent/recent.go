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
}

func (s stretch) watts() float64 { return s.joules / s.seconds }

// add takes in a reading that stands for some time.
func (r *recent) add(span time.Duration, draw power.Watts) {
	if span <= 0 {
		return
	}
	copy(r[1:], r[:])
	r[0] = stretch{span.Seconds(), span.Seconds() * float64(draw)}
	if r[wire.Stretches].seconds == 0 {
		return
	}
	i := r.mostAlike()
	r[i] = stretch{r[i].seconds + r[i+1].seconds, r[i].joules + r[i+1].joules}
	copy(r[i+1:], r[i+2:])
	r[wire.Stretches] = stretch{}
}

// mostAlike returns the first of the two neighbours whose joining misplaces the least energy. The older they are, the less that matters.
func (r *recent) mostAlike() (first int) {
	least, age := math.Inf(1), 0.0
	for i := range wire.Stretches {
		a, b := r[i], r[i+1]
		age += a.seconds
		misplaced := math.Abs(a.joules*b.seconds-b.joules*a.seconds) / (a.seconds + b.seconds)
		if misplaced < least*age {
			least, first = misplaced/age, i
		}
	}
	return first
}

func (r *recent) onWire() (w wire.Recent) {
	for i, s := range r[:wire.Stretches] {
		if s.seconds > 0 {
			w[i] = wire.Stretch{Millis: uint32(math.Round(1000 * min(s.seconds, longestStretch.Seconds()))), Watts: uint32(math.Round(s.watts()))}
		}
	}
	return w
}
