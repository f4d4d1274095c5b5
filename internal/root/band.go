package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// swingMemory is for how long after the band was used up the nodes that dip are held to their parts of it. A job
// that dips less often than this is not held, and its dips come off the allowance of all jobs.
const swingMemory = time.Minute

// band lets the draw rise in any period by so many watts, plus the rate's worth. The ramp's allowance therefore
// stays that far above the draw, and a fall of demand lowers the allowance only once it is deeper than the band.
type band struct {
	watts power.Watts
	shed  power.Watts // what nodes have stopped wanting, and has yet to be set against the band

	overrun clock.Time  // when the band was last used up, so that the ramp held nodes back; 0 for never
	perNode power.Watts // as wire.Offer.Band
}

// followBand takes the falls since the last division off the allowance, as far as they pass the band.
// While a new leader knows only the most that an enclave may draw, the rest of a fall waits to be judged.
func (l *leader) followBand(now clock.Time) {
	r, b := &l.ramp, &l.ramp.band
	r.allowed += float64(max(l.state.Schedule.Band-b.watts, 0))
	if b.watts = l.state.Schedule.Band; b.watts == 0 {
		*b = band{}
		return
	}
	var drawn, dipped power.Watts
	unsure := false
	for _, e := range l.enclaves {
		unsure = unsure || e.unsure && e.drawn > 0
		drawn, dipped = drawn+e.drawn, dipped+power.Watts(e.tenure.summary.Dipped)
	}
	before := r.allowed
	r.lower(min(b.shed, max(power.Watts(r.allowed)-drawn-b.watts, 0)))
	if b.shed -= power.Watts(before - r.allowed); !unsure {
		b.shed = 0
	}
	if r.binds {
		b.overrun = now
	}
	b.perNode = b.watts
	if b.overrun != 0 && now.Sub(b.overrun) < swingMemory {
		b.perNode /= max(dipped, 1)
	}
}
