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

	// Synchronous says that its job advances at its slowest node's pace, and so is judged as one node.
	Synchronous bool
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

type standing struct {
	bound     float32
	span, job int32
}

// Gauge samples some nodes, which its owner keeps up to date. It is not safe for concurrent use.
type Gauge struct {
	rule    *Rule
	nodes   []*Node
	solver  *ideal.Solver
	lowered []power.Watts
	jobs    []jobSums // by job, as of the last solution; only synchronous jobs are summed
}

type jobSums struct{ ideal, bound, nodes float64 }

// NewGauge takes the nodes in the order of the rule's sheets.
func (r *Rule) NewGauge(nodes []*Node) *Gauge {
	inner := make([]*ideal.Node, len(nodes))
	for i, n := range nodes {
		inner[i] = &n.Node
	}
	return &Gauge{rule: r, nodes: nodes, solver: ideal.New(r.wiring, inner), lowered: make([]power.Watts, len(r.shares))}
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
	g.solver.Solve(g.lowered)
	g.sumJobs()
	for i, n := range g.nodes {
		if ideal, _ := g.judged(n); first || ideal < t.lowest[i].lowered {
			t.lowest[i].lowered = ideal
		}
	}
	g.solver.SolveAgain(limits)
	if len(g.jobs) > 0 {
		g.sumJobs()
	}
	for i, n := range g.nodes {
		if ideal, _ := g.judged(n); first || ideal < t.lowest[i].whole {
			t.lowest[i].whole = ideal
		}
	}
	t.cap = limits[0]
	if t.samples++; t.Full() {
		t.last = make([]standing, len(g.nodes))
		for i, n := range g.nodes {
			_, bound := g.judged(n)
			t.last[i] = standing{bound, n.Span, n.Job}
		}
	}
}

// sumJobs adds up each synchronous job.
func (g *Gauge) sumJobs() {
	clear(g.jobs)
	for _, n := range g.nodes {
		if !n.Synchronous {
			continue
		}
		for len(g.jobs) <= int(n.Job) {
			g.jobs = append(g.jobs, jobSums{})
		}
		job := &g.jobs[n.Job]
		job.ideal, job.bound, job.nodes = job.ideal+n.Ideal, job.bound+float64(n.Bound), job.nodes+1
	}
}

// judged returns the ideal and the bound by which a node is judged. Each node of a synchronous job
// has the job's means, so that together they are owed what one node with their sums would be.
func (g *Gauge) judged(n *Node) (ideal, bound float32) {
	if n.Synchronous {
		job := &g.jobs[n.Job]
		return float32(job.ideal / job.nodes), float32(job.bound / job.nodes)
	}
	return float32(n.Ideal), float32(n.Bound)
}

// Full reports whether the tick has all its samples.
func (t *Tick) Full() bool { return t.samples == SamplesPerTick }
