// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

import (
	"wattlease/internal/protocol/water"
)

// histogram groups nodes by the first knot at which they have all that they take in a stage.
type histogram [water.Tiers * water.KnotsPerTier]bin

type bin struct{ spans, amounts int64 }

// stage holds the knots of the minimums, or those of a tier.
type stage []bin

func (h *histogram) minimums() stage { return h[:water.MinimumKnots] }

func (h *histogram) tier(tier int) stage {
	return h[max(tier*water.KnotsPerTier, water.MinimumKnots) : (tier+1)*water.KnotsPerTier]
}

func (s stage) add(amount, span int32, sign int64) {
	b := &s[min(int(amount)*len(s)/int(span), len(s)-1)]
	b.spans += sign * int64(span)
	b.amounts += sign * int64(amount)
}

// count adds a node, or with a sign of -1 takes it out again.
func (h *histogram) count(n *need, sign int64) {
	if n.span == 0 {
		return
	}
	own := h.tier(int(n.tier))
	own.add(n.want, n.span, sign)
	h.tier(water.TierPeak).add(n.peak-n.want, n.span, sign)
	h.tier(water.TierSpare).add(n.most-n.peak, n.span, sign)
	if least := min(n.least, n.want); least != 0 { // it has that much already when its tier begins
		h.minimums().add(least, n.least, sign)
		own.add(least, n.span, -sign)
	}
	if kept := n.kept(n.span); kept != 0 { // likewise
		h.tier(water.TierNormal).add(min(kept, n.want), kept, sign)
		own.add(min(kept, n.want), n.span, -sign)
	}
}

func (h *histogram) curve(c *water.Curve) {
	knots := h.minimums().appendTo(c[:0], 0)
	for tier := range water.Tiers {
		knots = h.tier(tier).appendTo(knots, knots[len(knots)-1])
	}
}

// appendTo appends what is taken at each knot. filled is what the earlier stages take.
func (s stage) appendTo(knots []int64, filled int64) []int64 {
	var rising int64 // the spans of the nodes that do not yet have all they take
	for _, b := range s {
		rising += b.spans
	}
	for k, b := range s {
		filled, rising = filled+b.amounts, rising-b.spans
		knots = append(knots, filled+rising*int64(k+1)/int64(len(s)))
	}
	return knots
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
