package guard

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// A watched node's sensors show its true demand, which those of a capped node never do. A cluster that saw it
// would share the watts better than it later can. So the guard takes off each reading what the part's limit would have withheld.

// pretendObedience splits a part's new sample at its limit. Its energy stays the real one.
func (g *Guard) pretendObedience(index int) {
	if !g.config.Watch || index >= len(g.parts) || g.parts[index].Fixed() {
		return
	}
	s, p := &g.sensors[index], &g.parts[index]
	s.withheld = max(s.Draw-p.limit, 0)
	s.Draw, s.Throttled = s.Draw-s.withheld, p.Flag && s.withheld > 0
}

// withheld returns the sum over the parts whose sensors work.
func (g *Guard) withheld(now clock.Time) (sum power.Watts) {
	for i := range g.parts {
		if s := &g.sensors[i]; s.works(now) {
			sum += s.withheld
		}
	}
	return sum
}
