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
	if p.aligned != 0 && p.stepsFromAligned() > alignedFor {
		p.align(now, 0, changed)
	}
}

func (p *Pool) alignIfStill(now clock.Time, changed func(place int)) {
	still := now.Sub(p.moved) >= stillAfter && p.waitUntil == 0 && p.line.inertia == Inertia{}
	if !still || p.level >= water.TierPeak {
		return
	}
	// Within an eighth of an aligned step, nodes lack less than they do with steps that are not aligned.
	if _, part := math.Modf(p.stepsFromAligned() + 1.0/8); p.aligned == 0 || part > 2.0/8 {
		p.moved = now
		p.align(now, p.level, changed)
	}
}

func (p *Pool) stepsFromAligned() float64 { return math.Abs(float64(p.level-p.aligned)) / p.step }

// align changes the nodes' steps, and so perhaps the level that suits them.
func (p *Pool) align(now clock.Time, aligned water.Level, changed func(place int)) {
	p.aligned = aligned
	p.moveTo(p.level, changed)
	p.moveTo(p.choose(now), changed)
}
