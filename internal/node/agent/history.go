package agent

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// history is the recent changes of some watts. The first stands for all the time before it too.
type history struct {
	earlier []change // oldest first; mostly there are none
	latest  change
}

type change struct {
	at    clock.Time
	watts power.Watts
}

// note adds the present watts, and forgets what ended longer ago than keep.
func (h *history) note(now clock.Time, watts power.Watts, keep time.Duration) {
	if watts != h.latest.watts {
		h.earlier, h.latest = append(h.earlier, h.latest), change{now, watts}
	}
	if h.latest.at < now.Add(-keep) {
		h.earlier = h.earlier[:0]
	}
	for len(h.earlier) > 1 && h.earlier[1].at < now.Add(-keep) {
		h.earlier = slices.Delete(h.earlier, 0, 1)
	}
}

// lastChange returns when the watts last changed before a time, or -Never.
func (h *history) lastChange(before clock.Time) clock.Time {
	if h.latest.at < before {
		return h.latest.at
	}
	for _, c := range slices.Backward(h.earlier) {
		if c.at < before {
			return c.at
		}
	}
	return -clock.Never
}

// between returns the lowest and the highest watts between two times.
func (h *history) between(from, to clock.Time) (lowest, highest power.Watts) {
	if h.latest.at < from || len(h.earlier) == 0 {
		return h.latest.watts, h.latest.watts
	}
	for i, c := range h.earlier {
		switch {
		case i == 0 || c.at < from:
			lowest, highest = c.watts, c.watts
		case c.at < to:
			lowest, highest = min(lowest, c.watts), max(highest, c.watts)
		}
	}
	if h.latest.at < to {
		return min(lowest, h.latest.watts), max(highest, h.latest.watts)
	}
	return lowest, highest
}

// meanBound takes the watts as settings. It returns the mean of the node's bound over a window, and how far the bound moved within it.
func (h *history) meanBound(end clock.Time, window, settle time.Duration) (mean, moved power.Watts) {
	highest, lowest := h.between(end.Add(-window-settle), end) // the wrong way round, so that the first instant replaces both
	if lowest == highest || window == 0 {
		return lowest, 0
	}
	const instants = 16
	for i := range instants {
		at := end.Add(-window * time.Duration(2*i+1) / (2 * instants))
		_, bound := h.between(at.Add(-settle), at)
		mean, lowest, highest = mean+bound, min(lowest, bound), max(highest, bound)
	}
	return mean / instants, highest - lowest
}
