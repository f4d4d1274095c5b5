package reuse

import (
	"cmp"
	"math"
	"slices"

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
	// Unhindered is what such a node would demand if it did not wait for the others. At Idle it does no work.
	Unhindered, Idle int32

	// Lockstep says that its job was announced with that hint, which paces the job's nodes in each Hall. Lowest is its lowest setting.
	Lockstep     bool
	Hall, Lowest int32

	// Hung is the node's setting while it hangs, and otherwise 0. Those watts have not been freed.
	Hung int32
	// Due is the ideal by which reuse is judged: a hung node has its setting, one in lockstep keeps its job's pace, and the others share the rest.
	Due float64

	pace float64 // while it is taken to be in lockstep, the watts that keep up with its job; otherwise 0
}

// due returns the node's part of the last solution. The watts by which it may lead its job are owed to nobody.
func (n *Node) due() float64 { return min(n.Ideal, cmp.Or(n.pace, n.Ideal)) }

// Draw is the node's demand, up to its bound.
func (n *Node) Draw() float64 { return float64(min(n.Demand, n.Bound)) }

// Tick sums up the samples of one TickPeriod. Its zero value has none yet.
type Tick struct {
	cap     power.Watts // at the last sample
	lowest  []ideals    // by node, over all the samples
	last    []standing  // by node, at the last sample
	samples int
}

// ideals are what a node is due, what that would be with every limit lowered by its allowance,
// and what that in turn would be if no node waited. The last is 0 unless its job is synchronous.
type ideals struct{ whole, lowered, unhindered float32 }

func (x ideals) min(y ideals) ideals {
	return ideals{min(x.whole, y.whole), min(x.lowered, y.lowered), min(x.unhindered, y.unhindered)}
}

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
	jobs    []jobSums         // by job, as of the last solution; only synchronous jobs are summed
	paces   map[int32]float64 // by job: the share of its full speed to which circuits hold it
	actual  []actual
}

// actual is what a node's fields were before a solution assumed others.
type actual struct {
	node          *Node
	floor, demand int32
}

type jobSums struct{ ideal, bound, nodes float64 }

// NewGauge takes the nodes in the order of the rule's sheets.
func (r *Rule) NewGauge(nodes []*Node) *Gauge {
	inner := make([]*ideal.Node, len(nodes))
	for i, n := range nodes {
		inner[i] = &n.Node
	}
	return &Gauge{rule: r, nodes: nodes, solver: ideal.New(r.wiring, inner), lowered: make([]power.Watts, len(r.shares)), paces: map[int32]float64{}}
}

// Solve sets every node's Ideal. limits holds the cap, and then each circuit's limit.
func (g *Gauge) Solve(limits []power.Watts) { g.solver.Solve(limits) }

// SolveDue sets every node's Ideal and Due.
func (g *Gauge) SolveDue(limits []power.Watts) {
	g.assumeHangs()
	g.assumeLockstep(limits)
	g.solver.Solve(limits)
	g.keepDue(limits)
}

// keepDue takes the last solution for what is due, and then solves as if no node hung or was paced.
func (g *Gauge) keepDue(limits []power.Watts) {
	for _, n := range g.nodes {
		n.Due = n.due()
	}
	if len(g.actual) > 0 {
		g.restore()
		g.solver.Solve(limits)
	}
}

// assume gives a node another floor and demand until restore is called.
func (g *Gauge) assume(n *Node, floor, demand int32) {
	g.actual = append(g.actual, actual{n, n.Floor, n.Demand})
	n.Floor, n.Demand = floor, demand
}

func (g *Gauge) assumeHangs() {
	for _, n := range g.nodes {
		if n.Hung > 0 {
			g.assume(n, n.Hung, n.Hung)
		}
	}
}

func (g *Gauge) restore() {
	for _, a := range slices.Backward(g.actual) {
		a.node.Floor, a.node.Demand, a.node.pace = a.floor, a.demand, 0
	}
	g.actual = g.actual[:0]
}

// Sample does what SolveDue does, and adds the instant to a tick.
func (g *Gauge) Sample(limits []power.Watts, t *Tick) {
	if t.samples == 0 {
		t.lowest = slices.Repeat([]ideals{{math.MaxFloat32, math.MaxFloat32, math.MaxFloat32}}, len(g.nodes))
	}
	for c, limit := range limits {
		g.lowered[c] = g.rule.lower(c, limit)
	}
	g.sampleUnhindered(t)
	g.assumeHangs()
	g.assumeLockstep(limits)
	g.solver.Solve(g.lowered)
	g.sumJobs()
	for i, n := range g.nodes {
		if ideal, _ := g.judged(n); ideal < t.lowest[i].lowered {
			t.lowest[i].lowered = ideal
		}
	}
	g.solver.SolveAgain(limits)
	if len(g.jobs) > 0 {
		g.sumJobs()
	}
	for i, n := range g.nodes {
		if ideal, _ := g.judged(n); ideal < t.lowest[i].whole {
			t.lowest[i].whole = ideal
		}
	}
	g.keepDue(limits)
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
		job.ideal, job.bound, job.nodes = job.ideal+n.due(), job.bound+float64(n.Bound), job.nodes+1
	}
}

// judged returns the ideal and the bound by which a node is judged. Each node of a synchronous job
// has the job's means, so that together they are owed what one node with their sums would be.
func (g *Gauge) judged(n *Node) (ideal, bound float32) {
	if n.Synchronous {
		job := &g.jobs[n.Job]
		return float32(job.ideal / job.nodes), float32(job.bound / job.nodes)
	}
	return float32(n.due()), float32(n.Bound)
}

// Full reports whether the tick has all its samples.
func (t *Tick) Full() bool { return t.samples == SamplesPerTick }
