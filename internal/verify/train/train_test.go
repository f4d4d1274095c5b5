package train

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"wattlease/internal/policy/estimate"
)

const slow = 2 // the class that is quickest to simulate

func TestTheSlopeIsThatOfTheLoss(t *testing.T) {
	network := newNetwork(rand.New(rand.NewPCG(1, 1)))
	courses, err := practise(network, slow, 1)
	if err != nil {
		t.Fatal(err)
	}
	work := func() *pupil {
		p := &pupil{rng: rand.New(rand.NewPCG(2, 2))}
		p.work(network, courses[0][10:10+stretch], new(estimate.Memory))
		return p
	}
	slopes := work().slope.Layers()
	for i, weights := range network.Layers() {
		// A small step down the slope of one layer must gain what that slope says.
		square := float64(dot(slopes[i], slopes[i]))
		before, stride := *network, float32(0.05/square)
		math32.Saxpy(len(weights), -stride, slopes[i], 1, weights, 1)
		lower := work().loss
		math32.Saxpy(len(weights), 2*stride, slopes[i], 1, weights, 1)
		if gained := work().loss - lower; math.Abs(gained-0.1) > 0.002 {
			t.Errorf("layer %d: gained %v of 0.1", i, gained)
		}
		*network = before
	}
}

func TestTrainingLearnsAndRepeatsOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var networks [2]estimate.Network
	var losses []float64
	for i := range networks {
		runtime.GOMAXPROCS(1 + i)
		err := Plan{Seed: 1, Rounds: 2, Machines: 2, Updates: 15, Rate: 0.003}.Run(slow, func(_ int, loss float64, n *estimate.Network) error {
			networks[i], losses = *n, append(losses, loss)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if networks[0] != networks[1] || losses[1] > losses[0] {
		t.Errorf("the weights differ, or nothing was learned: the losses were %v", losses)
	}
}
