package train

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"wattlease/internal/policy/estimate"
)

func shipped(t testing.TB, class int) *estimate.Network {
	t.Helper()
	data, err := os.ReadFile("../../policy/estimate/weights/" + estimate.Classes[class])
	if err != nil {
		t.Fatal(err)
	}
	network := new(estimate.Network)
	if _, err := binary.Decode(data, binary.LittleEndian, network[:]); err != nil {
		t.Fatal(err)
	}
	return network
}

func TestTrainingRepeatsOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var results [2]*estimate.Network
	for i := range results {
		runtime.GOMAXPROCS(1 + 2*i)
		results[i] = shipped(t, 2)
		plan := Plan{Seed: 1, Rounds: 2, Exercises: 5, Updates: 3, Rate: 0.01}
		if err := plan.Run(2, results[i], func(int, float64, *estimate.Network) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if *results[0] != *results[1] || *results[0] == *shipped(t, 2) {
		t.Error("the weights differ between the runs, or did not move")
	}
}

// A change to the evidence that the weights were not trained for shows here.
func TestTheShippedNetworksLoseLessThanUntrainedOnes(t *testing.T) {
	for class, name := range estimate.Classes {
		trained, _ := Examine(shipped(t, class), class, 40)
		untrained, _ := Examine(newNetwork(rand.New(rand.NewPCG(1, 1))), class, 40)
		if trained > 0.8*untrained {
			t.Errorf("%s loses %.2f%%, and an untrained network %.2f%%", name, trained, untrained)
		}
	}
}
