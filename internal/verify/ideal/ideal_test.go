package ideal

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/power"
	_ "wattlease/internal/testutil/fixedseed"
	"wattlease/internal/verify/scenario"
)

// plainIdeal follows the definition: a class rises together until the next node has its demand or the next circuit is full, and
// those who are stopped by that drop out. The minimums rise first, and a node that has one joins in when its class has reached that.
func plainIdeal(nodes []*Node, circuits []scenario.Circuit) []float64 {
	has := make([]float64, len(nodes))
	for i, n := range nodes {
		has[i] = float64(n.Floor)
	}
	for _, class := range fillOrder {
		rising := map[int]climb{}
		for i, n := range nodes {
			goal := min(n.Demand, cmp.Or(n.Max, n.Demand))
			if least := min(goal, n.Min); class == minimums && least > n.Floor {
				rising[i] = climb{goal: float64(least), span: float64(n.Min - n.Floor)}
			} else if n.Class == class && goal > n.Floor {
				rising[i] = climb{float64(goal), float64(n.Span), (has[i] - float64(n.Floor)) / float64(n.Span)}
			}
		}
		riseTogether(has, rising, circuits)
	}
	for i, n := range nodes {
		has[i] = min(has[i], float64(n.Demand))
	}
	return has
}

type climb struct{ goal, span, joins float64 }

func riseTogether(has []float64, rising map[int]climb, circuits []scenario.Circuit) {
	for level := 0.0; len(rising) > 0; {
		step, stopped, speeds := math.Inf(1), []int(nil), make([]float64, len(has))
		for i, c := range rising {
			if c.joins > level+1e-12 {
				if c.joins-level < step {
					step, stopped = c.joins-level, nil
				}
			} else if speeds[i] = c.span; (c.goal-has[i])/c.span < step {
				step, stopped = (c.goal-has[i])/c.span, []int{i + 1}
			}
		}
		for _, c := range circuits {
			room, spans := float64(c.Limit), 0.0
			for _, node := range c.Nodes {
				room, spans = room-has[node-1], spans+speeds[node-1]
			}
			if spans > 0 && max(room, 0)/spans < step {
				step, stopped = max(room, 0)/spans, c.Nodes
			}
		}
		for i, speed := range speeds {
			has[i] += step * speed
		}
		level += step
		for _, node := range stopped {
			delete(rising, node-1)
		}
	}
}

// drawCircuits draws circuits that nest, inside some nodes that need not be neighbours.
func drawCircuits(t *rapid.T, nodes []int, depth int) (circuits []scenario.Circuit) {
	for depth < scenario.MaxDepth && len(nodes) > 0 && rapid.IntRange(0, 2).Draw(t, "another") > 0 {
		size := rapid.IntRange(1, len(nodes)).Draw(t, "size")
		circuits = append(circuits, scenario.Circuit{Nodes: slices.Sorted(slices.Values(nodes[:size]))})
		circuits = append(circuits, drawCircuits(t, nodes[:size], depth+1)...)
		nodes = nodes[size:]
	}
	return circuits
}

func TestSolveAgreesWithThePlainDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]*Node, rapid.IntRange(1, 24).Draw(t, "nodes"))
		var numbers []int
		for i := range nodes {
			nodes[i], numbers = new(Node), append(numbers, i+1)
		}
		circuits := drawCircuits(t, rapid.Permutation(numbers).Draw(t, "places"), 0)
		circuits = rapid.Permutation(circuits).Draw(t, "order")
		wiring, err := scenario.Nest(len(nodes), circuits)
		if err != nil {
			t.Fatal(err)
		}
		solver, all := New(wiring, nodes), append([]scenario.Circuit{{Nodes: numbers}}, circuits...)
		for _, ranged := range []bool{false, true, true, false} { // a solver is used again
			for _, n := range nodes {
				n.Span = rapid.SampledFrom([]int32{1900, 600, 7}).Draw(t, "span")
				n.Floor, n.Demand = 300+rapid.Int32Range(0, n.Span/3).Draw(t, "floor"), 300+n.Span-rapid.Int32Range(0, n.Span).Draw(t, "unwanted")
				n.Class = rapid.SampledFrom(fillOrder[1:]).Draw(t, "class")
				if n.Min, n.Max = 0, 0; ranged && rapid.Bool().Draw(t, "range") {
					n.Min = 300 + rapid.Int32Range(0, n.Span).Draw(t, "min")
					n.Max = rapid.SampledFrom([]int32{0, n.Min, n.Min + n.Span/4}).Draw(t, "max")
				}
			}
			var limits []power.Watts
			for i := range all {
				c, tenths := &all[i], rapid.SampledFrom([]int32{5, 7, 3, 9, 10, 1, 0}).Draw(t, "tenths")
				c.Limit = 0
				for _, node := range c.Nodes {
					c.Limit += power.Watts(300 + nodes[node-1].Span*tenths/10)
				}
				limits = append(limits, c.Limit)
			}
			solver.Solve(limits)
			for i, want := range plainIdeal(nodes, all) {
				if math.Abs(nodes[i].Ideal-want) > 0.01 {
					t.Fatalf("node %d, %+v, should have %v under %+v", i+1, *nodes[i], want, all)
				}
			}
		}
	})
}
