package audit

import (
	"math"

	"wattlease/internal/base/power"
)

// wantBuckets trades the time that a sample takes against exactness. Nodes whose wants, as
// fractions of their ranges, fall in one bucket count as wanting the same fraction. So the
// ideal is exact for one range of up to this many watts, and else within that part of a range.
const wantBuckets = 4096

// wants is how much the nodes of one priority want above their floors.
type wants struct {
	total   bucket
	buckets [wantBuckets + 1]bucket // by the fraction of its range that a node wants
}

// bucket sums some nodes' wants, and their ranges.
type bucket struct{ want, span power.Watts }

// count adds a node, or with by = -1 takes it away. Its want is at most its span.
func (w *wants) count(want, span int32, by power.Watts) {
	if want == 0 {
		return
	}
	for _, b := range [...]*bucket{&w.total, &w.buckets[uint32(want)*wantBuckets/uint32(span)]} {
		b.want += by * power.Watts(want)
		b.span += by * power.Watts(span)
	}
}

// fill raises every node by the same fraction of its range, until room is spent or none
// wants more. It returns the fraction and the room left.
func (w *wants) fill(room power.Watts) (float64, power.Watts) {
	if w.total.want <= room {
		return math.Inf(1), room - w.total.want
	}
	rising := w.total.span
	for i := 0; ; i++ {
		b := &w.buckets[i]
		if b.span == 0 {
			continue
		}
		fraction := float64(room) / float64(rising)
		if b.span == rising || fraction*float64(b.span) < float64(b.want) {
			return fraction, 0
		}
		room, rising = room-b.want, rising-b.span
	}
}
