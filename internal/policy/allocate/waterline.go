package allocate

import (
	"cmp"
	"math"

	"wattlease/internal/protocol/water"
)

// need is a Need packed for loops over many. Its span is 0 while the node takes no part.
type need struct {
	span, want, peak, most int32
	least                  int32  // up to here, want comes before all tiers
	share                  int32  // at its pool's level
	place                  int32  // in the enclave
	dither                 uint16 // when it takes its turn at a step
	tier                   uint8
	keeps                  uint8 // in 256ths
}

// kept returns what the node has, while a normal node like it has some watts.
func (n *need) kept(normal int32) int32 { return int32(int64(normal) * int64(n.keeps) >> 8) }

// whole is a node's range, in the fixed point that a waterline uses.
const whole = 1 << 16

// waterline is a level made ready for fast use on many nodes.
type waterline struct {
	tier uint8 // the one being filled
	// In it, the level is that many steps, in parts of a whole one. A step is in parts of a whole range.
	steps, step int64
	aligned     int64 // the level at which all nodes have a step, in the units of steps; 0 for none
	minimums    int64 // the part of them that is met, in parts of a whole one
	inertia     Inertia
}

// lineAt makes a level ready for the pool's nodes.
func (p *Pool) lineAt(l water.Level) waterline {
	tier, step := min(max(int(l), 0), water.TierSpare), cmp.Or(p.step, finestStep)
	if tier >= water.TierPeak && !p.fine {
		step = spareStep
	}
	inSteps := func(l water.Level) int64 { return int64(l.Within(tier) / step * whole) }
	w := waterline{tier: uint8(tier), steps: inSteps(l), step: int64(math.Ceil(step * whole)), inertia: p.line.inertia}
	w.minimums = int64(min(max(l/water.Minimums, 0), 1) * whole)
	if p.stepless && tier < water.TierPeak {
		w.aligned = w.steps
	} else if int(p.aligned) == tier {
		w.aligned = inSteps(p.aligned)
	}
	return w
}

func (w *waterline) share(n *need) int32 {
	var share int32
	switch {
	case w.tier == water.TierNormal && n.keeps != 0:
		share = min(n.kept(w.depth(n)), n.want)
	case w.tier < n.tier:
		share = w.minimum(n)
	case w.tier == n.tier:
		share = max(min(max(w.depth(n), n.kept(n.span)), n.want), w.minimum(n))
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

func (w *waterline) minimum(n *need) int32 {
	return min(int32(int64(n.least)*w.minimums>>16), n.want)
}

// depth returns the node's nearest step to the level. Its dither shifts its steps, so nodes move one
// after another as the level does, and none is more than half a step away. Aligned
// steps are the same for all, and the dither decides only when each takes the next.
func (w *waterline) depth(n *need) int32 {
	level := w.steps * w.step >> 16
	depth := (w.steps + int64(int16(n.dither-uint16(w.steps)))) * w.step >> 16
	if w.aligned != 0 {
		depth = (w.aligned + (w.steps-w.aligned+int64(n.dither))&^(whole-1)) * w.step >> 16
	}
	// The ends of the tier are steps too.
	lowest := depth <= w.step // an aligned step may be a whole one above the level, and must not be taken back
	if depth < 0 || lowest && depth > 2*level {
		depth = 0
	} else if whole-depth > 2*(whole-level) {
		depth = whole
	}
	return int32(depth * int64(n.span) >> 16)
}

// turnsTo returns the dithers of the nodes that take a step on the way to another line. That is known
// if the two differ only in their levels, by less than a step, and neither is within a step of its tier's ends.
func (w *waterline) turnsTo(to *waterline) (from, until uint16, known bool) {
	low, high, moved := min(w.steps, to.steps), max(w.steps, to.steps), *w
	moved.steps = to.steps
	known = moved == *to && high-low < whole && low >= whole && (high+whole)*w.step>>16 < whole
	if w.aligned != 0 {
		return uint16(w.aligned - high), uint16(w.aligned - low), known
	}
	return uint16(low + whole/2), uint16(high + whole/2), known
}
