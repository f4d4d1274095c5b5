// Package train teaches the estimator's networks. The same plan gives the same weights, on any number of cores.
//
// A setting decides what the sensor shows next, and in a synchronous job what the other nodes demand. So a network is
// trained in a closed loop, on drawn exercises: first to imitate the true demand, and then to lose as little as it can.
package train

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"wattlease/internal/policy/estimate"
)

// Plan says how to train one network.
type Plan struct {
	Seed        uint64  `default:"1" help:"Decides everything that is drawn."`
	Rounds      int     `default:"10" help:"Of imitating the true demand."`
	Generations int     `default:"400" help:"Of evolving on the loss."`
	Exercises   int     `default:"256" help:"In each generation."`
	Spread      float64 `default:"0.02" help:"How far a trial moves each weight."`
	Rate        float64 `default:"0.004" help:"How far a generation may move each weight."`
}

// Progress is called from time to time, with the network so far.
type Progress func(stage string, step int, n *estimate.Network) error

// Run trains the network of a class of devices. It goes on from a network, unless that is nil.
func (p Plan) Run(class int, network *estimate.Network, done Progress) error {
	rng := rand.New(rand.NewPCG(p.Seed, uint64(class)))
	if network == nil {
		network = newNetwork(rng)
		if err := imitate(network, class, p.Rounds, rng, done); err != nil {
			return err
		}
	}
	return p.evolve(network, class, rng, done)
}

// Examine returns a network's mean loss on exercises that are always the same: those with no synchronous job, and the rest.
func Examine(network *estimate.Network, class, exercises int) (plain, synchronous float64) {
	var sums, counts [2]float64
	type result struct {
		kind int
		loss float64
	}
	for _, r := range inParallel(exercises, func(i int) (r result) {
		x := newExercise(class, uint64(i))
		if r.loss = x.newPlay(network).finish().loss(); x.Synchronous() {
			r.kind = 1
		}
		return r
	}) {
		sums[r.kind], counts[r.kind] = sums[r.kind]+r.loss, counts[r.kind]+1
	}
	return sums[0] / counts[0], sums[1] / counts[1]
}

func newNetwork(rng *rand.Rand) *estimate.Network {
	n := new(estimate.Network)
	spreads := [...]float64{math.Sqrt(2.0 / estimate.Features), math.Sqrt(2.0 / estimate.Width), 0.05}
	for i, layer := range n.Layers() {
		for k := range layer {
			layer[k] = float32(spreads[i] * rng.NormFloat64())
		}
	}
	return n
}

// inParallel returns the results of so many tasks, in order.
func inParallel[T any](count int, task func(i int) T) []T {
	results := make([]T, count)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				results[i] = task(i)
			}
		})
	}
	workers.Wait()
	return results
}

// sum adds the other slopes to the first, and returns it.
func sum(slopes []*estimate.Network) *estimate.Network {
	for _, slope := range slopes[1:] {
		for k, v := range slope {
			slopes[0][k] += v
		}
	}
	return slopes[0]
}

// adam moves weights down their slopes by Adam's method.
type adam struct {
	mean, square estimate.Network // of each weight's recent slopes
	updates      float64
}

// descend also shrinks each weight, by decay times the rate.
func (a *adam) descend(network, slope *estimate.Network, rate, decay float64) {
	const meanKept, squareKept = 0.9, 0.995
	a.updates++
	step := float32(rate * math.Sqrt(1-math.Pow(squareKept, a.updates)) / (1 - math.Pow(meanKept, a.updates)))
	for k, s := range slope {
		a.mean[k] += (1 - meanKept) * (s - a.mean[k])
		a.square[k] += (1 - squareKept) * (s*s - a.square[k])
		network[k] -= step*a.mean[k]/(float32(math.Sqrt(float64(a.square[k])))+1e-6) + float32(rate*decay)*network[k]
	}
}
