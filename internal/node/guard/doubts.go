package guard

import (
	"cmp"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// Sensors fail without an error too: a counter starts again, or a meter sticks. A sample that cannot be true counts as a failed one.

const (
	// beyondPeak is how many times its peak a sensor may read. It leaves room for overshoots, and for figures that a site gave too low.
	beyondPeak = 2
	// leastMetered is the fraction of the parts' sum that a meter must show. It leaves room for sensors that only model their draw.
	leastMetered = 0.75

	// A meter has frozen if it does not move by a watt while the parts hold two sums that differ by frozenStep of its reading, each for frozenHold beyond its lag.
	frozenStep, frozenHold = 0.1, 3 * time.Second
	// For a meter that has been seen to take small steps, frozenSteps of its smallest are enough, down to leastFrozenStep of its reading.
	frozenSteps, leastFrozenStep = 4, 0.02
)

// doubtSample returns why a sample cannot be true, or nil.
func (g *Guard) doubtSample(now clock.Time, index int, r parts.Reading) error {
	s, most := &g.sensors[index], beyondPeak*g.peakOf(index)
	if r.Draw > most {
		return fmt.Errorf("it reads %v, which the hardware cannot draw", r.Draw)
	}
	if step := r.Joules - s.Joules; s.failure == nil && step > float64(most)*(s.Sample+sampleGrace).Seconds() {
		return fmt.Errorf("its counter moved by %.0fJ in one sample, which the hardware cannot draw", step)
	}
	if index == len(g.parts) {
		return g.doubtMeter(now, r.Draw)
	}
	return nil
}

// peakOf returns the most that a sensor's hardware may draw. That of a part with no limit is only the site's guess, so the node's stands in.
func (g *Guard) peakOf(index int) power.Watts {
	if index < len(g.parts) && !g.parts[index].Fixed() {
		return g.parts[index].Peak()
	}
	peak := g.config.Rest
	for i := range g.parts {
		peak += g.parts[i].Peak()
	}
	return peak
}

// doubtMeter compares the meter with the parts that it covers. Either may show a change first, so it takes
// the meter's highest reading in the parts' window, and the parts' lowest sum in the meter's.
func (g *Guard) doubtMeter(now clock.Time, draw power.Watts) error {
	var trail time.Duration // by how much further back the parts' readings reach
	for i := range g.parts {
		trail = max(trail, sensorLag(g.parts[i].Timing)-g.config.Meter.Window)
	}
	g.pastMetered.note(now, draw, trail)
	_, metered := g.pastMetered.since(now.Add(-trail))
	sensed, _ := g.pastSensed.since(now.Add(-g.meterLag()))
	if metered < sensed {
		return fmt.Errorf("it reads %v, while the parts that it covers draw at least %v", draw, sensed)
	}
	if step := g.stillness.highest - g.stillness.lowest; float64(step) > g.sensors[len(g.parts)].mayMiss(draw) {
		return fmt.Errorf("it has stood at %v while the parts that it covers moved by %v", draw, step)
	}
	return nil
}

// mayMiss returns the largest change of the parts' sum that may leave a sound meter at a reading.
func (s *sensor) mayMiss(draw power.Watts) float64 {
	return min(max(float64(frozenSteps*s.finest), leastFrozenStep*float64(draw)), frozenStep*float64(draw))
}

// move takes in a sample that differs from the last.
func (s *sensor) move(now clock.Time, to power.Watts) {
	step := max(to-s.shows, s.shows-to)
	s.shows, s.moved, s.finest = to, now, min(cmp.Or(s.finest, step), step)
}

// leastToMeter returns the least that a sound meter shows, by the real draw of the parts whose sensors work.
// A sensor that has stood still for longer than the meter may be the one that is stuck, so no such sensor outvotes it alone.
func (g *Guard) leastToMeter(now clock.Time) power.Watts {
	var sum, suspect power.Watts
	for i := range g.parts {
		if s := &g.sensors[i]; s.works(now) {
			draw := s.Draw + s.withheld
			if sum += draw; s.moved < g.sensors[len(g.parts)].moved {
				suspect = max(suspect, draw)
			}
		}
	}
	return min(power.Watts(leastMetered*float64(sum)), sum-suspect)
}

// stillness is what the parts with working sensors have drawn since the meter last moved, or one of their sensors last failed or came back.
type stillness struct {
	since           clock.Time
	working         uint64 // a bit for each of those parts
	sums            history
	lowest, highest power.Watts // of the sums that were held for long enough
}

func (g *Guard) followStillness(now clock.Time) {
	still, hold := &g.stillness, g.meterLag()+frozenHold
	var sum power.Watts
	var working uint64
	for i := range g.parts {
		if s := &g.sensors[i]; s.works(now) {
			sum, working = sum+s.shows, working|1<<i
		}
	}
	if working != still.working || g.sensors[len(g.parts)].moved == now {
		still.since, still.working, still.lowest, still.highest = now, working, power.Max, 0
	}
	if still.sums.note(now, sum, hold); now.Sub(still.since) >= hold {
		least, most := still.sums.since(now.Add(-hold))
		still.lowest, still.highest = min(still.lowest, most), max(still.highest, least)
	}
}
