package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// handovers leaves out those that would cover a machine with watts that are stuck, or with most of the rest.
// Such a reserve might wait for room for good, and hold up later floors. The others are asked for again in a second.
func (l *leader) handovers(now clock.Time) []state.Handover {
	taken := map[*offers.Limit]power.Watts{}
	return slices.DeleteFunc(l.agents.Handovers(now), func(h state.Handover) bool {
		n := l.state.Node(h.Node)
		more, _ := l.state.CoverNeeds(n)
		if more == 0 || !n.IsSuccessor(h.ID) {
			return false
		}
		limits := []*offers.Limit{l.books.Cap()}
		for c := range n.Circuit.Outward() {
			limits = append(limits, l.books.Circuit(c))
		}
		if slices.ContainsFunc(limits, func(c *offers.Limit) bool { return 2*(taken[c]+more) > c.Headroom()-c.Stuck.Sum() }) {
			return true
		}
		for _, c := range limits {
			taken[c] += more
		}
		return false
	})
}
