package allocate

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
)

func TestGroupsGetWhatTheirNodesWouldInAPool(t *testing.T) {
	const size = 200
	needs := []Need{{Priority: power.High, Want: 900}, {Want: 1900}, {Want: 400}, {Priority: power.Low, Want: 1500}}
	var groups Groups
	var nodes []Need
	for i := range needs {
		needs[i].Span, needs[i].Most = 1900, needs[i].Want
		groups.Add(needs[i], size)
		nodes = append(nodes, slices.Repeat(needs[i:i+1], size)...)
	}
	for budget := power.Watts(0); budget < 5000*size; budget += 170 * size {
		share, pooled := groups.Pour(budget), Share(nodes, budget)
		for i, n := range needs {
			var sum power.Watts
			for _, watts := range pooled[i*size:][:size] {
				sum += watts
			}
			if off := share(n) - sum/size; max(off, -off) > 10 {
				t.Errorf("of %v, group %d gets %v a node, and in a pool %v", budget, i, share(n), sum/size)
			}
		}
	}
}
