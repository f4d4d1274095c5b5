package baseline

import (
	"slices"

	"wattlease/internal/base/power"
)

// breaker limits some nodes: it is the cap, a circuit, or one group's part of either. In a
// list of breakers, each comes before those around it.
type breaker struct {
	circuit int   // its number in the wiring
	nodes   []int // indexes into the group's nodes
	limit   power.Watts
}

// group is some consecutive nodes that divide their own watts.
type group struct {
	nodes    []node
	breakers []breaker
}

// newGroup takes the nodes from an index on, and gives them their part of each circuit.
func (p *play) newGroup(first, count int) group {
	g, parts := group{nodes: p.nodes[first:min(first+count, len(p.nodes))]}, map[int][]int{}
	for i := range g.nodes {
		for circuit := range p.wiring.Around(first + i + 1) {
			parts[circuit] = append(parts[circuit], i)
		}
	}
	for _, circuit := range slices.Backward(p.wiring.Inward) {
		if parts[circuit] != nil {
			g.breakers = append(g.breakers, breaker{circuit: circuit, nodes: parts[circuit]})
		}
	}
	return g
}

// breakerOf returns the machine's breaker for the cap or a circuit.
func (p *play) breakerOf(circuit int) *breaker {
	return &p.whole.breakers[slices.IndexFunc(p.whole.breakers, func(b breaker) bool { return b.circuit == circuit })]
}

func (g *group) sum(b *breaker, of func(*node) power.Watts) (total power.Watts) {
	for _, i := range b.nodes {
		total += of(&g.nodes[i])
	}
	return total
}

// setBudgets gives each group, of the cap and of every circuit, what its nodes' targets take.
// What a limit has to spare is shared by the number of nodes.
func (p *play) setBudgets() {
	target := func(n *node) power.Watts { return n.target }
	spare, nodes := make([]power.Watts, len(p.whole.breakers)), make([]power.Watts, len(p.whole.breakers))
	for _, b := range p.whole.breakers {
		spare[b.circuit], nodes[b.circuit] = b.limit-p.whole.sum(&b, target), power.Watts(len(b.nodes))
	}
	for _, g := range p.groups {
		for i := range g.breakers {
			b := &g.breakers[i]
			b.limit = g.sum(b, target) + spare[b.circuit]*power.Watts(len(b.nodes))/nodes[b.circuit]
		}
	}
}
