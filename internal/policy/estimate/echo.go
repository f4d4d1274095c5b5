package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

const echoBeats = 160

// echo looks for a stretch of a job's past that is like its present, and foretells that what followed then will follow now.
// It finds cycles of any shape, where rhythm times only dips. It only informs the network.
type echo struct {
	draws  [echoBeats]float32 // one for each beat of the device, with the newest first
	misses [echoBeats]float32 // by how much a draw has lately differed from the one so many beats before it
	count  int
	at     clock.Time // the newest beat
	crest  float32
	coming float32 // the highest draw that is foretold for when a raise would take effect
	shown  block
}

// listen takes in the job's mean draw, and the part of its nodes that are pinned.
func (e *echo) listen(now clock.Time, d *device, draw, pinned float32) {
	e.crest = max(e.crest, draw)
	demand := toward(draw, e.crest, pinned*pinned/2) // or a late raise would be foretold as a late rise
	if e.count == 0 {
		e.at = now.Add(-d.beat)
	}
	for e.at = max(e.at, now.Add(-echoBeats*d.beat)); now.Sub(e.at) >= d.beat; e.at = e.at.Add(d.beat) {
		if now.Sub(e.at) >= 2*d.beat && e.count > 0 {
			e.record(e.draws[0])
		} else {
			e.record(demand)
		}
		e.crest = toward(e.crest, draw, 1.0/echoBeats)
	}
	period, miss := e.findPeriod()
	ahead := func(beats int) float32 {
		if period == 0 {
			return demand
		}
		return e.draws[(period-beats%period)%period]
	}
	lap := d.lap * 1000 / float32(d.beat/time.Millisecond)
	e.coming = 0
	for beats := int(0.4 * lap); float32(beats) <= 1.01*lap+1; beats++ {
		e.coming = max(e.coming, ahead(beats))
	}
	for k := range 6 {
		e.shown[k] = squash(ahead(int(float32(k+1)/4*lap+0.51))-demand, 0.1) * (1 - miss)
	}
	for k := range 5 {
		e.shown[6+k] = squash(e.draws[min(2<<k, e.count-1)]-demand, 0.1)
	}
	copy(e.shown[11:], []float32{1 - miss, squash(float32(period), 3*lap), squash(e.coming-draw, 0.1), squash(e.misses[3], 0.02), squash(e.crest-draw, 0.1)})
}

func (e *echo) record(draw float32) {
	copy(e.draws[1:], e.draws[:])
	e.draws[0], e.count = draw, e.count+1
	for lag := 1; lag < min(e.count, echoBeats); lag++ {
		e.misses[lag] += (abs(draw-e.draws[lag]) - e.misses[lag]) / float32(min(e.count-lag, lag+30))
	}
}

// findPeriod returns the lag that misses least beside the shorter ones, and by how much, from 0 to 1. Long and new lags pay a little.
func (e *echo) findPeriod() (period int, least float32) {
	least = 1
	var sum float32
	for lag := 1; lag < min(e.count, echoBeats); lag++ {
		sum += e.misses[lag]
		if miss := (e.misses[lag]+0.01)/(sum/float32(lag)+0.01) + 0.001*float32(lag) + 2/float32(e.count-lag); miss < least {
			period, least = lag, miss
		}
	}
	return period, least
}
