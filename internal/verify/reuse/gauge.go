package reuse

import (
	"wattlease/internal/base/power"
	"wattlease/internal/verify/ideal"
)

// Machine stands for the whole machine where a job's number is expected.
const Machine = -1

// Node is one node at one instant.
type Node struct {
	ideal.Node
	Bound int32
	Job   int32 // from 0, or -1 on a node that has none
}

// Draw is the node's demand, up to its bound.
func (n *Node) Draw() float64 { return float64(min(n.Demand, n.Bound)) }

// Tick sums up the samples of one TickPeriod. Its zero value has none yet.
type Tick struct {
	cap     power.Watts // at the last sample
	lowest  []ideals    // by node, over all the samples
	last    []standing  // by node, at the last sample
	samples int
}

// ideals are a node's ideal, and what that would be with every limit lowered by its allowance.
type ideals struct{ whole, lowered float32 }

type standing struct{ bound, span, job int32 }

// Gauge samples some nodes, which its owner keeps up to date. It is not safe for concurrent use.
type Gauge struct {
	rule    *Rule
	nodes   []*Node
	solver  *ideal.Solver
	lowered []power.Watts
}

// NewGauge takes the nodes in the order of the rule's sheets.
func (r *Rule) NewGauge(nodes []*Node) *Gauge {
	inner := make([]*ideal.Node, len(nodes))
	for i, n := range nodes {
		inner[i] = &n.Node
	}
	return &Gauge{r, nodes, ideal.New(r.wiring, inner), make([]power.Watts, len(r.shares))}
}

// Solve sets every node's Ideal. limits holds the cap, and then each circuit's limit.
func (g *Gauge) Solve(limits []power.Watts) { g.solver.Solve(limits) }

// Sample does what Solve does, and adds the instant to a tick.
func (g *Gauge) Sample(limits []power.Watts, t *Tick) {
	first := t.samples == 0
	if first {
		t.lowest = make([]ideals, len(g.nodes))
	}
	for c, limit := range limits {
		g.lowered[c] = g.rule.lower(c, limit)
	}
	g.Solve(g.lowered)
	for i, n := range g.nodes {
		if low := &t.lowest[i].lowered; first || float32(n.Ideal) < *low {
			*low = float32(n.Ideal)
		}
	}
	g.Solve(limits)
	for i, n := range g.nodes {
		if low := &t.lowest[i].whole; first || float32(n.Ideal) < *low {
			*low = float32(n.Ideal)
		}
	}
	t.cap = limits[0]
	if t.samples++; t.Full() {
		t.last = make([]standing, len(g.nodes))
		for i, n := range g.nodes {
			t.last[i] = standing{n.Bound, n.Span, n.Job}
		}
	}
}

// Full reports whether the tick has all its samples.
func (t *Tick) Full() bool { return t.samples == SamplesPerTick }
