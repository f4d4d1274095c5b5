package estimate

import (
	"math/rand/v2"
	"testing"
)

func TestARerunGivesWhatAFreshRunWould(t *testing.T) {
	r, network := rand.New(rand.NewPCG(1, 1)), &trained()[1]
	var fresh, again Activations
	first := network.atZero()
	for range mostReruns {
		features := someFeatures(r)
		network.Run(&features, new(Memory), &fresh)
		network.rerun(&first, new([Inputs]float32), &features, new(Memory), &again)
		for k, want := range fresh.Out {
			if abs(again.Out[k]-want) > 1e-3 {
				t.Fatalf("output %d is %v, want %v", k, again.Out[k], want)
			}
		}
	}
}

func TestAnInputThatCreepsIsFollowed(t *testing.T) {
	var last lastRun
	var features [Features]float32
	skipped := 0
	for range mostReruns {
		for i := range features {
			features[i] += 1.0 / mostReruns
		}
		last.repeat(0, &features, new(Memory), new(Activations))
		for i, want := range features {
			off := last.in[i] - want
			if skipped += int(is(off != 0)); off*off > trainedSlacks()[0][i] {
				t.Fatalf("input %d is taken for %v, and is %v", i, last.in[i], want)
			}
		}
	}
	if skipped < mostReruns*Features/2 {
		t.Errorf("only %d rows were skipped", skipped)
	}
}

func TestAJobOfMixedDevicesGoesOnFromNoOtherNetworksSums(t *testing.T) {
	var mixed, alone lastRun
	features := someFeatures(rand.New(rand.NewPCG(1, 1)))
	mixed.repeat(0, &features, new(Memory), new(Activations))
	mixed.repeat(1, &features, new(Memory), new(Activations))
	if alone.repeat(1, &features, new(Memory), new(Activations)); mixed.sums != alone.sums {
		t.Errorf("the sums are %v, want %v", mixed.sums, alone.sums)
	}
}
