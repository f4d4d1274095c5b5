package baseline

import (
	"sort"

	"wattlease/internal/base/power"
)

// levels is the number of steps in a node's range.
const levels = 1 << 12

var classes = []power.Priority{power.High, power.Normal, power.Low}

// divide sets each node's target: its floor, then its want by priority, and then an equal
// share of what nobody wants.
func (g *group) divide() {
	nodes := g.nodes
	shares := make([]share, len(nodes))
	for i := range nodes {
		n := &nodes[i]
		shares[i] = share{watts: n.floor, span: n.sheet.Span()}
	}
	g.fill(shares, func(n *node) power.Watts { return n.sheet.Max })
	for i := range nodes {
		nodes[i].target = shares[i].watts
	}
}

// afford returns how far each node can be raised towards its target while all that the
// nodes may still draw fits the cap and the circuits. It is never less than what the node may draw.
func (g *group) afford() []share {
	nodes := g.nodes
	shares := make([]share, len(nodes))
	for i := range nodes {
		n := &nodes[i]
		shares[i] = share{watts: n.held, span: n.sheet.Span(), most: n.floor}
	}
	g.raiseEqually(shares)
	g.fill(shares, func(n *node) power.Watts { return n.target })
	return shares
}

// share is a node's watts while they are being worked out.
type share struct{ watts, span, most power.Watts }

// fill raises the classes to their wants in turn, and then all nodes, but none past its ceiling.
func (g *group) fill(shares []share, ceiling func(*node) power.Watts) {
	nodes := g.nodes
	for _, class := range classes {
		for i := range nodes {
			shares[i].most = 0
			if n := &nodes[i]; n.class == class {
				shares[i].most = min(n.want, ceiling(n))
			}
		}
		g.raiseEqually(shares)
	}
	for i := range nodes {
		shares[i].most = ceiling(&nodes[i])
	}
	g.raiseEqually(shares)
}

// raiseEqually adds to every share the same part of its span, up to its most, as far as
// its breakers allow.
func (g *group) raiseEqually(shares []share) {
	for _, b := range g.breakers {
		level := sort.Search(levels, func(level int) bool {
			var total power.Watts
			for _, i := range b.nodes {
				total += shares[i].raised(level + 1)
			}
			return total > b.limit
		})
		for _, i := range b.nodes {
			shares[i].most = shares[i].raised(level)
		}
	}
	for i := range shares {
		shares[i].watts = shares[i].most
	}
}

func (s share) raised(level int) power.Watts {
	return max(s.watts, min(s.watts+s.span*power.Watts(level)/levels, s.most))
}
