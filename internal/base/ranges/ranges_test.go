package ranges

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func fromBits(mask uint32) Set {
	var numbers []uint32
	for n := range uint32(32) {
		if mask>>n&1 == 1 {
			numbers = append([]uint32{n, n}, numbers...)
		}
	}
	return Of(numbers...)
}

func TestSetsAgreeWithBitmaps(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		x, y := rng.Uint32()>>rng.IntN(33), rng.Uint32()<<rng.IntN(33)
		a, b := fromBits(x), fromBits(y)
		if !slices.Equal(a.Union(b), fromBits(x|y)) || !slices.Equal(a.Common(b), fromBits(x&y)) || !slices.Equal(a.Without(b), fromBits(x&^y)) {
			t.Fatalf("%v and %v give %v, %v and %v", a, b, a.Union(b), a.Common(b), a.Without(b))
		}
		if rare := y & rng.Uint32() & rng.Uint32(); a.Meets(fromBits(rare)) != (x&rare != 0) || a.Meets(b.Without(a)) {
			t.Fatalf("%v meets %v or %v wrongly", a, fromBits(rare), b.Without(a))
		}
		var chunked []uint32
		for chunk := range a.Chunks(5) {
			if !chunk.Valid() || chunk.Size() != min(5, bits.OnesCount32(x)-len(chunked)) {
				t.Fatalf("%v has the chunk %v", a, chunk)
			}
			chunked = slices.AppendSeq(chunked, chunk.All)
		}
		if !slices.Equal(Of(chunked...), a) {
			t.Fatalf("the chunks of %v have %v", a, chunked)
		}
	}
}

func TestScatteredSetsAgreeWithTheirNumbers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func() Set {
		numbers := make([]uint32, rng.IntN(200))
		for i := range numbers {
			numbers[i] = rng.Uint32N(300)
		}
		return Of(numbers...)
	}
	for range 500 {
		a, b := draw(), draw()
		ofB := slices.Collect(b.All)
		onlyA := slices.DeleteFunc(slices.Collect(a.All), func(n uint32) bool { return slices.Contains(ofB, n) })
		both := slices.DeleteFunc(slices.Collect(a.All), func(n uint32) bool { return !slices.Contains(ofB, n) })
		if !slices.Equal(a.Without(b), Of(onlyA...)) || !slices.Equal(a.Common(b), Of(both...)) || !slices.Equal(a.Union(b), Of(append(onlyA, ofB...)...)) {
			t.Fatalf("%v and %v give %v, %v and %v", a, b, a.Union(b), a.Common(b), a.Without(b))
		}
	}
}

func TestListsThatAreNoSets(t *testing.T) {
	for _, s := range []Set{{1}, {2, 2}, {1, 5, 4, 9}} {
		if s.Valid() {
			t.Errorf("%v passes for a set", s)
		}
	}
}
