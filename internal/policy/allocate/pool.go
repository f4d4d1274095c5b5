package allocate

import (
	"math"

	"wattlease/internal/base/power"
)

// Pool shares one enclave's watts among the nodes that can be reached.
type Pool struct {
	span    power.Watts
	inertia Inertia
	needs   []need
}

type need struct {
	want, most int32 // above the floor
	has        int32
	inertia    int32 // the largest change that it skips
	dither     uint16
	tier       uint8
}

// waterline is a level made ready for fast use on many nodes.
type waterline struct {
	// In each tier, a node gets base, and a step more if its dither is at least from.
	base, step [tiers]int32
	from       [tiers]uint16
}

// Reset empties the pool.
func (p *Pool) Reset(span power.Watts, inertia Inertia) {
	inertia.most = power.Watts(float64(inertia.most) * grain(span))
	p.span, p.inertia, p.needs = span, inertia, p.needs[:0]
}

// Add adds a node that has has, wants want and takes at most most, all above its floor.
// Its place in the enclave decides when it takes its turn at a step.
func (p *Pool) Add(place int, priority power.Priority, has, want, most power.Watts) {
	const golden = 40503 // 2^16 / phi, as in dither
	dither := uint16(place * golden)
	p.needs = append(p.needs, need{
		want: int32(min(max(want, 0), most)), most: int32(most), has: int32(has),
		inertia: p.inertia.of(dither), dither: dither, tier: tierOf(priority),
	})
}

// Curve sets c to what the pool takes at each level.
func (p *Pool) Curve(c *Curve) {
	var h histogram
	for _, n := range p.needs {
		h.add(n.tier, n.want, int32(p.span))
		h.add(tierSpare, n.most-n.want, int32(p.span))
	}
	h.curve(c, p.span)
}

// Fill returns the level at which the pool takes the budget, starting from the old one.
func (p *Pool) Fill(old, root Level, budget power.Watts) Level {
	level := fill(old, Top(p.span)+spareStep, budget, Slack(len(p.needs), p.span), p.Taken)
	// The slack can keep a node just short of its want. Such a node never shows that it
	// wants more, however far above it the root's level is.
	if least := root - p.band(); level < least && p.Taken(least) <= budget {
		return least
	}
	// Where no node's share depends on the level, it could be anything. A node that
	// came next would then take more than its share, and might not give it back.
	if most := root + p.band(); level > most && p.Taken(most) == p.Taken(level) {
		return most
	}
	return level
}

// Taken returns the sum of the shares at a level.
func (p *Pool) Taken(l Level) power.Watts {
	w := p.waterline(l)
	var total int64
	for _, n := range p.needs {
		total += int64(w.share(n))
	}
	return power.Watts(total)
}

// Shares appends each node's share at a level, in the order added.
func (p *Pool) Shares(shares []power.Watts, l Level) []power.Watts {
	w := p.waterline(l)
	for _, n := range p.needs {
		shares = append(shares, power.Watts(w.share(n)))
	}
	return shares
}

// Toward moves l towards aim, but not outwards past the band around the root's level.
func (p *Pool) Toward(l, aim, root Level) Level {
	return max(min(aim, max(l, root+p.band())), min(l, root-p.band()))
}

func (p *Pool) band() Level { return Level(band * grain(p.span)) }

func (p *Pool) waterline(l Level) (w waterline) {
	for tier := range tiers {
		step := float64(nodeStep)
		if tier == tierSpare {
			step = spareStep
		}
		step = math.Ceil(step * grain(p.span))
		steps, fraction := math.Modf(max(float64(l)-float64(tier)*float64(p.span), 0) / step)
		w.base[tier], w.step[tier] = int32(steps*step), int32(step)
		w.from[tier] = uint16((1 - fraction) * math.MaxUint16)
	}
	return w
}

func (w *waterline) share(n need) int32 {
	share := min(min(w.depth(n.tier, n.dither), n.want)+w.depth(tierSpare, n.dither), n.most)
	if share > 0 && max(share-n.has, n.has-share) <= n.inertia {
		return n.has
	}
	return share
}

func (w *waterline) depth(tier uint8, dither uint16) int32 {
	depth := w.base[tier%tiers]
	if dither > w.from[tier%tiers] {
		depth += w.step[tier%tiers]
	}
	return depth
}
