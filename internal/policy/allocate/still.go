package allocate

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
)

// Steps save writes, but keep half of the throttled nodes under their fair shares. On a flat load that is worse than
// an equal split. So at a level that stands still, the steps are aligned: every node has exactly its share.

// follow moves to the level that suits the budget.
func (p *Pool) follow(now clock.Time, changed func(place int)) {
	l := p.choose(now)
	if l == p.level {
		return
	}
	p.moved = now
	p.moveTo(l, changed)
	if p.aligned != 0 && math.Abs(float64(p.level-p.aligned)) > alignedFor*p.step {
		p.aligned = 0
		p.moveTo(p.level, changed)
		p.moveTo(p.choose(now), changed) // other steps may need another level
		p.stepsChanged()
	}
}

func (p *Pool) alignIfStill(now clock.Time, changed func(place int)) {
	if p.level == p.aligned || p.level >= water.TierPeak || p.waitUntil != 0 || p.line.inertia != (Inertia{}) {
		return
	}
	if now.Sub(p.moved) >= stillAfter || p.moved == now && p.stepsWasteBudget() {
		p.align(now, changed)
	}
}

// stepsWasteBudget reports whether a circuit holds its nodes back though it has more than its slack left. A small
// one's steps are wider than that slack. It does not wait for its level to stand, which under a swinging load it never does.
func (p *Pool) stepsWasteBudget() bool {
	return p.outer != nil && p.level < p.ceiling && p.budget-p.Taken(p.level) > p.Slack()
}

// align finds the levels of the pool and of those within it as if there were no steps, and gives each a step at its level.
// A level that was found with steps would not do: without them its shares have another sum, and to mend that some nodes
// would take a whole step. A circuit's part of one node would stay up to a step under its budget.
func (p *Pool) align(now clock.Time, changed func(place int)) {
	p.inward(func(q *Pool) {
		q.stepless = true
		q.moveTo(q.level, changed)
	})
	p.inward(func(q *Pool) {
		if q != p {
			q.ceiling = q.outer.level
		}
		q.moveTo(q.choose(now), changed)
	})
	p.inward(func(q *Pool) {
		q.stepless, q.levelStale, q.moved, q.aligned = false, false, now, 0
		if q.level < water.TierPeak {
			q.aligned = q.level
		}
	})
	p.stepsChanged()
}

// stepsChanged has the pools around this one find their levels again. They counted its old shares, and may now be past their budgets.
func (p *Pool) stepsChanged() {
	for around := p.outer; around != nil; around = around.outer {
		around.levelStale = true
	}
}

// inward visits the pool and all within it, each before those that it holds.
func (p *Pool) inward(visit func(*Pool)) {
	visit(p)
	for _, inner := range p.inner {
		inner.inward(visit)
	}
}
