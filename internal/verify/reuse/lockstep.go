package reuse

import (
	"slices"

	"wattlease/internal/base/power"
)

// paceLead is the part of its range by which a node in lockstep may be set above its job's slowest.
const paceLead = 0.02

// assumeLockstep has each job with that hint demand only what keeps up with its nodes that a circuit holds lowest.
func (g *Gauge) assumeLockstep(limits []power.Watts) {
	if len(limits) == 1 || !slices.ContainsFunc(g.nodes, func(n *Node) bool { return n.Lockstep }) {
		return
	}
	type part struct{ job, hall int32 }
	depths := map[part]float64{}
	g.solver.Solve(limits)
	for _, n := range g.nodes {
		if n.Lockstep && n.ByCircuit {
			depth := (n.Ideal - float64(n.Lowest)) / float64(n.Span)
			if lowest, held := depths[part{n.Job, n.Hall}]; !held || depth < lowest {
				depths[part{n.Job, n.Hall}] = depth
			}
		}
	}
	for _, n := range g.nodes {
		if depth, held := depths[part{n.Job, n.Hall}]; held {
			paced := n.Lowest + int32((depth+paceLead)*float64(n.Span))
			n.pace = max(float64(n.Lowest)+depth*float64(n.Span), float64(max(n.Floor, n.Min)))
			g.assume(n, n.Floor, min(n.Demand, max(paced, n.Floor, n.Min)))
		}
	}
}
