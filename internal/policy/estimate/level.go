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
	probes   int           // margins that it has tried at this level
	watched  time.Duration // for how long the node has had a margin at this level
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

// unseen returns the mean demand that a setting hides, under uniform noise of that amplitude.
// Without it a node that is set at its mean would seem to want less and less.
func (l *level) unseen(setting, amplitude float64) float64 {
	above := max(l.mean+amplitude-setting, 0)
	return above * above / (4 * amplitude)
}
