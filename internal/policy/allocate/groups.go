package allocate

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Groups shares a budget among groups of like nodes, as a Pool at rest would among the nodes themselves. Its cost follows
// the number of groups, so a model can play a year of jobs. No node gets more than its want. The zero value is empty.
type Groups struct {
	needs []need
	sizes []int
	level water.Level
}

// Clear removes all groups. The next Pour still starts from the last level.
func (g *Groups) Clear() { g.needs, g.sizes = g.needs[:0], g.sizes[:0] }

// Add adds so many nodes that each have the same need.
func (g *Groups) Add(n Need, nodes int) {
	g.needs, g.sizes = append(g.needs, n.wantOnly()), append(g.sizes, nodes)
}

func (n Need) wantOnly() need {
	want := int32(min(max(n.Want, 0), n.Span))
	return need{span: int32(n.Span), want: want, peak: want, most: want, tier: water.TierOf(n.Priority)}
}

// Pour finds the level that the budget allows. It returns what any node gets at that level, also one that is in no group.
func (g *Groups) Pour(budget power.Watts) (share func(Need) power.Watts) {
	pool := Pool{}
	pool.stepless = true
	taken := func(l water.Level) (total power.Watts) {
		line := pool.lineAt(l)
		for i := range g.needs {
			total += power.Watts(line.share(&g.needs[i])) * power.Watts(g.sizes[i])
		}
		return total
	}
	if taken(water.TierPeak) <= budget {
		g.level = water.TierPeak
	} else {
		g.level = fill(g.level, 0, water.TierPeak, budget, func(water.Level) power.Watts { return 0 }, taken)
	}
	line := pool.lineAt(g.level)
	return func(n Need) power.Watts { return power.Watts(line.share(new(n.wantOnly()))) }
}
