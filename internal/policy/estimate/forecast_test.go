package estimate

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestAQuantileIsFoundAmongSharpAndDistantModes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var out [Outputs]float32
		var anchors [Anchors]float32
		for k := range anchors {
			anchors[k], out[k], out[2*Anchors+k] = 1.4*r.Float32()-0.2, 8*r.Float32(), 10*r.Float32()-7
		}
		f, chance := Read(&out, &anchors), 0.3+0.5*r.Float32()
		x := f.level(chance)
		if x < 0 || x > 1 || x > rounding && f.Under(x-rounding) > chance || x < 1-rounding && f.Under(x+rounding) < chance {
			t.Fatalf("the demand is under %v with a chance of %v, not %v: %+v", x, f.Under(x), chance, f)
		}
	}
}

func TestExpIsNearTheLibrarys(t *testing.T) {
	for x := float32(-40); x < 80; x += 0.013 {
		if got, want := exp(x), math.Exp(float64(x)); math.Abs(float64(got)/want-1) > 1e-4 {
			t.Fatalf("exp(%v) = %v, want %v", x, got, want)
		}
	}
}
