package allocate

import (
	"math"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// roundingDepth is the most of their ranges that the nodes at the level lose to the root's slack and steps.
// Less sends more offers while few nodes are there, and more nears the 8% that a job may be owed.
const roundingDepth = 0.02

// Zone is the nodes of one enclave that lie in the same shared circuits.
type Zone struct {
	Wants *water.Curve
	Top   water.Level // the lowest level of the circuits that have been divided so far
}

// Claim is the root's view of what an enclave wants of the cap, or of one circuit.
type Claim struct {
	Fixed power.Watts // out of reach for now, whatever the level
	Zones []*Zone     // none if it cannot be changed at all
	Fine  bool        // its share moves in fine steps beyond its wants too
	Wide  bool        // it may have nodes with WideMargins, and some node of the machine has none
	Share power.Watts // set by Divide
	most  power.Watts // that its zones take at any level
}

// Divide finds the water level of the machine or of a circuit, at most top and starting from the old
// one. It sets each claim's share of the budget, and holds their zones to that level from then on.
// So a circuit must be divided before those around it.
func Divide(claims []Claim, budget power.Watts, old, top water.Level) water.Level {
	for i := range claims {
		c := &claims[i]
		c.most = 0
		for _, z := range c.Zones {
			c.most += z.Wants.Most()
		}
	}
	level := setShares(claims, budget, old, top, 1)
	if roundingIsDear(claims, budget, level, top) {
		level = setShares(claims, budget, old, top, 0)
	}
	for _, c := range claims {
		for _, z := range c.Zones {
			z.Top = min(z.Top, level)
		}
	}
	return level
}

// setShares returns the level at which the shares fit the budget, with the usual slack and steps times rounding.
func setShares(claims []Claim, budget power.Watts, old, top water.Level, rounding float64) water.Level {
	taken := func(l water.Level) (total power.Watts) {
		for i := range claims {
			c := &claims[i]
			c.Share = c.at(l, dither(i), rounding)
			total += c.Share
		}
		return total
	}
	level := top // if no level would free a watt, a lower one would only cut the circuits further in
	if most := movable(claims); most > 0 {
		slack := part(most, rootSlack*rounding)
		level = fill(min(old, top), 0, top, budget, func(water.Level) power.Watts { return slack }, taken)
	}
	taken(level)
	return level
}

// roundingIsDear reports whether rounding keeps the level more than roundingDepth too low. It grows with the
// machine, and the nodes at the level alone pay for it: 14 kW is nothing to 4,000 nodes, and all that 8 could have.
func roundingIsDear(claims []Claim, budget power.Watts, level, top water.Level) bool {
	higher := level + roundingDepth
	if higher >= min(top, water.TierPeak) {
		return false
	}
	for i := range claims {
		budget -= claims[i].wanted(higher)
	}
	return budget > 0
}

// Price is what a rebalance or a log entry is taken to cost the machine, in watts that are misplaced for a second.
type Price float64

// Price returns the part of that which falls to one of so many claims, once they have been divided, if its devices take that long to settle.
func (c *Claim) Price(claims int, settle time.Duration) Price {
	return Price(float64(c.most) * (leastPrice + Patience(claims, settle)/patiencePerPrice).Seconds())
}

// Patience returns a delay that is worth the work that it saves the roots, on a machine with so many claims whose devices take that long to settle.
func Patience(claims int, settle time.Duration) time.Duration {
	return time.Duration(float64(min(time.Duration(claims)*patiencePerClaim, mostPatience)) * min(float64(settle)/float64(slowSettle), 1))
}

// Worth returns how long that many watts may wait before they have cost as much.
func (p Price) Worth(watts power.Watts) time.Duration {
	return time.Duration(float64(p) * float64(time.Second) / max(float64(watts), 1))
}

// Wanted returns what meets all the claim's wants and peaks, as far as the limits that have been divided let it.
func (c *Claim) Wanted() power.Watts { return c.wanted(water.TierSpare) }

// Rounding returns the most of a budget that Divide leaves unused while wants or peaks are unmet.
func Rounding(claims []Claim) power.Watts {
	fine, coarse := RoundingParts(claims)
	return fine + coarse
}

// RoundingParts returns the part of Rounding that Fine claims need too, and the rest.
func RoundingParts(claims []Claim) (fine, coarse power.Watts) {
	var most, largest power.Watts
	for _, c := range claims {
		for _, z := range c.Zones {
			most, largest = most+z.Wants.Most(), max(largest, z.Wants.Most())
		}
	}
	return part(most, rootSlack+enclaveStep), part(largest, enclaveStep*spareStep/finestStep)
}

// movable returns the most that the shares can differ by.
func movable(claims []Claim) (total power.Watts) {
	for i := range claims {
		total += claims[i].most
	}
	return total
}

// Settle returns the share to aim at, once the limits further out have been divided too. What those keep the claim from taking is spare.
// The earlier share stays while it has from a quarter to all of that. A new one has half, so that most raises need no other claim's cut.
func (c *Claim) Settle(earlier power.Watts) power.Watts {
	taken := c.wanted(highest)
	if spare := c.Share - taken; earlier < taken+spare/4 || earlier > c.Share {
		return c.Share - spare/2
	}
	return earlier
}

// wanted returns what the claim takes at a level.
func (c *Claim) wanted(l water.Level) power.Watts {
	wanted := c.Fixed
	for _, z := range c.Zones {
		wanted += z.Wants.At(min(l, z.Top))
	}
	return wanted
}

func (c *Claim) at(l water.Level, dither, rounding float64) power.Watts {
	step := float64(c.most) * enclaveStep * rounding
	if l > water.TierPeak+spareStep && !c.Fine {
		step *= spareStep / finestStep
	}
	step = max(step, 1)
	wanted := c.wanted(l) - c.Fixed
	steps := math.Floor(float64(wanted+part(c.most, rounding*nodeSlack/2))/step + dither)
	return c.Fixed + max(power.Watts(steps*step), wanted)
}
