package guard

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/node/proof"
)

// One sound part can make a whole node follow its setting. So the guard tries each part, and remembers those that it has caught.

// slightExcess covers the rounding of readings, and the 1% by which sound parts pass their limits.
const slightExcess = 0.02

// conduct is what a part's readings say of whether it obeys.
type conduct struct {
	untested bool       // as in device.Reading
	accused  clock.Time // when it last became so; 0 if that was under an earlier guard
	proof    proof.Proof
}

// followTrials completes a new reading with where the parts stand.
func (g *Guard) followTrials(now clock.Time) {
	g.reading.Untested = g.lostCaughtPart
	for i := range g.parts {
		p, s := &g.parts[i], &g.sensors[i]
		switch {
		case s.works(now) && p.checkDraw(now, s.Draw, g.reach()), !s.works(now) && g.meterShowsExcess(now):
			p.accuse(now)
		case !s.works(now) || g.config.Watch: // a watched part's readings only pretend to follow
			p.proof.Interrupt()
		default:
			rating := proof.Rating{Sensor: p.Sensor, Span: p.Span(), Window: p.Window, Reach: g.lead + g.reach() + g.sheet.Sample}
			p.proof.Observe(rating, proof.Sample{At: now, Draw: s.Draw, Throttled: p.Flag && s.Throttled, Limit: p.target, Setting: g.budget})
			p.untested = p.untested && !p.proof.Complete()
		}
		if !p.Fixed() {
			p.proof.Tell(&g.reading.Parts, i)
		}
		g.reading.Untested = g.reading.Untested || p.untested
	}
	g.reading.Slack = len(g.parts) > 1 && g.reading.Parts.Held != g.reading.Parts.Limited
}

// meterShowsExcess reports whether the meter reads more than the limits and the working sensors explain.
func (g *Guard) meterShowsExcess(now clock.Time) bool {
	meter := g.meter(now)
	if meter == nil || g.config.Watch {
		return false
	}
	most := g.config.Rest
	for i := range g.parts {
		_, highest := g.parts[i].past.since(now.Add(-g.reach()))
		if most += highest; g.sensors[i].works(now) {
			most += max(g.sensors[i].Draw-highest, 0)
		}
	}
	return proof.Exceeds(g.sheet.Sensor, meter.Draw, most)
}

// accuse takes in that the part may be above its limit.
func (p *part) accuse(now clock.Time) {
	if p.proof = (proof.Proof{}); !p.Fixed() && !p.untested {
		p.untested, p.accused = true, now
	}
}

// excuse takes in a limit that has read back higher than the guard left it. Another program has lifted it, which explains a recent high reading.
func (p *part) excuse(now clock.Time) {
	if p.accused != 0 && now.Sub(p.accused) <= staleAfter {
		p.untested = false
	}
}

// Untested returns a bit for each part that is on trial.
func (g *Guard) Untested() (bits uint64) {
	for i := range g.parts {
		if g.parts[i].untested {
			bits |= 1 << i
		}
	}
	return bits
}

// ResumeTrials takes the parts that the last guard had on trial, as in Untested, and whether it had one that is missing now.
func (g *Guard) ResumeTrials(bits uint64, missing bool) {
	g.lostCaughtPart = missing
	for i := range g.parts {
		g.parts[i].untested = bits>>i&1 != 0
	}
}
