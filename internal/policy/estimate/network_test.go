package estimate

import (
	"math/rand/v2"
	"testing"
)

func randomBlock(random *rand.Rand) (b block) {
	for k := range b {
		b[k] = 2*random.Float32() - 1
	}
	return b
}

func BenchmarkANodesNetwork(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var blocks [256]block
	for i := range blocks {
		blocks[i] = randomBlock(random)
	}
	var memory block
	for i := uint8(0); b.Loop(); i++ {
		policies()[quick].node.run(&blocks[i], &blocks[i+1], &memory, 12, 15, &blocks[i+2], &blocks[i+3])
	}
}

// Otherwise a seed would not replay on another processor.
func TestALayersSumsAreTheSameInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, p := range policies() {
		for _, n := range []*network{&p.node, &p.job} {
			for range 100 {
				inputs := make([]float64, len(n[0].weights[0]))
				for i := range inputs {
					inputs[i] = toGrain(3*random.Float64() - 1.5)
				}
				for i := range n {
					var sums [width]float64
					n[i].weigh(&sums, inputs)
					for unit, sum := range sums {
						for _, k := range random.Perm(len(inputs)) {
							sum -= inputs[k] * n[i].weights[unit][k]
						}
						if sum != 0 {
							t.Fatalf("unit %d in layer %d of %s is off by %g", unit, i, p.name, sum)
						}
					}
					inputs = inputs[:width]
					n[i].rectify(inputs, &sums)
				}
			}
		}
	}
}
