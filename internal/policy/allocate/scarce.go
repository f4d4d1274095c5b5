package allocate

import (
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Watts are scarce under a limit when some wants are unmet, but few of its nodes would get more if watts were
// freed. Those few pay for all that the others leave unused: 15 W on each of a thousand idle nodes is all that a job
// of eight could have. The others are told so, and then ask for margins only while they probe.

// WideMargins reports whether devices that take so long to settle keep about twice the margins of others, and never rest.
// Their ranges count double beside quicker devices, to whose jobs the promise of reuse allows no more delay for that.
func WideMargins(settle time.Duration) bool { return settle >= 500*time.Millisecond }

// Scarce reports whether watts are scarce among claims that have been divided at a level. was is the last answer.
func Scarce(claims []Claim, level water.Level, was bool) bool {
	spans := movable(claims)
	for i := range claims {
		if claims[i].Wide {
			spans += claims[i].most
		}
	}
	return scarce(level, was, spans, func(l water.Level) (total power.Watts) {
		for i := range claims {
			for _, z := range claims[i].Zones {
				total += z.Wants.At(l)
			}
		}
		return total
	})
}

// Scarce reports whether watts are scarce under an inner pool's own budget. was is the last answer.
// wide is the ranges of its nodes that have WideMargins.
func (p *Pool) Scarce(was bool, wide power.Watts) bool {
	return scarce(p.Binds(), was, p.spans+wide, func(l water.Level) power.Watts { return p.Curve().At(l) })
}

// scarce takes the ranges of all the nodes, and what they take at each level.
func scarce(level water.Level, was bool, spans power.Watts, taken func(water.Level) power.Watts) bool {
	// Wants may be met only because the margins have been given up. Those are part of the peaks.
	if level >= water.TierPeak {
		return was && level < water.TierSpare
	}
	// The slope is taken a little higher up, past the nodes that lack only a margin.
	const knot = water.Level(1.0 / water.KnotsPerTier)
	from := min(level+2*knot, water.Level(int(level)+1)-knot)
	rising := (taken(from+knot) - taken(from)) * water.KnotsPerTier
	someFarShort := taken(water.TierPeak) > taken(from)
	return (was || someFarShort) && rising < part(spans, fewAtLevel)
}

// TightHeadroom returns a node's part in the headroom under which a machine is tight. The slower its device, the
// longer each of its probes holds a margin.
func TightHeadroom(floor power.Watts, t datasheet.Timing) power.Watts {
	return part(floor, tightPerSecond*(t.Write+t.Settle+t.Sample+t.Window).Seconds())
}
