package device

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// History is the recent changes of some watts, oldest first. The first stands for all the time before it too.
type History []change

type change struct {
	at    clock.Time
	watts power.Watts
}

// HistoryOf returns a History that begins with some watts.
func HistoryOf(now clock.Time, watts power.Watts) History { return History{{now, watts}} }

// Note adds the present watts, and forgets what ended longer ago than keep.
func (h *History) Note(now clock.Time, watts power.Watts, keep time.Duration) {
	if len(*h) == 0 || watts != (*h)[len(*h)-1].watts {
		*h = append(*h, change{now, watts})
	}
	for len(*h) > 1 && (*h)[1].at < now.Add(-keep) {
		*h = slices.Delete(*h, 0, 1)
	}
}

// Between returns the lowest and the highest watts between two times.
func (h History) Between(from, to clock.Time) (lowest, highest power.Watts) {
	lowest = power.Max // if nothing has been noted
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

// Since returns the lowest and the highest watts after some time.
func (h History) Since(from clock.Time) (lowest, highest power.Watts) {
	return h.Between(from+1, clock.Never)
}

// Latest returns when the watts last changed.
func (h History) Latest() clock.Time { return h[len(h)-1].at }

// MeanBound returns the mean, over a window that ends at some time, of the highest watts in the settle before each instant.
func (h History) MeanBound(end clock.Time, window, settle time.Duration) power.Watts {
	return h.meanDraw(power.Max, end, window, settle)
}

// Lack returns what that bound would withhold from a node that needs a steady setting.
func (h History) Lack(needs power.Watts, end clock.Time, window, settle time.Duration) power.Watts {
	return needs - h.meanDraw(needs, end, window, settle)
}

// meanDraw returns what a node with a steady demand would draw under that bound.
func (h History) meanDraw(demand power.Watts, end clock.Time, window, settle time.Duration) power.Watts {
	if lowest, highest := h.Between(end.Add(-window-settle), end); lowest == highest || window == 0 {
		return min(highest, demand)
	}
	const instants = 16
	var sum power.Watts
	for i := range instants {
		at := end.Add(-window * time.Duration(2*i+1) / (2 * instants))
		_, bound := h.Between(at.Add(-settle), at)
		sum += min(bound, demand)
	}
	return sum / instants
}
