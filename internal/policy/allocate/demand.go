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

// PutFirst has the first so many watts of the wants met together with jobs' minimums.
func (d *Demand) PutFirst(watts power.Watts) {
	first := int64(min(watts-d.Fixed, d.Wants.At(water.TierPeak)))
	for knot := range d.Wants {
		d.Wants[knot] = max(d.Wants[knot], first*int64(min(knot+1, water.MinimumKnots))/water.MinimumKnots)
	}
}

// Differs reports whether the level above, which is at that level, would move watts if it knew of d in place of an earlier demand.
func (d *Demand) Differs(earlier *Demand, level water.Level) bool {
	slack := part(d.Wants.Most(), nodeSlack)
	moved := d.Fixed + d.Wants.At(level) - earlier.Fixed - earlier.Wants.At(level)
	return max(moved, -moved) > slack/2 || d.Wants.Distance(&earlier.Wants) > 16*slack
}
