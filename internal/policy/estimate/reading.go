package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// reading is a wire.Sensed on the manager's clock. Like all powers in this package that are
// not Watts, its powers are parts of the node's range, counted from the lowest setting.
type reading struct {
	at                  clock.Time
	count, atBound      float32 // the second is a part of the first
	draw, bound         float32
	meanDraw, meanBound float32
	error, doubt        float32
	unsteady            float32
	whole               float32 // the draw, counted from no watts
	flag                bool
	// pinned means that the bound may have held the node back throughout, so its demand is at least its draw. A
	// free reading, which is one that is not pinned, shows that the demand was under the bound for some of the time.
	pinned bool
}

func newReading(now clock.Time, s *wire.Sensed, r datasheet.Range) reading {
	watt := 1 / float32(max(r.Span(), 1))
	part := func(w power.Watts) float32 { return clamp(float32(w-r.Min)*watt, -0.1, 1.1) }
	return reading{
		at: now.Add(-min(max(s.Age, 0), memory)), count: float32(s.Count), atBound: min(float32(s.Pinned)/float32(max(s.Count, 1)), 1),
		draw: part(s.Draw), bound: part(s.Bound), meanDraw: part(s.MeanDraw), meanBound: part(s.MeanBound),
		error: min(float32(s.Error)*watt, 1), doubt: min(float32(s.Doubt)*watt, 1), whole: float32(max(s.Draw, 1)) * watt,
		unsteady: float32(s.Unsteady) * watt, flag: s.Flag, pinned: s.AtBound,
	}
}

// least returns what a node that was held back has shown that it would draw.
func (r *reading) least() float32 {
	if r.flag && r.pinned && r.bound-r.draw < step {
		return clamp(r.draw, r.lowestBound(), r.bound)
	}
	return min(r.draw, r.bound)
}

// lowestBound is all that a flag proves the demand to be above, since the bound may have moved within the window.
func (r *reading) lowestBound() float32 { return r.bound - r.unsteady }
