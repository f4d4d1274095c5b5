package allocate

import (
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Need is one node's part in a Pool. Its watts are above its floor.
type Need struct {
	Priority power.Priority
	Span     power.Watts // the width of its range, above 0
	Has      power.Watts
	Want     power.Watts
	Peak     power.Watts
	Most     power.Watts // takes it to its highest setting
}

// Share returns what each node gets of a budget once nothing moves any more.
func Share(needs []Need, budget power.Watts) []power.Watts {
	var p Pool
	for place, n := range needs {
		p.Add(place, n)
	}
	return p.Shares(nil, p.Fill(0, 0, budget))
}

// Pool shares one enclave's watts among the nodes that can be reached.
type Pool struct {
	inertia Inertia
	needs   []need
	spans   power.Watts
}

// need is a Need packed for loops over many.
type need struct {
	span, want, peak, most, has int32
	inertia                     int32 // the largest change that it skips
	dither                      uint16
	tier                        uint8
}

// whole is a node's range, in the fixed point that a waterline uses.
const whole = 1 << 16

// waterline is a level made ready for fast use on many nodes.
type waterline struct {
	tier uint8 // the one being filled
	// In it, a node gets base of its range, and a step more if its dither is above from.
	base, step int64
	from       uint16
}

// Reset empties the pool.
func (p *Pool) Reset(inertia Inertia) { p.inertia, p.needs, p.spans = inertia, p.needs[:0], 0 }

// Add adds a node. Its place in the enclave decides when it takes its turn at a step.
func (p *Pool) Add(place int, n Need) {
	const golden = 40503 // 2^16 / phi, as in dither
	dither, most := uint16(place*golden), min(n.Most, n.Span)
	want := min(max(n.Want, 0), most)
	p.spans += n.Span
	p.needs = append(p.needs, need{
		span: int32(n.Span), want: int32(want), peak: int32(min(max(n.Peak, want), most)), most: int32(most), has: int32(n.Has),
		inertia: p.inertia.of(dither, n.Span), dither: dither, tier: water.TierOf(n.Priority),
	})
}

// Slack returns the watts that the pool may leave unused.
func (p *Pool) Slack() power.Watts { return part(p.spans, nodeSlack) }

// Curve sets c to what the pool takes at each level.
func (p *Pool) Curve(c *water.Curve) {
	var h histogram
	for _, n := range p.needs {
		h.add(n.tier, n.want, n.span)
		h.add(water.TierPeak, n.peak-n.want, n.span)
		h.add(water.TierSpare, n.most-n.peak, n.span)
	}
	h.curve(c)
}

// Fill returns the level at which the pool takes the budget, starting from the old one.
func (p *Pool) Fill(old, root water.Level, budget power.Watts) water.Level {
	level := fill(old, water.Top+spareStep, budget, p.Slack(), p.Taken)
	// The slack can keep a node just short of its want. Such a node never shows that it
	// wants more, however far above it the root's level is.
	if least := root - band; level < least && p.Taken(least) <= budget {
		return least
	}
	// Where no node's share depends on the level, it could be anything. A node that
	// came next would then take more than its share, and might not give it back.
	if most := root + band; level > most && p.Taken(most) == p.Taken(level) {
		return most
	}
	return level
}

// Taken returns the sum of the shares at a level.
func (p *Pool) Taken(l water.Level) power.Watts {
	w := newWaterline(l)
	var total int64
	for i := range p.needs {
		total += int64(w.share(&p.needs[i]))
	}
	return power.Watts(total)
}

// Shares appends each node's share at a level, in the order added.
func (p *Pool) Shares(shares []power.Watts, l water.Level) []power.Watts {
	w := newWaterline(l)
	for i := range p.needs {
		n := &p.needs[i]
		shares = append(shares, power.Watts(w.share(n)))
	}
	return shares
}

// Toward moves l towards aim, but not outwards past the band around the root's level.
func Toward(l, aim, root water.Level) water.Level {
	return max(min(aim, max(l, root+band)), min(l, root-band))
}

func newWaterline(l water.Level) waterline {
	tier, step := min(max(int(l), 0), water.TierSpare), float64(nodeStep)
	if tier >= water.TierPeak {
		step = spareStep
	}
	steps, fraction := math.Modf(max(float64(l)-float64(tier), 0) / step)
	return waterline{uint8(tier), int64(steps * step * whole), int64(step * whole), uint16((1 - fraction) * math.MaxUint16)}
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
	if share > 0 && max(share-n.has, n.has-share) <= n.inertia {
		return n.has
	}
	return share
}

func (w *waterline) depth(n *need) int32 {
	depth := w.base
	if n.dither > w.from {
		depth += w.step
	}
	return int32(depth * int64(n.span) / whole)
}
