package agent

import (
	"math"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// longestStretch is more than the roots wait for the news of a job's end.
const longestStretch = time.Minute

// throttledWatts weighs a misplaced second of time throttled against misplaced joules.
const throttledWatts = 200

// recent is what a node has lately drawn, as a few stretches of even draw, the newest first. A node
// that is cut off hears late of a job's start or end, and the roots then need its draw and its time throttled in between.
type recent [wire.Stretches + 1]stretch // the last is empty between calls

type stretch struct {
	seconds, joules float64
	uneven          float64 // see wire.Stretch

	throttled float64     // seconds
	cause     wire.Cause  // of most of those
	mayLack   power.Watts // the most at any reading
}

func (s stretch) watts() float64 { return s.joules / s.seconds }

// misplaced returns the joules that joining two stretches moves from one to the other.
func misplaced(a, b *stretch) float64 {
	return math.Abs(a.joules*b.seconds-b.joules*a.seconds) / (a.seconds + b.seconds)
}

// mistimed returns the seconds throttled that joining two stretches moves from one to the other, or gives another cause.
func mistimed(a, b *stretch) float64 {
	moved := math.Abs(a.throttled*b.seconds-b.throttled*a.seconds) / (a.seconds + b.seconds)
	if a.cause != b.cause {
		moved += min(a.throttled, b.throttled)
	}
	return moved
}

// join adds the errors as independent ones, since most are a sensor's noise.
func join(a, b *stretch) stretch {
	joined := stretch{
		seconds: a.seconds + b.seconds, joules: a.joules + b.joules, uneven: math.Hypot(misplaced(a, b), math.Hypot(a.uneven, b.uneven)),
		throttled: a.throttled + b.throttled, cause: a.cause, mayLack: max(a.mayLack, b.mayLack),
	}
	if b.throttled > a.throttled {
		joined.cause = b.cause
	}
	return joined
}

// add takes in a reading that stands for some time.
func (r *recent) add(span time.Duration, u usage) {
	if span <= 0 {
		return
	}
	copy(r[1:], r[:])
	r[0] = stretch{seconds: span.Seconds(), joules: span.Seconds() * float64(u.draw), cause: u.cause, mayLack: u.mayLack}
	if u.throttled {
		r[0].throttled = span.Seconds()
	}
	if r[wire.Stretches].seconds == 0 {
		return
	}
	i := r.mostAlike()
	r[i] = join(&r[i], &r[i+1])
	copy(r[i+1:], r[i+2:])
	r[wire.Stretches] = stretch{}
}

// mostAlike returns the first of the two neighbours whose joining misplaces the least. The older they are, the less that matters.
func (r *recent) mostAlike() (first int) {
	least, age := math.Inf(1), 0.0
	for i := range wire.Stretches {
		a, b := &r[i], &r[i+1]
		age += a.seconds
		if moved := misplaced(a, b) + throttledWatts*mistimed(a, b); moved < least*age {
			least, first = moved/age, i
		}
	}
	return first
}

func (r *recent) mayLack() (most power.Watts) {
	for _, s := range r {
		most = max(most, s.mayLack)
	}
	return most
}

func (r *recent) onWire() (w wire.Recent) {
	for i, s := range r[:wire.Stretches] {
		if s.seconds > 0 {
			w[i] = wire.Stretch{Millis: uint32(math.Round(1000 * min(s.seconds, longestStretch.Seconds()))), Watts: uint32(math.Round(s.watts()))}
			w[i].Uneven = uint32(min(s.uneven, math.MaxUint16))
			w[i].Throttled, w[i].Cause = uint8(math.Round(100*s.throttled/s.seconds)), s.cause
		}
	}
	return w
}
