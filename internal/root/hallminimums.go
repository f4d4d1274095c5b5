package root

import (
	"sort"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// minimumSteps is how finely the halls' minimums are scaled.
const minimumSteps = 4096

// scaleMinimums follows the gathering of claims. If the minimums that a site's halls want do not fit, it cuts all by one
// fraction. A minimum includes its hall's base, so the halls could not find that fraction from their loans.
func (l *leader) scaleMinimums() {
	if !l.state.IsSite {
		return
	}
	room := l.cap.Headroom()
	for _, claim := range l.cap.claims {
		room -= claim.Fixed
	}
	scaled := func(e *enclave, steps int) power.Watts { return e.Hall.Minimum * power.Watts(steps) / minimumSteps }
	loan := func(i, steps int) power.Watts {
		e, claim := l.enclaves[i], &l.cap.claims[i]
		if e.Hall.Minimum == 0 || len(claim.Zones) == 0 {
			return 0
		}
		return max(min(scaled(e, steps)-e.Hall.Floors()-claim.Fixed, claim.Zones[0].Wants.At(water.TierPeak)), 0)
	}
	steps := sort.Search(minimumSteps, func(steps int) bool {
		var sum power.Watts
		for i := range l.enclaves {
			sum += loan(i, steps+1)
		}
		return sum > max(room, 0)
	})
	for i, e := range l.enclaves {
		if e.minimumShort = 0; loan(i, steps) < loan(i, minimumSteps) {
			e.minimumShort = e.Hall.Minimum - scaled(e, steps)
		}
	}
}
