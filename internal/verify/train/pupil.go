package train

import (
	"math/rand/v2"

	"gonum.org/v1/gonum/blas/gonum"

	"wattlease/internal/policy/estimate"
)

// stretch is through how many forecasts the loss is traced back.
const stretch = 32

// pupil works through some courses side by side, a stretch of each at a time, and adds up the slope of their loss.
type pupil struct {
	rng   *rand.Rand
	seats [12]seat
	slope estimate.Network // against each weight
	loss  float64
	count float64 // the weight of the lessons in loss

	activations [stretch]estimate.Activations
	slopes      [stretch][estimate.Outputs]float32
}

// seat is a place in a course.
type seat struct {
	rest   course
	memory estimate.Memory
}

func (p *pupil) study(network *estimate.Network, courses []course) {
	clear(p.slope[:])
	for i := range p.seats {
		s := &p.seats[i]
		for len(s.rest) == 0 {
			*s = seat{rest: courses[p.rng.IntN(len(courses))]}
		}
		lessons := s.rest[:min(stretch, len(s.rest))]
		s.rest = s.rest[len(lessons):]
		p.work(network, lessons, &s.memory)
	}
}

// work goes forward through the lessons, and then back.
func (p *pupil) work(network *estimate.Network, lessons course, memory *estimate.Memory) {
	for i := range lessons {
		network.Run(&lessons[i].Features, memory, &p.activations[i])
		p.loss += float64(judge(&lessons[i], &p.activations[i].Out, p.rng.Float32(), &p.slopes[i]))
		p.count += float64(lessons[i].weight)
	}
	var byMemory estimate.Memory
	for i := len(lessons) - 1; i >= 0; i-- {
		p.back(network, &p.activations[i], &p.slopes[i], &byMemory)
	}
}

// back takes the slope against the memory after one forecast to that against the memory before it.
func (p *pupil) back(network *estimate.Network, a *estimate.Activations, byOut *[estimate.Outputs]float32, byMemory *estimate.Memory) {
	for k, by := range byMemory {
		gate, value := estimate.ForMemory+k, estimate.ForMemory+estimate.Remembered+k
		opened := estimate.Sigmoid(a.Out[gate])
		byOut[gate] = by * (2*estimate.Sigmoid(a.Out[value]) - 1 - a.In[estimate.Features+k]) * sigmoidSlope(a.Out[gate])
		byOut[value] = by * opened * 2 * sigmoidSlope(a.Out[value])
		byMemory[k] = by * (1 - opened)
	}
	var byHidden [2][estimate.Width]float32
	by, weights, slopes := byOut[:], network.Layers(), p.slope.Layers()
	for i := len(byHidden); i > 0; i-- {
		byIn := byHidden[i-1][:]
		for k, in := range &a.Hidden[i-1] {
			if in > 0 {
				byIn[k] = dot(weights[i][k*len(by):], by)
				math32.Saxpy(len(by), in, by, 1, slopes[i][k*len(by):], 1)
			}
		}
		math32.Saxpy(len(by), 1, by, 1, slopes[i][len(byIn)*len(by):], 1)
		by = byIn
	}
	math32.Sger(len(a.In), len(by), 1, a.In[:], 1, by, 1, slopes[0], len(by))
	math32.Saxpy(len(by), 1, by, 1, slopes[0][len(a.In)*len(by):], 1)
	for k := range byMemory {
		byMemory[k] += dot(weights[0][(estimate.Features+k)*len(by):], by)
	}
}

var math32 gonum.Implementation

// dot adds in a fixed order. The library's order follows the addresses, which would make no two trainings alike.
func dot(x, y []float32) float32 {
	var even, odd float32
	for i := 0; i+1 < len(y); i += 2 {
		even, odd = even+x[i]*y[i], odd+x[i+1]*y[i+1]
	}
	if last := len(y) - 1; last%2 == 0 {
		even += x[last] * y[last]
	}
	return even + odd
}
