package allocate

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/water"
)

// Steps save writes, but keep half of the throttled nodes under their fair shares. On a flat load that is worse than
// an equal split. So a level that stands still becomes the pool's anchor: there every node has exactly its share.

// follow moves to the level that suits the budget.
func (p *Pool) follow(now clock.Time, changed func(place int)) {
	l := p.choose(now)
	if l == p.level {
		return
	}
	p.moved = now
	p.moveTo(l, changed)
	if p.anchor != 0 && p.stepsFromAnchor() > anchorReach {
		p.setAnchor(now, 0, changed)
	}
}

func (p *Pool) anchorIfStill(now clock.Time, changed func(place int)) {
	still := now.Sub(p.moved) >= stillAfter && p.waitUntil == 0 && p.line.inertia == Inertia{}
	if !still || p.level >= water.TierPeak {
		return
	}
	// Within an eighth of a step of the anchor, nodes lack less than they do with no anchor.
	if _, part := math.Modf(p.stepsFromAnchor() + 1.0/8); p.anchor == 0 || part > 2.0/8 {
		p.moved = now
		p.setAnchor(now, p.level, changed)
	}
}

func (p *Pool) stepsFromAnchor() float64 { return math.Abs(float64(p.level-p.anchor)) / p.step }

// setAnchor changes the nodes' steps, and so perhaps the level that suits them.
func (p *Pool) setAnchor(now clock.Time, anchor water.Level, changed func(place int)) {
	p.anchor = anchor
	p.moveTo(p.level, changed)
	p.moveTo(p.choose(now), changed)
}
