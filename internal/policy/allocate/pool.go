package allocate

import (
	"math"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Need is one node's part in a Pool. Its watts are above its floor. The zero value takes nothing.
type Need struct {
	Priority power.Priority
	Span     power.Watts // the width of its range
	Want     power.Watts
	Peak     power.Watts
	Most     power.Watts // takes it to its highest setting
}

// Share returns what each node gets of a budget once nothing moves any more.
func Share(needs []Need, budget power.Watts) []power.Watts {
	var p Pool
	for place, n := range needs {
		p.Add(place, len(needs), 0).Set(n)
	}
	p.SetBudget(budget)
	shares := make([]power.Watts, len(needs))
	p.Pour(p.Fill(0, Highest), func(place int, share power.Watts) { shares[place] = share })
	return shares
}

// Pool shares a budget among nodes. A circuit's nodes are a pool within it, which follows
// the outer level until its own budget is used up.
//
// A pool keeps its sums up to date, so a change of one node's need costs the same in a pool
// of any size. Only a change of level walks the nodes. The zero value is empty.
type Pool struct {
	outer  *Pool
	inner  []*Pool
	budget power.Watts
	apart  bool

	level   water.Level
	line    waterline   // for level
	ceiling water.Level // the outer level when this one was last found
	step    float64     // of its nodes' shares, as a fraction of their ranges
	needs   []need
	taken   power.Watts // by needs, at level
	spans   power.Watts // of needs, and of the inner pools'
	widest  power.Watts // at least the widest of those

	histogram histogram
	curve     water.Curve
	// These say that something in the pool has changed since its level, or its curve, was found.
	levelStale, curveStale bool
}

// Seat is a node's place in a Pool.
type Seat struct {
	pool  *Pool
	index int
}

// Reset takes out all nodes and inner pools, and puts the pool within outer, which may be nil.
// outer must have been reset first.
func (p *Pool) Reset(outer *Pool) {
	*p = Pool{outer: outer, inner: p.inner[:0], budget: p.budget, apart: p.apart, level: p.level, line: p.line, needs: p.needs[:0]}
	p.line.inertia = Inertia{}
	if outer != nil {
		outer.inner = append(outer.inner, p)
	}
	p.touch(0, 0)
}

// Add seats a node that has some watts and no need yet. It is at place among the enclave's nodes.
// Neighbours take their turns at a step together, since their grants may share a datagram.
func (p *Pool) Add(place, nodes int, has power.Watts) Seat {
	p.needs = append(p.needs, need{place: int32(place), dither: uint16((2*place + 1) * whole / (2 * nodes)), share: int32(has)})
	p.taken += has
	return Seat{p, len(p.needs) - 1}
}

// SetSteps comes after the nodes have been added, and before their needs are set. Steps are the finer,
// the less a change costs: nodes that share an agent also share datagrams. It returns the number of nodes.
func (p *Pool) SetSteps(nodesPerAgent float64) (nodes int) {
	nodes = len(p.needs)
	for _, inner := range p.inner {
		nodes += inner.SetSteps(nodesPerAgent)
	}
	// With a step that is wider than the slack, no level might do.
	p.step = min(loneStep/math.Sqrt(nodesPerAgent), float64(nodes)*nodeSlack)
	p.line = p.lineAt(p.level)
	return nodes
}

// Set changes the node's need, and its share with it.
func (s Seat) Set(to Need) {
	p, n := s.pool, &s.pool.needs[s.index]
	old, most := *n, min(to.Most, to.Span)
	want := min(max(to.Want, 0), most)
	n.span, n.tier = int32(to.Span), water.TierOf(to.Priority)
	n.want, n.peak, n.most = int32(want), int32(min(max(to.Peak, want), most)), int32(most)
	n.share = p.line.share(n)
	if *n == old {
		return
	}
	p.histogram.count(&old, -1)
	p.histogram.count(n, 1)
	p.taken += power.Watts(n.share - old.share)
	p.touch(power.Watts(n.span-old.span), to.Span)
}

// Share returns what the node should have.
func (s Seat) Share() power.Watts { return power.Watts(s.pool.needs[s.index].share) }

// SetBudget sets the most that the pool's nodes should have together.
func (p *Pool) SetBudget(budget power.Watts) {
	if budget != p.budget {
		p.budget = budget
		p.touch(0, 0)
	}
}

// SetApart says whether the pool's curve is left out of the outer one's. It is if the budget
// is a share of a circuit, which the root would raise if it knew that more was wanted.
func (p *Pool) SetApart(apart bool) {
	if apart != p.apart {
		p.apart = apart
		p.touch(0, 0)
	}
}

// SetInertia lets nodes skip small changes. It applies to a node from when its need is next set or
// the level changes.
func (p *Pool) SetInertia(inertia Inertia) {
	if inertia == p.line.inertia {
		return
	}
	p.line.inertia = inertia
	for _, inner := range p.inner {
		inner.SetInertia(inertia)
	}
}

// touch notes a change in the pool and all around it.
func (p *Pool) touch(spans, span power.Watts) {
	for ; p != nil; p = p.outer {
		p.spans, p.widest = p.spans+spans, max(p.widest, span)
		p.levelStale, p.curveStale = true, true
	}
}

// Level returns the level that was last poured.
func (p *Pool) Level() water.Level { return p.level }

// Binds returns the level at which an inner pool's budget holds its nodes back, or the Top if it does not.
func (p *Pool) Binds() water.Level {
	if p.level < p.ceiling {
		return min(p.level, water.Top)
	}
	return water.Top
}

// Slack returns the watts that the pool may leave unused.
func (p *Pool) Slack() power.Watts { return part(p.spans, nodeSlack) }

// Taken returns the sum of the shares at a level.
func (p *Pool) Taken(l water.Level) power.Watts {
	total := p.taken
	if l != p.level {
		w, sum := p.lineAt(l), int64(0)
		for i := range p.needs {
			sum += int64(w.share(&p.needs[i]))
		}
		total = power.Watts(sum)
	}
	for _, inner := range p.inner {
		total += min(inner.Taken(l), inner.budget)
	}
	return total
}

// Pour sets the level, and calls changed for each node whose share that changes.
func (p *Pool) Pour(l water.Level, changed func(place int, share power.Watts)) {
	if l != p.level {
		p.level, p.line = l, p.lineAt(l)
		for i := range p.needs {
			n := &p.needs[i]
			if share := p.line.share(n); share != n.share {
				p.taken, n.share = p.taken+power.Watts(share-n.share), share
				changed(int(n.place), power.Watts(share))
			}
		}
	}
	for _, inner := range p.inner {
		if inner.levelStale || inner.ceiling != l {
			inner.levelStale, inner.ceiling = false, l
			inner.Pour(inner.levelUnder(l), changed)
		}
	}
}
