package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestMixedSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstMixedSeed); seed < FirstMixedSeed+24; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := Run(seed, Trace{}); failure != nil {
				t.Errorf("go run ./cmd/simulate replay %d (%s): %v", seed, strings.Join(FeaturesOf(seed), ", "), failure)
			}
		})
	}
}

func TestEveryTwoFeaturesMeetInAThousandSeeds(t *testing.T) {
	t.Parallel()
	names, met := []string{"site"}, map[[2]string]bool{}
	for _, f := range features {
		if slices.Contains(names, f.name) {
			t.Errorf("two features are called %q, so they have the same random numbers", f.name)
		}
		names = append(names, f.name)
	}
	for seed := range uint64(1000) {
		drawn := FeaturesOf(FirstMixedSeed + seed)
		for _, a := range drawn {
			for _, b := range drawn {
				met[[2]string{a, b}] = true
			}
		}
	}
	for _, a := range names {
		for _, b := range names {
			if !met[[2]string{a, b}] {
				t.Errorf("%s never meets %s", a, b)
			}
		}
	}
}

func TestANewFeatureChangesNoOthersDraws(t *testing.T) {
	t.Parallel()
	draws := func(seed uint64, table []feature) (all []string) {
		for _, f := range drawFeatures(seed, table) {
			if f.name != "new" {
				all = append(all, fmt.Sprint(f.name, f.rng.Uint64()))
			}
		}
		return all
	}
	for seed := range uint64(100) {
		before, after := draws(seed, features), draws(seed, slices.Concat([]feature{{name: "new", oneIn: 2}}, features))
		if !slices.Equal(before, after) {
			t.Errorf("seed %d drew %v, and now draws %v", seed, before, after)
		}
	}
}
