package guard

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
)

const (
	// cushion is the fraction of its range that a part is left above its draw, so that it can show a rise.
	// More is kept from other nodes, and less has a steady part taken for a starved one.
	cushion = 0.005
	// A part that is held back is guessed to want firstStep of its range more, and then growth times as much more as it has
	// climbed. More takes watts that others use for a part that may lack only a few, and less leaves it under its fair share for longer.
	firstStep, growth = 0.05, 3
	// wantMemory is for how long the guesses at a part's demand count.
	wantMemory = 500 * time.Millisecond
)

// sensing makes the node's readings out of its sensors'.
type sensing struct {
	sensors []sensor       // the parts', and then the meter's
	past    device.History // of what the node has held
	reading device.Reading
	news    bool // the parts' wants have changed since the last plan
}

type sensor struct {
	parts.Reading
	need    power.Watts    // what the reading shows the part to use, with a cushion
	guesses device.History // at the part's demand, with a cushion
	free    power.Watts    // the last of those that no limit had a part in
	fresh   bool           // it has been sampled since the node's last reading
}

// Sense returns the node's latest reading.
func (g *Guard) Sense() device.Reading { return g.sensing.reading }

// Sampled takes in a reading of a part or of the meter. The node has a new reading once all have.
func (g *Guard) Sampled(now clock.Time, index int, r parts.Reading) {
	s := &g.sensing
	r.Draw = min(max(r.Draw, 0), power.Max)
	if !g.config.shares() {
		s.reading = device.Reading{Draw: r.Draw + g.config.Rest, Throttled: r.Throttled, At: now}
		return
	}
	s.sensors[index].Reading, s.sensors[index].fresh = r, true
	for i := range s.sensors {
		if !s.sensors[i].fresh {
			return
		}
	}
	for i := range s.sensors {
		s.sensors[i].fresh = false
	}
	s.reading, s.news = device.Reading{Draw: g.draw(now), At: now}, true

	starved := false
	for i := range g.parts {
		p, part := &g.parts[i], &s.sensors[i]
		starved = g.estimate(now, p, part) || starved
		s.reading.Throttled = s.reading.Throttled || g.sheet.Flag && !g.config.Shadow && part.Throttled && p.limit < p.Max
	}
	s.reading.Tied = max(g.needs(starved)-s.reading.Draw, 0)
}

// needs returns the setting that the parts' readings call for. A manager sets a node by its
// draw, and this one needs more than it draws, since an idle part ties up its lowest limit.
func (g *Guard) needs(starved bool) power.Watts {
	sum := g.config.Rest
	for i := range g.parts {
		switch p, s := &g.parts[i], &g.sensing.sensors[i]; {
		case g.config.Shadow && p.Span() > 0:
			// What the needs exceed the setting by is reported as withheld. So a part's cushion
			// counts only as far as its limit has it, and keeps it from the others.
			sum += max(s.Draw, min(s.need, p.limit))
		case g.sheet.Flag || starved: // without the others' cushions, a node with a starved part would read under its bound
			sum += s.need
		default: // its manager adds a cushion, as for any node with no flag
			sum += p.within(float64(s.Draw) * (1 + p.Bias))
		}
	}
	return sum
}

// estimate works out a part's wants, and reports whether a higher limit might let it draw more.
func (g *Guard) estimate(now clock.Time, p *part, s *sensor) (starved bool) {
	most, span := (float64(s.Draw)+0.5)/(1-p.Error-p.Bias), float64(p.Span()) // readings are rounded
	s.need = p.within(most + cushion*span)
	// A reading that was taken under a lower limit, in whole or in part, does not show the demand under this one.
	lowest, _ := p.past.Since(now.Add(-lease.SensorLag(p.Timing)))
	starved = !g.config.Shadow && lowest < p.Max && (s.Throttled || !p.Flag && most >= float64(lowest))
	guess := s.need
	if starved {
		from := max(lowest, min(s.Draw, p.limit))
		s.need, guess = max(s.need, lowest), max(s.free, p.within(float64(from)+max(firstStep*span, growth*float64(from-s.free))))
	} else {
		s.free = s.need
	}
	s.guesses.Note(now, guess, wantMemory)
	if p.steady, p.want = s.guesses.Since(now.Add(-wantMemory)); starved {
		p.want = p.Max
	}
	return starved
}

func (p *part) within(watts float64) power.Watts {
	return min(max(power.Watts(math.Ceil(watts)), p.Min), p.Max)
}

// draw returns what the node draws. With no meter, what lies outside the parts counts at its worst.
func (g *Guard) draw(now clock.Time) power.Watts {
	s := &g.sensing
	if g.config.Meter != nil {
		return s.sensors[len(g.parts)].Draw
	}
	sum, obedient := g.config.Rest, !g.config.Shadow
	for i := range g.parts {
		_, highest := g.parts[i].past.Since(now.Add(-g.reach()))
		sum, obedient = sum+s.sensors[i].Draw, obedient && g.parts[i].Explains(s.sensors[i].Draw, highest)
	}
	if !obedient {
		return sum
	}
	// Watts that have just moved can show in the readings of both parts, since their windows
	// differ. The node would be taken to ignore its grants, and be held at its floor.
	_, highest := s.past.Since(now.Add(-g.sheet.Window - g.sheet.Settle))
	return min(sum, highest)
}

// reach returns for how long a limit can show in a reading.
func (g *Guard) reach() time.Duration {
	return lease.Settling(g.sheet.Settle) + lease.SensorLag(g.sheet.Timing)
}
