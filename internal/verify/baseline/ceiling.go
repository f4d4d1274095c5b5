package baseline

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// The rivals read no meter. They are given the ceilings that wattlease had, so that only the sharing is compared.

// Ceiling is what a meter left for the nodes from some time on.
type Ceiling struct {
	At    time.Duration
	Watts power.Watts
}

// Under returns the controller with the ceilings of a run, which has none unless it had a meter.
func (c Controller) Under(run *record.Record) Controller {
	lines := slices.SortedFunc(slices.Values(run.Ledger), func(x, y record.Ledger) int {
		return cmp.Or(cmp.Compare(x.Revision, y.Revision), cmp.Compare(x.TimeUS, y.TimeUS))
	})
	c.Ceilings = nil
	for _, line := range lines {
		if last := len(c.Ceilings) - 1; line.Ceiling != nil && (last < 0 || c.Ceilings[last].Watts != *line.Ceiling) {
			c.Ceilings = append(c.Ceilings, Ceiling{time.Duration(line.TimeUS-run.Run.ZeroUS) * time.Microsecond, *line.Ceiling})
		}
	}
	return c
}

// followCeiling puts the newest ceiling in the place of the cap.
func (p *play) followCeiling(now time.Duration) {
	for len(p.Ceilings) > 1 && p.Ceilings[1].At <= now {
		p.Ceilings = p.Ceilings[1:]
	}
	if b := p.breakerOf(scenario.WholeMachine); len(p.Ceilings) > 0 && b.limit != p.Ceilings[0].Watts {
		b.limit, p.stale = p.Ceilings[0].Watts, true
	}
}

// fitCeiling makes the largest of the cuts that were not worth a write, until the settings fit. No budget counts those.
func (p *play) fitCeiling(now clock.Time) {
	b := p.breakerOf(scenario.WholeMachine)
	over := p.whole.sum(b, func(n *node) power.Watts { return n.asked }) - b.limit
	if len(p.Ceilings) == 0 || over <= 0 {
		return
	}
	above := func(i int) power.Watts { return p.nodes[i].asked - p.nodes[i].target }
	for _, i := range slices.SortedStableFunc(slices.Values(b.nodes), func(x, y int) int { return cmp.Compare(above(y), above(x)) }) {
		if over <= 0 || above(i) <= 0 {
			return
		}
		over -= above(i)
		p.nodes[i].write(now, p.nodes[i].target)
	}
}
