package guard

import (
	"errors"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
)

// sampleGrace is how late a sample may be before its sensor counts as failed. The slowest sound call, an HSMP message, takes 200 ms.
const sampleGrace = 300 * time.Millisecond

var errSilent = errors.New("it does not answer")

// sensor is what the guard knows of a part's sensor, or of the meter.
type sensor struct {
	datasheet.Timing
	parts.Reading             // the last that succeeded
	failure       error       // of the last sample
	overdue       clock.Time  // when the last sample stops counting
	fresh         bool        // it has been sampled since the node's last reading
	resumed       bool        // that sample is its first after a failure
	withheld      power.Watts // what a watched part draws beyond Reading.Draw
	joules        float64     // measured since the node's last reading

	shows  power.Watts // its last sample, believed or not
	moved  clock.Time  // when that last changed
	finest power.Watts // the least by which it has changed
}

func (s *sensor) works(now clock.Time) bool { return s.failure == nil && now < s.overdue }

// Sense returns the node's latest reading.
func (g *Guard) Sense() device.Reading { return g.reading }

// Sampled takes in a sample of a part or of the meter, or the reason that there is none. The node has a new reading once all have.
func (g *Guard) Sampled(now clock.Time, index int, r parts.Reading, err error) {
	s := &g.sensors[index]
	if s.overdue != 0 && now >= s.overdue { // The guard was paused, perhaps after the sample was taken.
		err = errSilent
	}
	if err == nil && r.Draw != s.shows {
		s.move(now, r.Draw)
	}
	if g.config.Meter != nil {
		g.pastSensed.note(now, g.leastToMeter(now), g.meterLag())
		g.followStillness(now)
	}
	if err == nil {
		err = g.doubtSample(now, index, r)
	}
	if err == nil {
		// The readings during a failure said that energy was missing, so it is not made up for afterwards.
		if s.failure == nil {
			s.joules += r.Joules - s.Joules
		} else {
			s.resumed = true
		}
		r.Draw = min(max(r.Draw, 0), power.Max)
		s.Reading = r
		g.pretendObedience(index)
	}
	s.failure, s.fresh, s.overdue = err, true, now.Add(s.Sample+sampleGrace)
	if !slices.ContainsFunc(g.sensors, func(s sensor) bool { return !s.fresh }) && now > g.reading.At && !g.awaitNewer(now) {
		g.takeReading(now)
	}
}

// SensorFailure returns why a sensor's last sample was not used, or nil.
func (g *Guard) SensorFailure(index int) error { return g.sensors[index].failure }

// awaitNewer has a reading wait, once, for the sensors that are about to be sampled again, and reports whether there are any. After one
// late sample, every reading would otherwise add samples of two rounds. Cuts would show late, and a sound node would pass for overdrawn.
func (g *Guard) awaitNewer(now clock.Time) bool {
	if g.awaitedNewer {
		return false
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		if next := s.overdue.Add(-sampleGrace); s.works(now) && next.Sub(now) < s.Sample/4 {
			s.fresh, g.awaitedNewer = false, true
		}
	}
	return g.awaitedNewer
}

// failSilentSensors keeps the node's readings coming while a sensor's call hangs. It returns when to call it next.
func (g *Guard) failSilentSensors(now clock.Time) (next clock.Time) {
	next = clock.Never
	for i := range g.sensors {
		s := &g.sensors[i]
		if now >= s.overdue {
			g.Sampled(now, i, parts.Reading{}, errSilent)
			s.overdue = now.Add(s.Sample)
		}
		next = min(next, s.overdue)
	}
	return next
}

func (g *Guard) takeReading(now clock.Time) {
	r := device.Reading{Withheld: g.withheld(now), Covers: g.covered(now), Unlimited: g.state == Failing, At: now}
	g.pastWithheld.note(now, r.Withheld, g.meterLag())
	r.Draw, r.Guessed = g.mostDrawn(now)
	r.Counted, r.Incomplete = g.countEnergy(now)
	if g.meter(now) == nil {
		r.Rest = g.config.Rest
	}
	needs, throttled := g.estimateDemand(now)
	r.Tied, r.Throttled = max(needs-r.Draw, 0), throttled
	g.reading, g.awaitedNewer = r, false
	g.followTrials(now)
	for i := range g.sensors {
		s := &g.sensors[i]
		s.fresh, s.resumed, s.joules = false, false, 0
	}
}

// meter returns the sensor of the whole node, or nil if there is none that works.
func (g *Guard) meter(now clock.Time) *sensor {
	if last := &g.sensors[len(g.sensors)-1]; g.config.Meter != nil && last.works(now) {
		return last
	}
	return nil
}

// covered returns a bit for each part that its own sensor or the meter measures.
func (g *Guard) covered(now clock.Time) (bits uint64) {
	for i := range g.parts {
		if g.sensors[i].works(now) || g.meter(now) != nil {
			bits |= 1 << i
		}
	}
	return bits
}

// mostDrawn returns the node's draw, with all that is not measured at its worst, and how much of that is as in device.Reading.Guessed.
// The agent confirms cuts by it.
func (g *Guard) mostDrawn(now clock.Time) (draw, guessed power.Watts) {
	known := g.config.Rest
	for i := range g.parts {
		if s := &g.sensors[i]; s.works(now) {
			known += s.Draw
		} else {
			limit := g.parts[i].leastHeld(now, g.reach())
			known += limit // or its share would cover what another part draws too much
			guessed += g.parts[i].Peak() - limit
		}
	}
	if meter := g.meter(now); meter != nil {
		known, guessed = g.lessWithheld(now, meter.Draw, known), 0
	}
	draw = known + guessed
	// The agent takes it that a setting falls at its deadline. While limits are stuck above the
	// setting the node could draw them at any moment, and only its reading can tell the agent so.
	if g.state == Failing {
		draw, known = max(draw, g.held(now)), max(known, g.held(now))
	}
	return draw, draw - known
}

// countEnergy returns the mean of what was really measured since the last reading, which jobs
// are billed for. Neither the rest of the node nor a failed sensor's part is in it.
func (g *Guard) countEnergy(now clock.Time) (mean power.Watts, incomplete bool) {
	counted := g.sensors[:len(g.parts)]
	if g.meter(now) != nil {
		counted = g.sensors[len(g.parts):]
	} else if g.config.Meter != nil {
		incomplete = true
	}
	for i := range counted {
		g.unbilled += counted[i].joules
		incomplete = incomplete || !counted[i].works(now) || counted[i].resumed
	}
	seconds := g.sheet.Sample.Seconds()
	if g.reading.At != 0 {
		seconds = now.Sub(g.reading.At).Seconds()
	}
	// A mean of 0 would say that the device has no counter, and have the agent bill the draw.
	mean = max(power.Watts(math.Round(g.unbilled/seconds)), 1)
	g.unbilled -= float64(mean) * seconds
	return mean, incomplete
}

// leastHeld returns the lowest limit that the part has had within reach.
func (p *part) leastHeld(now clock.Time, reach time.Duration) power.Watts {
	lowest, _ := p.past.since(now.Add(-reach))
	return min(lowest, p.Peak())
}
