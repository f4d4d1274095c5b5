package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachItemIsExpectedTwoTurnsAhead(t *testing.T) {
	for _, c := range []struct{ items, want []int }{{nil, nil}, {[]int{1}, []int{-1, 1}}, {[]int{1, 2, 3, 4}, []int{-1, -2, -3, 1, -4, 2, 3, 4}}} {
		var got []int
		for item := range Ahead(c.items, func(item int) { got = append(got, -item) }) {
			got = append(got, item)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("expected and yielded in the order %v, want %v", got, c.want)
		}
	}
}

// BenchmarkFloor is the least that it costs to look at a node whose state is in main memory. An agent's and a member's are about this large.
func BenchmarkFloor(b *testing.B) {
	nodes := make([][2560]byte, 400_000)
	for i := range nodes {
		nodes[i][0] = 1 // or all would share one page of zeros
	}
	for b.Loop() {
		Warm(&nodes[rand.N(len(nodes))])
	}
}
