package estimate

import (
	"math/rand/v2"
	"testing"
)

// someFeatures returns features of which about a third are zero, as in a run.
func someFeatures(r *rand.Rand) (f [Features]float32) {
	for i := range f {
		f[i] = is(r.IntN(3) > 0) * (r.Float32() - 0.3)
	}
	return f
}

func BenchmarkNetwork(b *testing.B) {
	r, network, scratch := rand.New(rand.NewPCG(1, 1)), &trained()[0], new(Activations)
	features := make([][Features]float32, 4096)
	for i := range features {
		features[i] = someFeatures(r)
	}
	var m Memory
	for i := 0; b.Loop(); i++ {
		network.Run(&features[i%len(features)], &m, scratch)
	}
}
