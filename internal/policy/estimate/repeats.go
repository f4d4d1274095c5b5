package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// Steady reports whether the gauge took its newest sample as an exact sensor gave it. More of the same then change nothing that News returns.
func (g *Gauge) Steady(at clock.Time, draw, bound power.Watts, throttled bool) bool {
	_, due := g.News()
	s := &g.newest
	return s.at == at && s.draw == draw && s.bound == bound && s.throttled == throttled && due == g.news
}
