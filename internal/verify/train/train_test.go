package train

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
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

var slowWithRoom = flag.Bool("slow.room", false, "also judge the slow network with room, which is expected to fail")

// On slow devices most of the loss is their delays, whatever the network.
func TestTheShippedNetworksLoseLessThanUntrainedOnes(t *testing.T) {
	for class, name := range estimate.Classes {
		for _, room := range []bool{false, true} {
			if room && name == "slow" && !*slowWithRoom {
				continue // see faults/sharing/room-hides-the-slow-network.sh
			}
			trained, _ := examine(shipped(t, class), class, 40, room)
			untrained, _ := examine(newNetwork(rand.New(rand.NewPCG(1, 1))), class, 40, room)
			if trained > [...]float64{0.8, 0.8, 0.95}[class]*untrained {
				t.Errorf("%s loses %.2f%%, and an untrained network %.2f%% (room: %v)", name, trained, untrained, room)
			}
		}
	}
}

// fit returns a network's mean loss on some courses, once their features from the first on have moved up by one place.
func fit(network *estimate.Network, courses []course, first int) float64 {
	p := &pupil{rng: rand.New(rand.NewPCG(1, 1))}
	for _, c := range courses {
		var memory estimate.Memory
		for lessons := range slices.Chunk(slices.Clone(c), stretch) {
			for i := range lessons {
				copy(lessons[i].Features[first+1:], lessons[i].Features[first:])
			}
			p.work(network, lessons, &memory)
		}
	}
	return p.loss / p.count
}

// A change to the evidence that the weights were not trained for shows here.
func TestTheShippedNetworksFitTheEvidenceAsItIs(t *testing.T) {
	for class, name := range estimate.Classes {
		network := shipped(t, class)
		courses := slices.Concat(inParallel(30, func(i int) []course { return newExercise(class, uint64(i)).practise(network) })...)
		asItIs, moved := fit(network, courses, estimate.Features-1), fit(network, courses, estimate.Features/2)
		if asItIs > moved-[...]float64{1, 1, 0.3}[class] { // the slow one heeds fewer of those
			t.Errorf("%s has a loss of %.2f, and of %.2f with half its features out of place", name, asItIs, moved)
		}
	}
}
