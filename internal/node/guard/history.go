package guard

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// history is the values that some watts have lately had, oldest first.
type history []stretch

type stretch struct {
	watts power.Watts
	ended clock.Time // Never for the present one
}

// note adds the present watts, and forgets those that ended longer ago than keep.
func (h *history) note(now clock.Time, watts power.Watts, keep time.Duration) {
	if n := len(*h); n > 0 {
		if (*h)[n-1].watts == watts {
			return
		}
		(*h)[n-1].ended = now
	}
	*h = append(*h, stretch{watts, clock.Never})
	for (*h)[0].ended < now.Add(-keep) {
		*h = (*h)[1:]
	}
}

// since returns the lowest and the highest watts after some time.
func (h history) since(from clock.Time) (lowest, highest power.Watts) {
	lowest = power.Max
	for _, s := range h {
		if s.ended > from {
			lowest, highest = min(lowest, s.watts), max(highest, s.watts)
		}
	}
	return lowest, highest
}
