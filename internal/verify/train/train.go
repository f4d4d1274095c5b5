// Package train teaches the estimator's networks. The same plan gives the same weights,
// on any number of cores.
//
// A setting decides what the sensor can show next, and in a synchronous job what the other nodes demand.
// So a network must learn from readings that it caused itself.
// Each round lets it play some drawn exercises, and then fits it to the true demands of the latest rounds.
package train

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"wattlease/internal/policy/estimate"
)

// Plan says how to train one network.
type Plan struct {
	Seed      uint64  `default:"1" help:"Decides everything that is drawn."`
	Rounds    int     `default:"10" help:"Of practice and fitting."`
	Exercises int     `default:"1000" help:"Drawn in each round."`
	Updates   int     `default:"2500" help:"Of the weights, in each round."`
	Rate      float64 `default:"0.001" help:"The largest step of a weight."`
}

const (
	pupils     = 4
	roundsKept = 5
)

// Run trains a class's network. It goes on from a network unless that is nil, and calls done after each round.
func (p Plan) Run(class int, network *estimate.Network, done func(round int, loss float64, n *estimate.Network) error) error {
	rng := rand.New(rand.NewPCG(p.Seed, uint64(class)))
	if network == nil {
		network = newNetwork(rng)
	}
	f := newFitter(network, rng)
	var rounds [][]course
	for round := range p.Rounds {
		seed := rng.Uint64()
		courses := slices.Concat(inParallel(p.Exercises, func(i int) []course { return newExercise(class, seed+uint64(i)).practise(network) })...)
		// The first rounds' networks know so little that what they practise is soon of no use.
		rounds = append(rounds[max(len(rounds)-min(roundsKept-1, round/2), 0):], courses)
		all := slices.Concat(rounds...)
		for update := range p.Updates {
			progress := (float64(round) + float64(update)/float64(p.Updates)) / float64(p.Rounds)
			f.update(all, p.Rate*min(1, 200*progress+0.01, 1.5*(1.01-progress)))
		}
		if err := done(round, f.loss(), network); err != nil {
			return err
		}
	}
	return nil
}

func newNetwork(rng *rand.Rand) *estimate.Network {
	n := new(estimate.Network)
	layers := n.Layers()
	for i, l := range []struct {
		inputs, outputs int
		spread          float64
	}{{estimate.Inputs, estimate.Width, 1}, {estimate.Width, estimate.Width, 1}, {estimate.Width, estimate.Outputs, 0.2}} {
		for k := range l.inputs * l.outputs {
			layers[i][k] = float32(l.spread * math.Sqrt(2/float64(l.inputs)) * rng.NormFloat64())
		}
	}
	biases := layers[2][estimate.Width*estimate.Outputs:]
	for k := range estimate.Remembered { // some values start out being kept for long, and some not
		biases[estimate.ForMemory+k] = -float32(k) / 5
	}
	return n
}

// fitter moves a network's weights by Adam's method.
type fitter struct {
	network      *estimate.Network
	pupils       [pupils]pupil
	mean, square estimate.Network // of each weight's recent slopes
	usual        float32          // the recent length of the whole slope
	updates      float64
}

func newFitter(network *estimate.Network, rng *rand.Rand) *fitter {
	f := &fitter{network: network}
	for i := range f.pupils {
		f.pupils[i].rng = rand.New(rand.NewPCG(rng.Uint64(), 0))
	}
	return f
}

func (f *fitter) update(courses []course, rate float64) {
	var all sync.WaitGroup
	for i := range f.pupils {
		all.Go(func() { f.pupils[i].study(f.network, courses) })
	}
	all.Wait()
	slope := f.pupils[0].slope[:]
	for i := 1; i < pupils; i++ {
		math32.Saxpy(len(slope), 1, f.pupils[i].slope[:], 1, slope, 1)
	}
	// A slope that is far steeper than the usual one is cut down to it.
	length := float32(math.Sqrt(float64(dot(slope, slope))))
	if f.updates++; f.updates == 1 {
		f.usual = length
	}
	scale := min(1, 1.5*f.usual/length)
	f.usual += (scale*length - f.usual) / 50
	const meanKept, squareKept, decay = 0.9, 0.995, 0.02
	step := float32(rate * math.Sqrt(1-math.Pow(squareKept, f.updates)) / (1 - math.Pow(meanKept, f.updates)))
	for k, s := range slope {
		s *= scale
		f.mean[k] += (1 - meanKept) * (s - f.mean[k])
		f.square[k] += (1 - squareKept) * (s*s - f.square[k])
		f.network[k] -= step*f.mean[k]/(float32(math.Sqrt(float64(f.square[k])))+1e-6) + float32(rate*decay)*f.network[k]
	}
}

// loss returns the mean since it was last called.
func (f *fitter) loss() float64 {
	var loss, count float64
	for i := range f.pupils {
		p := &f.pupils[i]
		loss, count, p.loss, p.count = loss+p.loss, count+p.count, 0, 0
	}
	return loss / count
}

// Examine returns a network's mean loss on exercises that are always the same: those with no synchronous job, and the rest.
func Examine(network *estimate.Network, class, exercises int) (plain, synchronous float64) {
	return examine(network, class, exercises, true)
}

// examine can leave out the jobs' room, which hides a part of what the network does.
func examine(network *estimate.Network, class, exercises int, room bool) (plain, synchronous float64) {
	var sums, counts [2]float64
	type result struct {
		kind int
		loss float64
	}
	for _, r := range inParallel(exercises, func(i int) (r result) {
		x := newExercise(class, uint64(i))
		p := x.newPlay(network)
		p.enclave.NoRoom = !room
		if r.loss = p.finish().loss(); x.Synchronous() {
			r.kind = 1
		}
		return r
	}) {
		sums[r.kind], counts[r.kind] = sums[r.kind]+r.loss, counts[r.kind]+1
	}
	return sums[0] / counts[0], sums[1] / counts[1]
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
