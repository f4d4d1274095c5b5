package estimate

import "wattlease/internal/base/clock"

// On a slow device each raise takes a lap to land and to be read. The networks creep up from their first guess at a new job,
// which can take five laps. So a node whose job has drawn all that it was given is kept well ahead of its setting.

const (
	// strideFrom is the least setting that earns a stride. Streams of light jobs would strand watts under a lower one.
	strideFrom = 0.4
	// startLaps bounds a start. A node that is pinned for longer is held back by the level, and no reading would end its stride.
	startLaps = 4
)

// followStart takes in a reading. A start lasts until the node is free in a window that its job has filled.
func (n *Node) followStart(r *reading) {
	unannounced := n.job.key == 0
	switch filled := n.device.window + is(unannounced)*n.device.sample/2; {
	case unannounced && r.draw < idleDraw:
		n.started = r.at
	case r.pinned == 0 && seconds(r.at.Sub(n.started)) >= filled:
		n.started = 0
	}
}

// stride returns the least want of a node whose job is starting. A parallel job gains nothing by it once some of its nodes wait.
func (n *Node) stride(now clock.Time) float32 {
	d, j, r := &n.device, n.job, &n.last
	starting := d.slow && n.timing.HasTimer() && n.started != 0 && seconds(now.Sub(n.started)) <= startLaps*d.lap
	if !starting || r.at <= n.began || r.pinned == 0 || r.bound < strideFrom || j.key != 0 && j.all[toldPinned] < 0.9 {
		return 0
	}
	return min(r.bound*1.4, 1)
}
