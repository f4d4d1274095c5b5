package estimate

import "time"

// level is a node's mean demand during one phase of its job.
type level struct {
	mean float64
	// measured is false while mean is a guess. Then only least is known: the most that
	// the node has been seen to draw.
	measured bool
	least    float64
	age      time.Duration // of the readings in mean

	pinnedFor time.Duration // for how long the node has had its level and no free reading
	probes    int           // that have found it still at this level
	watched   time.Duration // for how long it has had a margin
}

// known returns what the demand is known to have reached.
func (l *level) known() float64 {
	if l.measured {
		return l.mean
	}
	return l.least
}

// average takes one more reading into the mean.
func (l *level) average(watts float64, sample time.Duration) {
	l.age = min(l.age+sample, memory)
	l.mean += (watts - l.mean) * float64(sample) / float64(l.age+sample)
}
