package guard

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// worthMoving is the least fraction of its range that a part must gain for the others to be lowered, unless it reaches its highest limit.
const worthMoving = 0.01

// plan shares a budget among the parts, if it is new or a part that is held back would gain.
func (g *Guard) plan(budget power.Watts) {
	worthwhile := budget != g.budget
	if !worthwhile && !g.mayRebalance() {
		return
	}
	g.demandIsNew = false
	shares := share(g.parts, budget)
	for i := range g.parts {
		p := &g.parts[i]
		gain := min(shares[i], p.want) - p.share
		worthwhile = worthwhile || float64(gain) > worthMoving*float64(p.Span()) || gain > 0 && p.share+gain == p.Max
	}
	if worthwhile {
		g.budget = budget
		for i := range g.parts {
			g.parts[i].share = shares[i]
		}
	}
}

// mayRebalance keeps the shares still while a cut or a write is under way. If they moved, it might never be done.
func (g *Guard) mayRebalance() bool {
	cutting := func(p part) bool { return !p.Fixed() && (p.limit > p.share || p.call == writing) }
	return g.demandIsNew && g.serving() && g.newest.serial == g.landed.serial && !slices.ContainsFunc(g.parts, cutting)
}

// setTargets gives each part its share, less what is needed to make up for those that
// are stuck above theirs. A part that is stuck goes on being asked for its share.
func (g *Guard) setTargets(now clock.Time) {
	targets, left := make([]power.Watts, len(g.parts)), g.budget
	for i := range g.parts {
		if p := &g.parts[i]; p.fault(now) != nil && p.held(now) > p.share {
			targets[i], left = p.share, left-p.held(now)
		} else {
			targets[i], left = p.Min, left-p.Min
		}
	}
	fill(g.parts, targets, left, func(p *part) power.Watts { return p.share })
	for i := range g.parts {
		g.parts[i].target = targets[i]
	}
}

// share splits a budget as the tree does: each part rises by an equal fraction of its range until it has
// what it would use all the time. What is left goes the same way towards their wants, and then their highest limits.
func share(parts []part, budget power.Watts) []power.Watts {
	shares := make([]power.Watts, len(parts))
	for i := range parts {
		shares[i] = parts[i].Min
		budget -= shares[i]
	}
	budget = fill(parts, shares, budget, func(p *part) power.Watts { return p.steady })
	budget = fill(parts, shares, budget, func(p *part) power.Watts { return p.want })
	fill(parts, shares, budget, func(p *part) power.Watts { return p.Max })
	return shares
}

// fill hands out watts in proportion to the parts' ranges, to none above its ceiling, and returns what is left.
func fill(parts []part, shares []power.Watts, left power.Watts, ceiling func(*part) power.Watts) power.Watts {
	for left > 0 {
		var spans power.Watts
		for i := range parts {
			if shares[i] < ceiling(&parts[i]) {
				spans += parts[i].Span()
			}
		}
		if spans == 0 {
			break
		}
		round := left
		for i := range parts {
			more := min(max(round*parts[i].Span()/spans, 1), max(ceiling(&parts[i])-shares[i], 0), left)
			shares[i], left = shares[i]+more, left-more
		}
	}
	return left
}
