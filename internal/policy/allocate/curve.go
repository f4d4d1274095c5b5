// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

import (
	"wattlease/internal/protocol/water"
)

// histogram groups nodes by the first knot at which they have all that they take in a tier.
type histogram [water.Tiers][water.KnotsPerTier]struct{ spans, amounts int64 }

// count adds a node, or with a sign of -1 takes it out again.
func (h *histogram) count(n *need, sign int64) {
	if n.span == 0 {
		return
	}
	add := func(tier uint8, amount int32) {
		bin := &h[tier][min(int64(amount)*water.KnotsPerTier/int64(n.span), water.KnotsPerTier-1)]
		bin.spans += sign * int64(n.span)
		bin.amounts += sign * int64(amount)
	}
	add(n.tier, n.want)
	add(water.TierPeak, n.peak-n.want)
	add(water.TierSpare, n.most-n.peak)
}

func (h *histogram) curve(c *water.Curve) {
	var filled int64 // by the nodes that have all they take
	for tier := range h {
		var rising int64 // the ranges of the others
		for _, bin := range &h[tier] {
			rising += bin.spans
		}
		for k, bin := range &h[tier] {
			filled += bin.amounts
			rising -= bin.spans
			c[tier*water.KnotsPerTier+k] = filled + rising*int64(k+1)/water.KnotsPerTier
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
