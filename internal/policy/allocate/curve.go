// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

import "wattlease/internal/protocol/water"

// histogram groups nodes by the first knot at which they have all that they take in a tier.
type histogram [water.Tiers][water.KnotsPerTier]struct{ spans, amounts int64 }

func (h *histogram) add(tier uint8, amount, span int32) {
	bin := &h[tier][min(uint64(amount)*water.KnotsPerTier/uint64(span), water.KnotsPerTier-1)]
	bin.spans += int64(span)
	bin.amounts += int64(amount)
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
