package cache

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABatchIsFetchedPartByPartBeforeItIsYielded(t *testing.T) {
	type event struct {
		item int
		what Part
	}
	const yielded = Lists + 1
	for _, batches := range [][]int{nil, {1}, {batchSize}, {batchSize, batchSize, 3}} {
		var items []int
		var got, want []event
		for _, size := range batches {
			for what := range yielded + 1 {
				for i := range size {
					want = append(want, event{len(items) + i, what})
				}
			}
			for range size {
				items = append(items, len(items))
			}
		}
		for item := range Ahead(items, func(item int, part Part) { got = append(got, event{item, part}) }) {
			got = append(got, event{item, yielded})
		}
		if !slices.Equal(got, want) {
			t.Errorf("fetched and yielded in the order %v, want %v", got, want)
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
