package allocate

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Demand is what a whole cluster wants of the level above it.
type Demand struct {
	Fixed power.Watts // as in a Claim
	Wants water.Curve
}

// Sum sets the demand to that of some claims, as far as it lies between what they have anyway and the most that they may have.
func (d *Demand) Sum(claims []Claim, have, most power.Watts) {
	*d = Demand{}
	var fixed power.Watts
	for i := range claims {
		fixed += claims[i].Fixed
		for _, z := range claims[i].Zones {
			for knot, watts := range z.Wants {
				d.Wants[knot] += watts
			}
		}
	}
	above := func(watts power.Watts) power.Watts { return max(min(watts, most)-have, 0) }
	// Shares are rounded up, so at any level the claims take this much more than they want.
	rounding := part(d.Wants.Most(), enclaveStep/2)
	d.Fixed = above(fixed)
	for knot, watts := range &d.Wants {
		d.Wants[knot] = int64(above(fixed+power.Watts(watts)+rounding) - d.Fixed)
	}
}

// PutFirst has the first so many watts of the wants met by the first knot. Jobs' minimums move to the other knots
// of theirs, so every borrower must call it.
func (d *Demand) PutFirst(watts power.Watts) {
	first, was := int64(min(watts-d.Fixed, d.Wants.At(water.TierPeak))), d.Wants
	for knot := range water.MinimumKnots {
		d.Wants[knot] = int64(was.At(water.Minimums * water.Level(knot) / (water.MinimumKnots - 1)))
	}
	for knot := range d.Wants {
		d.Wants[knot] = max(d.Wants[knot], first)
	}
}

// Differs reports whether the level above, which is at that level, would move watts if it knew of d in place of an earlier demand.
func (d *Demand) Differs(earlier *Demand, level water.Level) bool {
	slack := part(d.Wants.Most(), nodeSlack)
	moved := d.Fixed + d.Wants.At(level) - earlier.Fixed - earlier.Wants.At(level)
	return max(moved, -moved) > slack/2 || d.Wants.Distance(&earlier.Wants) > 16*slack
}
