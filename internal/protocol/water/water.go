// Package water is the language in which managers and the root talk about sharing:
// one level for the whole machine, and the watts that each enclave takes at each level.
package water

import (
	"slices"

	"wattlease/internal/base/power"
)

// Tiers are filled in turn: high, normal and low jobs up to their wants, then every
// node up to its peak, and then beyond, so that a burst needs no round trip.
const (
	TierHigh = iota
	TierNormal
	TierLow
	TierPeak
	TierSpare
	Tiers
)

// KnotsPerTier trades the size of a Curve against how well it fits between knots.
const KnotsPerTier = 32

// Level is the number of tiers that are full, plus the fraction of its range by which
// each node of the next tier may rise.
type Level float64

// Top is the level at which every node has its highest setting.
const Top Level = Tiers

// Jobs' minimums fill the first knots of the high tier, and high jobs rise in the others. So the root needs no rule for them,
// and the other tiers' levels mean the same to a manager that knows of none.
const (
	MinimumKnots = 4
	Minimums     = Level(MinimumKnots) / KnotsPerTier // the level by which all are met
)

// Within returns the fraction of its range by which a node of a tier may rise at this level. It passes 1 once the tier is full.
func (l Level) Within(tier int) float64 {
	if tier == TierHigh {
		return max(float64((l-Minimums)/(1-Minimums)), 0)
	}
	return max(float64(l)-float64(tier), 0)
}

// Split returns the priority that is being filled at this level, and the fraction of
// their ranges that its nodes get above their floors. If every want is met, spare is
// true and the fraction says how far the level is from there to the Top.
func (l Level) Split() (p power.Priority, fraction float64, spare bool) {
	if l >= TierPeak {
		return power.Low, float64(l-TierPeak) / (Tiers - TierPeak), true
	}
	return [...]power.Priority{power.High, power.Normal, power.Low}[int(l)], l.Within(int(l)), false
}

// TierOf returns the tier in which a priority's wants are met.
func TierOf(p power.Priority) uint8 {
	switch p {
	case power.High:
		return TierHigh
	case power.Low:
		return TierLow
	default:
		return TierNormal
	}
}

// Curve gives the watts that a set of nodes takes at evenly spaced levels. Its
// size does not depend on the number of nodes.
type Curve [Tiers * KnotsPerTier]int64

// At returns the watts taken at a level, interpolated between knots.
func (c *Curve) At(l Level) power.Watts {
	x := float64(l) * KnotsPerTier
	knot := int(x)
	if knot >= len(c) {
		return c.Most()
	}
	var below int64
	if knot > 0 {
		below = c[knot-1]
	}
	return power.Watts(below + int64(float64(c[knot]-below)*(x-float64(knot))))
}

// Passes returns the level above which more than a budget is taken, or the Top.
func (c *Curve) Passes(budget power.Watts) Level {
	knot, _ := slices.BinarySearch(c[:], int64(budget)+1)
	if knot == len(c) {
		return Top
	}
	below := c.At(Level(knot) / KnotsPerTier)
	part := Level(budget-below) / Level(power.Watts(c[knot])-below)
	return (Level(knot) + part) / KnotsPerTier
}

// Most returns the watts that take every node to its highest setting.
func (c *Curve) Most() power.Watts { return power.Watts(c[len(c)-1]) }

// Distance returns the widest gap between two curves.
func (c *Curve) Distance(d *Curve) power.Watts {
	var widest int64
	for i := range c {
		widest = max(widest, c[i]-d[i], d[i]-c[i])
	}
	return power.Watts(widest)
}
