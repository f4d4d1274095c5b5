package allocate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// highest is a level at which every node has its highest setting, whatever its turn.
const highest = water.Top + spareStep

// mostRepours bounds the work of one Pour. What is still stale then waits for the next.
const mostRepours = 4

// Pour finds the levels of the pool and of those within it, and calls changed for each node whose
// share that changes. It returns when it should be called again, if nothing changes before.
func (p *Pool) Pour(now clock.Time, changed func(place int)) clock.Time {
	due := p.pourUnder(now, highest, changed)
	for round := 0; p.levelStale && round < mostRepours; round++ { // an inner pool has changed its steps
		due = p.pourUnder(now, highest, changed)
	}
	return due
}

func (p *Pool) pourUnder(now clock.Time, ceiling water.Level, changed func(place int)) clock.Time {
	if p.levelStale || p.ceiling != ceiling || p.waitUntil != 0 {
		p.levelStale, p.ceiling = false, ceiling
		p.follow(now, changed)
	}
	p.alignIfStill(now, changed)
	due := clock.Never
	if p.waitUntil != 0 {
		due = p.waitUntil
	}
	for _, inner := range p.inner {
		due = min(due, inner.pourUnder(now, p.level, changed))
	}
	return due
}

// AwaitsRoot reports whether the level does not suit the budget, and is kept only until the root has answered.
func (p *Pool) AwaitsRoot() bool { return p.waitUntil != 0 }

// Hurry has the next Pour fit the budget without waiting for the root.
func (p *Pool) Hurry(now clock.Time) {
	if p.waitUntil != 0 {
		p.waitUntil = now
	}
}

// choose keeps a shared pool between its present level and the root's, for a while, even if that
// leaves its budget unused or overdrawn. The root will most likely change the budget, and each node
// that had been moved meanwhile would be written twice.
func (p *Pool) choose(now clock.Time) water.Level {
	p.trials = p.trials[:0]
	if !p.shared {
		return p.alone()
	}
	root := min(p.root, p.ceiling)
	l := p.prefer(root, p.fill(min(p.level, root), min(max(p.level, root), p.ceiling)))
	unused := p.budget - p.try(l)
	if unused >= 0 && (unused <= p.slackAt(l) || l == p.ceiling) {
		p.waitUntil = 0
		return l
	}
	if p.waitUntil == 0 {
		p.waitUntil = now.Add(patience)
	}
	if now < p.waitUntil && !p.stepless {
		return l
	}
	p.waitUntil = 0
	return p.prefer(root, p.alone())
}

// alone returns the level at which the pool comes nearest to taking its budget.
func (p *Pool) alone() water.Level {
	if p.try(p.ceiling) <= p.budget {
		return p.ceiling
	}
	l := p.fill(0, p.ceiling)
	if l < water.TierPeak {
		return p.prefer(min(water.Level(int(l)+1), p.ceiling), l) // the end of its tier
	}
	return l
}

// fill looks from low to high, and keeps the present level if that will do.
func (p *Pool) fill(low, high water.Level) water.Level {
	return fill(min(max(p.level, low), high), low, high, p.budget, p.slackAt, p.try)
}

// slackAt allows for one node's step once all wants are met, or no level might do.
func (p *Pool) slackAt(l water.Level) power.Watts {
	if l < water.TierPeak || p.fine {
		return p.Slack()
	}
	return max(p.Slack(), part(p.widest, spareStep))
}

// prefer returns the better level if that fits the budget and takes nothing from anybody, and otherwise
// l. Under the better one, the slack could keep a node just short of its want, and it would never show
// that it wants more. Above it, a node that came next would take more than its share.
func (p *Pool) prefer(better, l water.Level) water.Level {
	// From an aligned level, one that is hardly higher would only put a few nodes a whole step above the rest.
	if l == better || l == p.aligned && int(l) == int(better) && l < better && float64(better-l) < p.step/4 {
		return l
	}
	if taken := p.try(better); taken <= p.budget && taken >= p.try(l) {
		return better
	}
	return l
}

// trial is what a pool would take at a level.
type trial struct {
	level water.Level
	taken power.Watts
}

// try is Taken, but walks the nodes only once for each level in one choice.
func (p *Pool) try(l water.Level) power.Watts {
	for _, t := range p.trials {
		if t.level == l {
			return t.taken
		}
	}
	p.trials = append(p.trials, trial{l, p.Taken(l)})
	return p.trials[len(p.trials)-1].taken
}
