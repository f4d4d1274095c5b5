package guard

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

const (
	// cushion is the fraction of its range that a part with no flag is left above its draw, so that it can show a rise.
	// More is kept from other nodes, and less has a steady part taken for a starved one.
	cushion = 0.005
	// A part that is held back is guessed to want firstStep of its range more, and then growth times as much more as it has
	// climbed. More takes watts that others use for a part that may lack only a few, and less leaves it under its fair share for longer.
	firstStep, growth = 0.05, 3
	// wantMemory is for how long the guesses at a part's demand count.
	wantMemory = 500 * time.Millisecond
)

// demand is what a part's readings say that it wants.
type demand struct {
	steady, want power.Watts // what it would use all the time, and at most
	need         power.Watts // what the last reading shows it to use, with a cushion
	guesses      history     // at its demand, with a cushion
	free         power.Watts // the last guess that was made while no limit held it back
	starved      bool        // by the last reading, a higher limit might let it draw more
}

// unknownDemand is that of a part which has no reading.
func unknownDemand(highest power.Watts) demand {
	return demand{steady: highest, want: highest, need: highest}
}

// estimateDemand works out each part's demand, and returns the setting that they call for. A manager sets a node
// by its draw, and this one needs more than it draws, since an idle part ties up its lowest limit.
func (g *Guard) estimateDemand(now clock.Time) (needs power.Watts, throttled bool) {
	g.demandIsNew = true
	cushioned, bare, starved := g.config.Rest, g.config.Rest, false
	for i := range g.parts {
		p, s := &g.parts[i], &g.sensors[i]
		if s.works(now) {
			p.starved = p.estimate(now, s)
			starved = starved || p.starved
			throttled = throttled || g.sheet.Flag && s.Throttled && p.limit < p.Max
			bare += p.within(float64(s.Draw) * (1 + p.Bias))
		} else {
			p.demand = unknownDemand(p.Max)
			bare += p.Max
		}
		cushioned += p.need
	}
	switch {
	case len(g.sensors) == 1: // The part's reading is the node's, and the agent judges that for itself.
		return 0, throttled
	case g.sheet.Flag || starved: // Without the others' cushions, a node with a starved part would read under its setting.
		return cushioned, throttled
	}
	return bare, throttled // The manager adds a cushion, as for any node with no flag.
}

// estimate works out a part's wants, and reports whether a higher limit might let it draw more.
func (p *part) estimate(now clock.Time, s *sensor) (starved bool) {
	most, span := (float64(s.Draw)+0.5)/(1-p.Error-p.Bias), float64(p.Span()) // readings are rounded
	if p.need = p.within(most); !p.Flag {
		p.need = p.within(most + cushion*span)
	}
	// A reading that was taken under a lower limit, in whole or in part, does not show the demand under this one.
	lowest, _ := p.past.since(now.Add(-sensorLag(p.Timing)))
	starved = lowest < p.Max && (s.Throttled || !p.Flag && most >= float64(lowest))
	guess := p.need
	if starved {
		from := max(lowest, min(s.Draw, p.limit))
		p.need, guess = max(p.need, lowest), max(p.free, p.within(float64(from)+max(firstStep*span, growth*float64(from-p.free))))
	} else {
		p.free = p.need
	}
	p.guesses.note(now, guess, wantMemory)
	if p.steady, p.want = p.guesses.since(now.Add(-wantMemory)); starved {
		p.want = p.Max
	}
	return starved
}

func (p *part) within(watts float64) power.Watts {
	return min(max(power.Watts(math.Ceil(watts)), p.Min), p.Max)
}

// reach returns for how long a limit can show in a reading.
func (g *Guard) reach() time.Duration {
	return lease.Settling(g.sheet.Settle) + sensorLag(g.sheet.Timing)
}

// sensorLag returns for how long a draw can show in a sensor's latest reading.
func sensorLag(t datasheet.Timing) time.Duration { return lease.Settling(t.Window + t.Sample) }
