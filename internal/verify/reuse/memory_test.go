package reuse

import (
	"math/rand/v2"
	"testing"
)

func TestMemoryHasTheLowestOfItsLastTicks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, length := range []int{1, 2, 7} {
		var m memory
		var all []ideals
		for range 50 {
			all = append(all, ideals{random.Float32(), random.Float32(), random.Float32()})
			want := all[len(all)-1]
			full := m.add([]ideals{want}, length)
			for _, earlier := range all[max(len(all)-length, 0):] {
				want = want.min(earlier)
			}
			if got := m.lowest(0); got != want || full != (len(all) >= length) {
				t.Fatalf("of %d ticks in %d: got %v and %v, want %v", length, len(all), got, full, want)
			}
		}
	}
}
