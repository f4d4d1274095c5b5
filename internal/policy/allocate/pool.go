package allocate

import (
	"math"
	"sort"

	"wattlease/internal/base/clock"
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
	Least    power.Watts // its job's minimum, which counts as far as it is wanted
	Extra    float32     // the fraction by which it rises faster than others towards its want
	Keeps    float32     // if its priority is low and it has no minimum, it rises with the normal nodes, at this part of their pace
}

// Share returns what each node gets of a budget once nothing moves any more.
func Share(needs []Need, budget power.Watts) []power.Watts {
	var p Pool
	for place, n := range needs {
		p.Add(place, len(needs), 0).Set(n)
	}
	p.SetBudget(budget)
	shares := make([]power.Watts, len(needs))
	p.Pour(0, func(place int) { shares[place] = Seat{&p, place}.Share() })
	return shares
}

// Pool shares a budget among nodes. A circuit's nodes are a pool within it, which follows
// the outer level until its own budget is used up.
//
// A pool keeps its sums up to date, so a change of one node's need costs the same in a pool
// of any size. A small change of level looks only at the nodes whose turn it is to take a step. The zero value is empty.
type Pool struct {
	outer  *Pool
	inner  []*Pool
	budget power.Watts

	shared    bool
	root      water.Level
	waitUntil clock.Time // when it stops waiting for the root; 0 while it does not wait

	level    water.Level
	line     waterline   // for level
	ceiling  water.Level // the outer pool's level when this one's was last found
	step     float64     // of its nodes' shares, as a fraction of their ranges
	fine     bool        // it takes those steps beyond its wants too
	moved    clock.Time  // when the level last did
	aligned  water.Level // where it last stood still; 0 if that is far off
	stepless bool        // only while it is being aligned
	needs    []need      // in the order of their places, and so of their dithers
	turns    [2]uint16   // the first and the last of those
	offLine  bool        // some of their shares may not be those of line
	trials   []trial     // since it last began to choose a level
	nodes    int         // with those of the inner pools
	taken    power.Watts // by needs, at level
	spans    power.Watts // of needs, and of the inner pools'
	widest   power.Watts // at least the widest of those

	histogram histogram
	curve     water.Curve
	// These say that something in the pool has changed since its level, or its curve, was found.
	levelStale, curveStale bool
	version                uint64 // counts such changes
	drift                  Drift
}

// Seat is a node's place in a Pool.
type Seat struct {
	pool  *Pool
	index int
}

// Reset takes out all nodes and inner pools, and puts the pool within outer, which may be nil.
// outer must have been reset first.
func (p *Pool) Reset(outer *Pool) {
	version, moved, aligned, drift := p.version, p.moved, p.aligned, Drift{Anywhere: p.drift.Anywhere + p.spans}
	*p = Pool{outer: outer, inner: p.inner[:0], budget: p.budget, shared: p.shared, root: p.root, level: p.level, line: p.line, needs: p.needs[:0]}
	p.version, p.moved, p.aligned, p.drift = version, moved, aligned, drift
	p.line.inertia = Inertia{}
	if outer != nil {
		outer.inner = append(outer.inner, p)
	}
	p.touch(0, 0)
}

// Add seats a node that has some watts and no need yet. It is at place among the enclave's nodes, after those added before.
// Neighbours take their turns at a step together, since their grants may share a datagram.
func (p *Pool) Add(place, nodes int, has power.Watts) Seat {
	p.needs = append(p.needs, need{place: int32(place), dither: uint16((2*place + 1) * whole / (2 * nodes)), share: int32(has)})
	p.turns = [...]uint16{p.needs[0].dither, p.needs[len(p.needs)-1].dither}
	p.taken, p.offLine = p.taken+has, true
	for around := p; around != nil; around = around.outer {
		around.nodes++
	}
	return Seat{p, len(p.needs) - 1}
}

// SetSteps comes after the nodes have been added, and before their needs are set. Steps are the finer,
// the less a change costs: nodes that share an agent also share datagrams. They are also no wider than
// the slack, or no level might do. Only a small circuit's may be, to keep its nodes from being written so often.
func (p *Pool) SetSteps(nodesPerAgent float64) {
	if p.fine {
		p.setStep(fineStep)
		return
	}
	p.setStep(min(max(loneStep/math.Sqrt(nodesPerAgent), finestStep), float64(p.nodes)*nodeSlack))
}

// SetFine comes before SetSteps. It is for nodes that keep their watts for long, and so should not have uneven parts of the spare ones.
func (p *Pool) SetFine(fine bool) { p.fine = fine }

func (p *Pool) setStep(step float64) {
	p.step = step
	p.line, p.offLine = p.lineAt(p.level), true
	for _, inner := range p.inner {
		inner.setStep(min(step, max(float64(inner.nodes)*nodeSlack, finestStep)))
	}
}

