// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

import (
	"wattlease/internal/protocol/water"
)

// histogram groups nodes by the first knot at which they have all that they take in a tier.
type histogram struct {
	bins     [water.Tiers][water.KnotsPerTier]struct{ spans, amounts int64 }
	minimums int64
}

// idleKnots returns at how many of a tier's knots its nodes have yet to rise; see water.Minimums.
func idleKnots(tier uint8) int64 {
	if tier == water.TierHigh {
		return 1
	}
	return 0
}

// count adds a node, or with a sign of -1 takes it out again.
func (h *histogram) count(n *need, sign int64) {
	if n.span == 0 {
		return
	}
	add := func(tier uint8, amount int32, sign int64) {
		idle := idleKnots(tier)
		bin := &h.bins[tier][min(idle+int64(amount)*(water.KnotsPerTier-idle)/int64(n.span), water.KnotsPerTier-1)]
		bin.spans += sign * int64(n.span)
		bin.amounts += sign * int64(amount)
	}
	add(n.tier, n.want, sign)
	add(water.TierPeak, n.peak-n.want, sign)
	add(water.TierSpare, n.most-n.peak, sign)
	if n.least != 0 { // it has that much already when its tier begins
		h.minimums += sign * int64(n.least)
		add(n.tier, n.least, -sign)
	}
}

func (h *histogram) curve(c *water.Curve) {
	filled := h.minimums // and by the nodes that have all they take
	for tier := range h.bins {
		var rising int64 // the ranges of the others
		for _, bin := range &h.bins[tier] {
			rising += bin.spans
		}
		idle := idleKnots(uint8(tier))
		for k, bin := range &h.bins[tier] {
			filled += bin.amounts
			rising -= bin.spans
			c[tier*water.KnotsPerTier+k] = filled + rising*(int64(k+1)-idle)/(water.KnotsPerTier-idle)
		}
	}
}

// Curve returns what the pool takes at each level, less what it has in shared pools.
// The result changes with the pool.
func (p *Pool) Curve() *water.Curve {
	if !p.curveStale {
		return &p.curve
	}
	p.histogram.curve(&p.curve)
	for _, inner := range p.inner {
		if inner.shared {
			continue
		}
		for knot, watts := range inner.Curve() {
			p.curve[knot] += min(watts, int64(inner.budget))
		}
	}
	p.curveStale = false
	return &p.curve
}
