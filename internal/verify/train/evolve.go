package train

import (
	"math"
	"math/rand/v2"

	"wattlease/internal/policy/estimate"
)

// pairsPerExercise is how many pairs of networks share one exercise, which takes a while to draw.
const pairsPerExercise = 2

// evolve improves a network on the loss itself, by an evolution strategy. Each trial moves all weights a little, one way and
// the opposite, and plays one exercise with both. The weights then follow the moves that lost less. So the network learns when
// a margin pays for what it shows, when moving watts is too slow to pay, and what one slow node costs its job.
func (p Plan) evolve(network *estimate.Network, class int, rng *rand.Rand, done Progress) error {
	var optimizer adam
	for generation := range p.Generations {
		seed := rng.Uint64()
		slopes := inParallel(p.Exercises, func(i int) *estimate.Network { return p.try(network, newExercise(class, seed+uint64(i)), class) })
		left := 1 - float64(generation)/float64(p.Generations)
		optimizer.descend(network, sum(slopes), p.Rate*min(1, 0.05+1.5*left), 0)
		if generation%40 == 39 || generation == p.Generations-1 {
			if err := done("evolving", generation+1, network); err != nil {
				return err
			}
		}
	}
	return nil
}

// try returns one exercise's estimate of the loss's slope against each weight.
func (p Plan) try(network *estimate.Network, x *exercise, class int) *estimate.Network {
	rng, slope := rand.New(rand.NewPCG(x.seed, 3)), new(estimate.Network)
	var move, up, down estimate.Network
	for range pairsPerExercise {
		for k, weight := range network {
			move[k] = float32(rng.NormFloat64())
			up[k], down[k] = weight+float32(p.Spread)*move[k], weight-float32(p.Spread)*move[k]
		}
		// A few exercises differ by far more than the rest, mostly by chance, and would drown them.
		usual := 0.15 * float64(int(1)<<class)
		worse := float32(math.Asinh((x.newPlay(&up).finish().loss() - x.newPlay(&down).finish().loss()) / usual))
		for k := range slope {
			slope[k] += worse * move[k]
		}
	}
	return slope
}