// Set changes the node's need, and its share with it.
func (s Seat) Set(to Need) {
	p, n := s.pool, &s.pool.needs[s.index]
	old, most := *n, min(to.Most, to.Span)
	span := to.Span + power.Watts(to.Extra*float32(to.Span))
	want := min(max(to.Want, 0), most, span) // the rest of it would come all at once, at the end of its tier
	n.span, n.tier = int32(span), water.TierOf(to.Priority)
	n.want, n.peak, n.most = int32(want), int32(min(max(to.Peak, to.Want, 0), most)), int32(most)
	n.least = int32(min(max(to.Least, 0), most))
	if n.keeps = 0; n.tier == water.TierLow && n.least == 0 {
		n.keeps = uint8(min(max(to.Keeps, 0), 1) * math.MaxUint8)
	}
	n.share = p.line.share(n)
	if *n == old {
		return
	}
	p.histogram.count(&old, -1)
	p.histogram.count(n, 1)
	p.taken += power.Watts(n.share - old.share)
	p.touch(power.Watts(n.span-old.span), to.Span)
	p.noteDrift(n.driftFrom(&old))
}

// Share returns what the node should have.
func (s Seat) Share() power.Watts { return power.Watts(s.pool.needs[s.index].share) }

// SetBudget sets the most that the pool's nodes should have together.
func (p *Pool) SetBudget(budget power.Watts) {
	if budget != p.budget {
		if change := budget - p.budget; !p.shared { // the outer curve has this one up to its budget
			p.outer.noteDrift(Drift{AtLevel: change, Anywhere: max(change, -change)})
		}
		p.budget, p.waitUntil = budget, 0
		p.touch(0, 0)
	}
}

// SetRoot says whether the budget is a share that the root would change if the pool wanted more or
// less, and if so the level at which the root gave it. The curve of such a pool is not in the outer one's.
func (p *Pool) SetRoot(shared bool, root water.Level) {
	if shared != p.shared {
		p.shared, p.waitUntil = shared, 0
		p.touch(0, 0)
		p.outer.noteDrift(Drift{Anywhere: p.budget})
	}
	p.root, p.levelStale = root, p.levelStale || root != p.root
}

// Shared returns what SetRoot last said.
func (p *Pool) Shared() bool { return p.shared }

// SetInertia lets nodes skip small changes. It applies to a node from when its need is next set or
// the level changes.
func (p *Pool) SetInertia(inertia Inertia) {
	if inertia == p.line.inertia {
		return
	}
	p.line.inertia, p.offLine = inertia, true
	// While nodes skipped changes, no level may have used the whole budget.
	p.levelStale = p.levelStale || inertia == Inertia{}
	for _, inner := range p.inner {
		inner.SetInertia(inertia)
	}
}

// touch notes a change in the pool and all around it.
func (p *Pool) touch(spans, span power.Watts) {
	for ; p != nil; p = p.outer {
		p.spans, p.widest = p.spans+spans, max(p.widest, span)
		p.levelStale, p.curveStale = true, true
		p.version++
	}
}

// Version changes whenever the Curve may have.
func (p *Pool) Version() uint64 { return p.version }

// Level returns the level that was last poured.
func (p *Pool) Level() water.Level { return p.level }

// Binds returns the level at which an inner pool's budget holds its nodes back, or the Top if it does not.
// That may be above the outer pool's level, whose budget is often cut to just what this one can take.
func (p *Pool) Binds() water.Level {
	switch {
	case p.outer == nil:
		return water.Top
	case p.level < p.ceiling:
		return min(p.level, water.Top)
	case p.shared: // its budget follows its wants
		return water.Top
	}
	return p.Curve().Passes(p.budget)
}

// Slack returns the watts that the pool may leave unused.
func (p *Pool) Slack() power.Watts { return part(p.spans, nodeSlack) }

// Taken returns the sum of the shares at a level.
func (p *Pool) Taken(l water.Level) power.Watts {
	total := p.taken
	if l != p.level {
		line := p.lineAt(l)
		for _, some := range p.movedBy(&line) {
			for i := range some {
				total += power.Watts(line.share(&some[i]) - some[i].share)
			}
		}
	}
	for _, inner := range p.inner {
		total += min(inner.Taken(l), inner.budget)
	}
	return total
}

// moveTo calls changed for each node whose share changes.
func (p *Pool) moveTo(l water.Level, changed func(place int)) {
	line := p.lineAt(l)
	if l == p.level && line == p.line {
		return
	}
	moved := p.movedBy(&line)
	p.level, p.line, p.offLine = l, line, line.inertia != Inertia{}
	for _, some := range moved {
		for i := range some {
			n := &some[i]
			if share := line.share(n); share != n.share {
				p.taken, n.share = p.taken+power.Watts(share-n.share), share
				changed(int(n.place))
			}
		}
	}
}

// movedBy returns the needs whose shares may be others at a line, in up to two runs.
func (p *Pool) movedBy(line *waterline) [2][]need {
	from, until, known := p.line.turnsTo(line)
	if !known || p.offLine {
		return [2][]need{p.needs}
	}
	before := func(dither uint16) int {
		switch { // a circuit's nodes are neighbours, so most circuits have none that moves
		case dither <= p.turns[0]:
			return 0
		case dither > p.turns[1]:
			return len(p.needs)
		}
		return sort.Search(len(p.needs), func(i int) bool { return p.needs[i].dither >= dither })
	}
	if from > until { // the turns wrap around
		return [2][]need{p.needs[:before(until)], p.needs[before(from):]}
	}
	return [2][]need{p.needs[before(from):before(until)]}
}
