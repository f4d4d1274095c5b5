package allocate

import (
	"math"

	"wattlease/internal/protocol/water"
)

// need is a Need packed for loops over many. Its span is 0 while the node takes no part.
type need struct {
	span, want, peak, most int32
	share                  int32  // at its pool's level
	place                  int32  // in the enclave
	dither                 uint16 // when it takes its turn at a step
	tier                   uint8
}

// whole is a node's range, in the fixed point that a waterline uses.
const whole = 1 << 16

// waterline is a level made ready for fast use on many nodes.
type waterline struct {
	tier uint8 // the one being filled
	// In it, a node gets base of its range, and a step more if its dither is above from.
	base, step int64
	from       uint16
	inertia    Inertia
}

func stepAt(l water.Level) float64 {
	if l >= water.TierPeak {
		return spareStep
	}
	return nodeStep
}

func newWaterline(l water.Level, inertia Inertia) waterline {
	tier, step := min(max(int(l), 0), water.TierSpare), stepAt(l)
	steps, fraction := math.Modf(max(float64(l)-float64(tier), 0) / step)
	return waterline{uint8(tier), int64(steps * step * whole), int64(step * whole), uint16((1 - fraction) * math.MaxUint16), inertia}
}

func (w *waterline) share(n *need) int32 {
	var share int32
	switch {
	case w.tier < n.tier:
	case w.tier == n.tier:
		share = min(w.depth(n), n.want)
	case w.tier < water.TierPeak:
		share = n.want
	case w.tier == water.TierPeak:
		share = min(n.want+w.depth(n), n.peak)
	default:
		share = min(n.peak+w.depth(n), n.most)
	}
	if w.inertia.most != 0 && share > 0 && w.inertia.skips(n, share) {
		return n.share
	}
	return share
}

func (w *waterline) depth(n *need) int32 {
	depth := w.base
	if n.dither > w.from {
		depth += w.step
	}
	return int32(depth * int64(n.span) >> 16)
}
