package agent

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// pointsPerHalf is at how many instants the draw is worked out, in each half of the time between two readings.
const pointsPerHalf = 8

// readings works out what a node drew between one reading and the next, for its tallies.
type readings struct {
	sheet    *datasheet.Sheet
	settings device.History
	last     reading

	// The node has drawn reached in this job, and every reading since has been pinned.
	reached power.Watts
	job     uint32
}

type reading struct {
	at      clock.Time
	draw    power.Watts
	tied    power.Watts // as in device.Reading
	flagged bool
}

// countReading notes the setting in force, and adds the sensor's reading to the tallies if it is new and possible.
func (a *Agent) countReading(now clock.Time) {
	r, landed := &a.readings, &a.writes.landed
	since := now
	if now >= landed.Until { // the device has fallen to its floor by itself, and woken nobody
		since = max(landed.Until, r.settings.Latest())
	}
	r.settings.Note(since, landed.At(now), r.sheet.Settle+r.sheet.Window+2*r.sheet.Sample+longestGuess)
	if a.meter.sampled <= a.tallies.past.counted || !r.sheet.Possible(a.meter.measured) {
		return
	}
	sensed := a.meter.device.Sense()
	next := reading{a.meter.sampled, a.meter.measured, sensed.Tied, sensed.Throttled}
	if a.hardware.Shadow {
		first, second := r.inShadow(next)
		a.tallies.count(next.at, first, second)
		return
	}
	first := a.throttling(now, next)
	second := first
	first.draw, second.draw = r.halves(next)
	a.tallies.count(a.meter.sampled, first, second)
}

// inShadow takes in the reading of a node that no setting limits, and returns its usage in each half of the time since the one
// before. Such a reading is the demand itself, so what the settings would have withheld needs no estimate.
func (r *readings) inShadow(next reading) (first, second usage) {
	last := cmp.Or(r.last, next)
	r.last = next
	early, late, half := last.draw, next.draw, r.sheet.Sample/2
	first.draw, second.draw = float32(early), float32(late)
	if r.sheet.Window > 0 {
		// A mean hides when the draw changed, and so the peak that a bound would have clipped. It is taken
		// to have stepped from the last reading in the middle of the window, as far as the node's range allows.
		rise := min(max(next.draw-last.draw, min(r.sheet.Min-next.draw, 0)), max(r.sheet.Max-next.draw, 0))
		early, late, half, first.draw = next.draw-rise, next.draw+rise, r.sheet.Window/2, second.draw
	}
	first.wouldWithhold = float32(r.settings.Lack(early+next.tied, next.at.Add(-half), half, r.sheet.Settle))
	second.wouldWithhold = float32(r.settings.Lack(late+next.tied, next.at, half, r.sheet.Settle))
	return first, second
}

// halves takes in a reading, and returns the mean draw in each half of the time since the one before.
func (r *readings) halves(next reading) (first, second float32) {
	last := r.last
	r.last = next
	switch {
	case last.at == 0, r.sheet.Window > 0 && next.at.Sub(last.at) < r.sheet.Sample*3/2:
		return float32(next.draw), float32(next.draw)
	case r.sheet.Window > 0: // some were missed
		return float32(last.draw), float32(next.draw)
	}
	middle := last.at + (next.at-last.at)/2
	return r.around(last, next, middle), r.around(next, last, middle)
}

// around returns the mean draw from an instant reading to some time before or after it. Such a reading shows the
// demand, or else that it was above the bound. The agent knows how the bound went on, so only the demand is guessed.
func (r *readings) around(own, other reading, to clock.Time) float32 {
	lowest, highest := r.settings.Between(min(own.at, to).Add(-r.sheet.Settle), max(own.at, to)+1)
	if lowest == highest || !r.sheet.Explains(own.draw, highest) { // a device that ignores its settings does not follow their changes
		return float32(own.draw)
	}
	demand, gain := own.draw, float32(1)
	if bound := r.bound(own.at); r.pinned(own, bound) {
		demand, gain = max(own.draw, other.draw), float32(own.draw)/float32(max(bound, 1))
		if r.pinned(other, r.bound(other.at)) {
			demand = max(demand, r.sheet.Max)
		}
	}
	var sum float32
	for i := range clock.Time(pointsPerHalf) {
		at := own.at + (to-own.at)*(2*i+1)/(2*pointsPerHalf)
		sum += min(float32(demand), gain*float32(r.bound(at)))
	}
	return sum / pointsPerHalf
}

func (r *readings) bound(at clock.Time) power.Watts {
	return r.settings.MeanBound(at, r.sheet.Window, r.sheet.Settle)
}

func (r *readings) pinned(x reading, bound power.Watts) bool {
	if r.sheet.Flag {
		return x.flagged
	}
	return float64(x.draw+x.tied) >= float64(bound)*(1-r.sheet.Error-r.sheet.Bias)
}
