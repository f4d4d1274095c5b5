package estimate

import "sync"

// A job's nodes have nearly the same evidence, so each forecast goes on from the job's last, and works out only what differs.

const (
	// An input counts as unchanged while its row would move the first layer's sums by a vector shorter than rowSlack. More saves CPU, and makes forecasts worse.
	rowSlack = 0.07
	// Rounding errors add up, so one run in mostReruns starts afresh.
	mostReruns = 256
)

// trainedSlacks has the square of how far each input of each class's network may move, and still count as unchanged.
var trainedSlacks = sync.OnceValue(func() *[len(Classes)][Inputs]float32 {
	var all [len(Classes)][Inputs]float32
	for class := range all {
		for row := range Inputs {
			var squares float32
			for _, weight := range trained()[class].Layers()[0][row*Width:][:Width] {
				squares += float32(weight * weight)
			}
			all[class][row] = rowSlack * rowSlack / squares
		}
	}
	return &all
})

// lastRun is what a job keeps of its last run of a trained network.
type lastRun struct {
	firstLayer
	class, reruns int
}

// repeat is Network.Run for the trained network of a class.
func (l *lastRun) repeat(class int, features *[Features]float32, m *Memory, a *Activations) {
	network := &trained()[class]
	if class != l.class || l.reruns%mostReruns == 0 {
		l.firstLayer = network.atZero()
	}
	l.class, l.reruns = class, l.reruns+1
	network.rerun(&l.firstLayer, &trainedSlacks()[class], features, m, a)
}
