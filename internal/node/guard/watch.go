package guard

import (
	"time"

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

// meterLag is for how long the meter may still show what the parts drew. Its mean may be renewed only once in each window.
func (g *Guard) meterLag() time.Duration { return 2 * (g.sheet.Window + g.sheet.Sample) }

// lessWithheld takes off the meter's reading what the parts withheld when it was taken. That is
// somewhere among their recent figures, so it picks the one that agrees best with the parts' own sum.
func (g *Guard) lessWithheld(now clock.Time, metered, byParts power.Watts) power.Watts {
	least, most := g.pastWithheld.since(now.Add(-g.meterLag()))
	return max(min(byParts, metered-least), metered-most, 0)
}
