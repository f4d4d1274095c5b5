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
func divide(nodes []node, budget power.Watts) {
	shares := make([]share, len(nodes))
	for i := range nodes {
		n := &nodes[i]
		shares[i] = share{watts: n.floor, span: n.sheet.Span()}
	}
	fill(nodes, shares, budget, func(n *node) power.Watts { return n.sheet.Max })
	for i := range nodes {
		nodes[i].target = shares[i].watts
	}
}

// afford returns how far each node can be raised towards its target while all that the
// nodes may still draw fits the cap. It is never less than what the node may draw.
func afford(nodes []node, limit power.Watts) []share {
	shares := make([]share, len(nodes))
	for i := range nodes {
		n := &nodes[i]
		shares[i] = share{watts: n.held, span: n.sheet.Span(), most: n.floor}
	}
	raiseEqually(shares, limit)
	fill(nodes, shares, limit, func(n *node) power.Watts { return n.target })
	return shares
}

// share is a node's watts while they are being worked out.
type share struct{ watts, span, most power.Watts }

// fill raises the classes to their wants in turn, and then all nodes, but none past its ceiling.
func fill(nodes []node, shares []share, budget power.Watts, ceiling func(*node) power.Watts) {
	for _, class := range classes {
		for i := range nodes {
			shares[i].most = 0
			if n := &nodes[i]; n.class == class {
				shares[i].most = min(n.want, ceiling(n))
			}
		}
		raiseEqually(shares, budget)
	}
	for i := range nodes {
		shares[i].most = ceiling(&nodes[i])
	}
	raiseEqually(shares, budget)
}

// raiseEqually adds to every share the same part of its span, up to its most, as far as
// the budget allows.
func raiseEqually(shares []share, budget power.Watts) {
	level := sort.Search(levels, func(level int) bool {
		var total power.Watts
		for _, s := range shares {
			total += s.raised(level + 1)
		}
		return total > budget
	})
	for i, s := range shares {
		shares[i].watts = s.raised(level)
	}
}

func (s share) raised(level int) power.Watts {
	return max(s.watts, min(s.watts+s.span*power.Watts(level)/levels, s.most))
}

func sum(nodes []node, of func(*node) power.Watts) (total power.Watts) {
	for i := range nodes {
		total += of(&nodes[i])
	}
	return total
}
