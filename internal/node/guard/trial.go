package guard

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// The agent ends a device's trial once the node is held at its setting, which one sound part can bring about. So the guard tries each part.

// heldLongEnough is longer than a mean stays at a limit by accident, on its way from idle to far above.
const heldLongEnough = 250 * time.Millisecond

// slightExcess covers the rounding of readings, and the 1% by which sound parts pass their limits.
const slightExcess = 0.02

// conduct is what a part's readings say of whether it obeys.
type conduct struct {
	untested  bool       // as in device.Reading
	accused   clock.Time // when it last became so; 0 if that was under an earlier guard
	heldSince clock.Time // the first of the readings in a row that show it held back; 0 if the last does not
}

// followTrial takes in a reading that estimate has seen, and that may be above the limit.
func (p *part) followTrial(now clock.Time, s *sensor, passed bool) {
	notJustIdle := s.Throttled || p.limit-p.Min >= lease.Trial(p.Span())/2
	switch {
	case passed || !p.starved || !notJustIdle:
		if p.heldSince = 0; passed && !p.Fixed() && !p.untested {
			p.untested, p.accused = true, now
		}
	case p.heldSince == 0:
		p.heldSince = now
	case now.Sub(p.heldSince) >= heldLongEnough:
		p.untested = false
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

// ResumeTrials takes what Untested returned for the last guard.
func (g *Guard) ResumeTrials(bits uint64) {
	for i := range g.parts {
		g.parts[i].untested = bits>>i&1 != 0 && !g.parts[i].Fixed()
	}
}
