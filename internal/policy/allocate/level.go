package allocate

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Highest is a level at which every node has its highest setting, whatever its turn.
const Highest = water.Top + spareStep

// Fill returns the level from low to high at which the pool comes nearest to taking its
// budget. It keeps the present level if that will do.
func (p *Pool) Fill(low, high water.Level) water.Level {
	return fill(min(max(p.level, low), high), low, high, p.budget, p.slackAt, p.Taken)
}

// slackAt allows for one node's step once all wants are met, or no level might do.
func (p *Pool) slackAt(l water.Level) power.Watts {
	if l < water.TierPeak {
		return p.Slack()
	}
	return max(p.Slack(), part(p.widest, spareStep))
}

// levelUnder returns an inner pool's level.
func (p *Pool) levelUnder(outer water.Level) water.Level {
	if p.Taken(outer) <= p.budget {
		return outer
	}
	// The slack could keep a node just short of its want, and it would never show that it wants more.
	l := p.Fill(0, outer)
	if tierEnd := min(water.Level(int(l)+1), outer); p.Taken(tierEnd) <= p.budget {
		return tierEnd
	}
	return l
}

// Near returns the best level between the present one and the root's, and reports whether the
// pool takes its budget there.
func (p *Pool) Near(root water.Level) (water.Level, bool) {
	l := p.prefer(root, p.Fill(min(p.level, root), max(p.level, root)))
	unused := p.budget - p.Taken(l)
	return l, unused >= 0 && unused <= p.slackAt(l)
}

// Alone returns the best level, however far that is from the root's.
func (p *Pool) Alone(root water.Level) water.Level { return p.prefer(root, p.Fill(0, Highest)) }

// prefer returns the root's level if that fits the budget and takes nothing from anybody, and otherwise
// l. Under the root's level, the slack could keep a node just short of its want, and it would never show
// that it wants more. Above it, a node that came next would take more than its share.
func (p *Pool) prefer(root, l water.Level) water.Level {
	if l == root {
		return l
	}
	if taken := p.Taken(root); taken <= p.budget && taken >= p.Taken(l) {
		return root
	}
	return l
}
