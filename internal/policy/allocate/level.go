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
	l := fill(min(max(p.level, low), high), low, high, p.budget, p.slackAt(p.level), p.Taken)
	if stepAt(l) < stepAt(p.level) { // it has left the spare watts, whose slack is 20 times as wide
		return fill(l, low, high, p.budget, p.slackAt(l), p.Taken)
	}
	return l
}

// slackAt is at least one node's step, or no level might do.
func (p *Pool) slackAt(l water.Level) power.Watts { return max(p.Slack(), part(p.widest, stepAt(l))) }

// levelUnder returns an inner pool's level.
func (p *Pool) levelUnder(outer water.Level) water.Level {
	if p.Taken(outer) <= p.budget {
		return outer
	}
	return p.Fill(0, outer)
}

// Near returns the best level that strays no further from the root's than it has, and reports
// whether the pool takes its budget there.
func (p *Pool) Near(root water.Level) (water.Level, bool) {
	l := p.approach(p.Fill(max(min(p.level, root-band), 0), max(p.level, root+band)), root)
	unused := p.budget - p.Taken(l)
	return l, unused >= 0 && unused <= p.slackAt(l)
}

// Alone returns the best level, however far that is from the root's.
func (p *Pool) Alone(root water.Level) water.Level { return p.approach(p.Fill(0, Highest), root) }

// approach moves l to within the band around the root's level, if that fits the budget and
// takes nothing from anybody. Under the band, the slack could keep a node just short of its
// want, and it would never show that it wants more. Above it, a node that came next would
// take more than its share.
func (p *Pool) approach(l, root water.Level) water.Level {
	near := min(max(l, root-band), root+band)
	if near == l {
		return l
	}
	if taken := p.Taken(near); taken <= p.budget && taken >= p.Taken(l) {
		return near
	}
	return l
}
