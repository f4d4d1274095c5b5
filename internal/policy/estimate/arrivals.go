package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// Nodes that spin at a barrier never read low, but the times at which they reach a dip still tell of their job. If all arrive together, what
// most of them show holds for the rest. And if those that need fewer watts arrive first, the job's pace follows its watts, and they wait for the others.

const (
	// A dip counts once the part mostArrived of a job's nodes are in it. A node's lateness is the mean of up to dipsCompared.
	mostArrived, dipsCompared = 0.9, 64
	// Nodes are abreast if on average they arrive within abreastSamples of their job. More takes jobs that are out of step for such.
	abreastSamples = 0.7
	// Lateness follows size once their likeness is sureOrder times what chance gives, and size explains leastOrder of a sample.
	sureOrder, leastOrder = 3, 0.06
)

// arrivals is what a job's dips have shown.
type arrivals struct {
	compared clock.Time
	dips     float32
	abreast  bool
	bySize   bool // it stays so, since shares that follow the sizes hide it
}

// compareArrivals is called as a node falls into a dip.
func (j *job) compareArrivals(now clock.Time, t datasheet.Timing) {
	a := &j.arrivals
	if j.key == 0 || j.nodes < lookoutEvery || j.dipping < mostArrived*j.nodes || now.Sub(a.compared) < 5*t.Sample {
		return
	}
	a.compared, a.dips = now, min(a.dips+1, dipsCompared)
	ago := func(n *Node) float32 { // in samples
		y := &n.history.rhythm
		return is(y.dipping) * (float32(now.Sub(y.fell))/float32(t.Sample) - 0.5)
	}
	var mean, scatter float32
	for _, n := range j.members {
		mean += ago(n) / j.nodes
	}
	var order likeness
	for _, n := range j.members {
		n.late += (mean - ago(n) - n.late) / a.dips
		scatter += abs(n.late) / j.nodes
		order.add(n.late, n.size)
	}
	a.abreast = scatter < abreastSamples && t.Window > 0 // a sensor of instants knows better than any peer
	a.bySize = a.bySize || order.cosine()*sqrt(j.nodes) > sureOrder && order.cosine()*sqrt(order.ones/j.nodes) > leastOrder
}
