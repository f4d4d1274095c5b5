package cache

import (
	"math/rand/v2"
	"testing"
)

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
