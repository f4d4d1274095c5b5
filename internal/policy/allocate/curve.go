// Package allocate is the sharing policy. It decides who should have which
// watts; the ledger decides who may. A mistake here wastes watts but cannot
// break the cap.
package allocate

import "wattlease/internal/base/power"

// Tiers are filled in turn: high, normal and low jobs up to their wants, then
// every node beyond its want, so that a burst needs no round trip.
const (
	tierHigh = iota
	tierNormal
	tierLow
	tierSpare
	tiers

	knotsPerTier = 32
)

// Level is a water level: watts above the floor, plus one span for each tier
// that is already full. A span is the hardware's range of settings.
type Level float64

// Top returns the level at which every node has its highest setting.
func Top(span power.Watts) Level { return Level(tiers * span) }

// Split returns the priority that is being filled at this level and how far above
// their floors its nodes are. If every want is met, spare is true and the watts
// are those beyond each node's want.
func (l Level) Split(span power.Watts) (p power.Priority, watts power.Watts, spare bool) {
	tier := min(power.Watts(l)/span, tierSpare)
	return [tiers]power.Priority{power.High, power.Normal, power.Low, power.Low}[tier], power.Watts(l) - tier*span, tier == tierSpare
}

func tierOf(p power.Priority) uint8 {
	switch p {
	case power.High:
		return tierHigh
	case power.Low:
		return tierLow
	default:
		return tierNormal
	}
}

// Curve gives the watts that a set of nodes takes at evenly spaced levels. Its
// size does not depend on the number of nodes.
type Curve [tiers * knotsPerTier]int64

// At returns the watts taken at a level, interpolated between knots.
func (c *Curve) At(l Level, span power.Watts) power.Watts {
	x := float64(l) * knotsPerTier / float64(span)
	knot := int(x)
	if knot >= len(c) {
		return power.Watts(c[len(c)-1])
	}
	var below int64
	if knot > 0 {
		below = c[knot-1]
	}
	return power.Watts(below + int64(float64(c[knot]-below)*(x-float64(knot))))
}

// Distance returns the widest gap between two curves.
func (c *Curve) Distance(d *Curve) power.Watts {
	var widest int64
	for i := range c {
		widest = max(widest, c[i]-d[i], d[i]-c[i])
	}
	return power.Watts(widest)
}

// histogram counts amounts by the first knot that covers them.
type histogram [tiers][knotsPerTier]struct{ count, sum int32 }

func (h *histogram) add(tier uint8, amount, span int32) {
	bin := &h[tier][min(uint32(amount)*knotsPerTier/uint32(span), knotsPerTier-1)]
	bin.count++
	bin.sum += amount
}

func (h *histogram) curve(c *Curve, span power.Watts) {
	var covered int64
	for tier := range h {
		var above int64
		for _, bin := range &h[tier] {
			above += int64(bin.count)
		}
		for k, bin := range &h[tier] {
			covered += int64(bin.sum)
			above -= int64(bin.count)
			c[tier*knotsPerTier+k] = covered + above*(int64(k+1)*int64(span)/knotsPerTier)
		}
	}
}
