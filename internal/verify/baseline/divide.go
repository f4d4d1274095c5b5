package baseline

import (
	"sort"

	"wattlease/internal/base/power"
)

// divide sets each node's next setting: its floor, then its want by priority,
// and then an equal share of what nobody wants.
func divide(nodes []node, budget, highest power.Watts) {
	for i := range nodes {
		nodes[i].next = nodes[i].floor
	}
	for _, class := range []power.Priority{power.High, power.Normal, power.Low} {
		raiseEqually(nodes, budget, highest, func(n *node) power.Watts {
			if n.class != class {
				return 0
			}
			return n.want
		})
	}
	raiseEqually(nodes, budget, highest, func(*node) power.Watts { return highest })
}

// raiseEqually adds to every node the most that the budget allows, up to its limit.
func raiseEqually(nodes []node, budget, highest power.Watts, limit func(*node) power.Watts) {
	raised := func(n *node, by int) power.Watts { return max(n.next, min(n.next+power.Watts(by), limit(n))) }
	by := sort.Search(int(highest), func(by int) bool {
		return sum(nodes, func(n *node) power.Watts { return raised(n, by+1) }) > budget
	})
	for i := range nodes {
		nodes[i].next = raised(&nodes[i], by)
	}
}

func sum(nodes []node, of func(*node) power.Watts) (total power.Watts) {
	for i := range nodes {
		total += of(&nodes[i])
	}
	return total
}
