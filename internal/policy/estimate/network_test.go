package estimate

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// someFeatures returns features of which about a third are zero, as in a run.
func someFeatures(r *rand.Rand) (f [Features]float32) {
	for i := range f {
		f[i] = is(r.IntN(3) > 0) * (r.Float32() - 0.3)
	}
	return f
}

func TestEveryProcessorGivesTheSameSums(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	draw := func(count int) (values []float32) {
		for range count {
			values = append(values, r.Float32()-0.5)
		}
		return values
	}
	for width := 1; width <= 200; width++ {
		inputs := draw(1 + r.IntN(Inputs))
		matrix, got := draw((len(inputs)+1)*width), draw(width)
		var rows []uint8
		for _, row := range r.Perm(len(inputs))[:r.IntN(len(inputs)+1)] {
			rows = append(rows, uint8(row))
		}
		want := slices.Clone(got)
		for _, row := range rows {
			for k := range want {
				want[k] += float32(inputs[row] * matrix[int(row)*width+k])
			}
		}
		if addRows(got, matrix, inputs, rows); !slices.Equal(got, want) {
			t.Fatalf("%d of %d rows of width %d: %v, want %v", len(rows), len(inputs), width, got, want)
		}
	}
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
