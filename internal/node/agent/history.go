package agent

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
)

// history is the recent changes of some watts, oldest first. The first stands for all the time before it too.
type history []change

type change struct {
	at    clock.Time
	watts power.Watts
}

// note adds the present watts, and forgets what ended longer ago than keep.
func (h *history) note(now clock.Time, watts power.Watts, keep time.Duration) {
	if watts != (*h)[len(*h)-1].watts {
		*h = append(*h, change{now, watts})
	}
	for len(*h) > 1 && (*h)[1].at < now.Add(-keep) {
		*h = slices.Delete(*h, 0, 1)
	}
}

// between returns the lowest and the highest watts between two times.
func (h history) between(from, to clock.Time) (lowest, highest power.Watts) {
	for i, c := range h {
		switch {
		case i == 0 || c.at < from:
			lowest, highest = c.watts, c.watts
		case c.at < to:
			lowest, highest = min(lowest, c.watts), max(highest, c.watts)
		}
	}
	return lowest, highest
}

// meanBound takes the watts as settings. It returns the mean of the node's bound over a window, and how far the bound moved within it.
// If it did, bounds is filled in.
func (h history) meanBound(end clock.Time, window, settle time.Duration, bounds *[estimate.Instants]power.Watts) (mean, moved power.Watts) {
	highest, lowest := h.between(end.Add(-window-settle), end) // the wrong way round, so that the first instant replaces both
	if lowest == highest || window == 0 {
		return lowest, 0
	}
	const instants = estimate.Instants
	for i := range instants {
		at := end.Add(-window * time.Duration(2*i+1) / (2 * instants))
		_, bound := h.between(at.Add(-settle), at)
		bounds[i] = bound
		mean, lowest, highest = mean+bound, min(lowest, bound), max(highest, bound)
	}
	return mean / instants, highest - lowest
}
