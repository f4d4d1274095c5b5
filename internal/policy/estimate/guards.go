package estimate

import "wattlease/internal/base/clock"

// These and trial.go are all that overrides the networks. The trainer has them too.

const (
	// leastMargin is what a probe adds to twice the sensor's error. Less could be lost in the sharing's rounding.
	leastMargin = 0.003
	// climb is what a node gets on top of that while probes do not free it, unless watts are scarce.
	climb = 0.05
	// A node with no job that draws under idleDraw wants at most idleWant.
	idleDraw, idleWant = 0.02, 0.1
)

// least is the first guard: a node that keeps drawing its whole setting is given more, for a moment in each cycle, and for good if
// that does not free it. Such a node's readings say nothing of its demand, so training cannot see what a missed rise costs.
func (n *Node) least(now clock.Time) float32 { return max(n.probe(now), n.watch(), n.tried()) }

// watch lets the probe of an idle slow node last until the rest. A job that starts with no notice could otherwise go unseen
// for a whole cycle, which leaves a parallel one too little time to climb. In the rest the node learns its sensor's gain.
// A device with no timer has far longer, and its writes are dear.
func (n *Node) watch() float32 {
	j, r := n.job, &n.last
	return is(n.device.slow && n.timing.HasTimer() && j.key == 0 && !j.enclave.scarce && j.phase != resting && r.draw < idleDraw) * r.margin()
}

func (n *Node) probe(now clock.Time) float32 {
	d, r := &n.device, &n.last
	pinnedFor, probe := seconds(now.Sub(n.freed)), r.bound+r.margin()
	turns := 1 + int(is(n.job.enclave.supply.Tight)) // all at once would take the whole of such a machine's headroom
	switch {
	case r.pinned == 0 || pinnedFor <= d.lap:
		return 0
	case pinnedFor > float32(turns)*seconds(d.cycle)+2*d.lap:
		return min(probe+is(!n.job.enclave.scarce)*climb, 1)
	case n.job.phase == probing && (n.job.enclave.cycles(now, d)+uint64(n.rank))%uint64(turns) == 0:
		return min(probe, 1)
	}
	return 0
}

// most is the second guard: a node that is seen to need few watts holds few.
func (n *Node) most(now clock.Time) float32 { return min(n.mostIfIdle(), n.mostIfSteady(now)) }

// mostIfIdle is for nodes with no job. Most of a machine can idle at once, so a wrong guess costs most there.
// While watts are scarce, and in each rest that finds it free, such a node has no more than a probe, if that finds a rise in good time.
func (n *Node) mostIfIdle() float32 {
	r := &n.last
	switch draw := max(r.draw, r.meanDraw); {
	case n.job.key != 0 || r.at <= n.began:
		return 1
	case (n.job.enclave.scarce || n.job.phase == resting && r.pinned == 0) && !n.device.slow && draw <= r.error+leastMargin:
		return r.margin()
	case r.pinned == 0 && draw < idleDraw:
		return idleWant
	}
	return 1
}

// mostIfSteady holds a free node near its draw, once that has stood still for longer than a dip or a wait explains.
// The networks would take a job's lighter nodes for ones that wait, and keep them as high as the others.
func (n *Node) mostIfSteady(now clock.Time) float32 {
	r := &n.last
	patience := n.device.cycle
	if n.job.key != 0 && n.job.rhythm.length > 0 { // its job has phases, and waits for each node that is late for the next
		patience *= 3
	}
	if n.device.slow || r.pinned > 0 || now.Sub(max(n.still.since, n.began)) <= patience {
		return 1
	}
	return min(max(r.draw, 0)+r.margin()*(1+is(n.job.phase != resting)), 1)
}

// mayTilt is the third guard: a job whose nodes have nearly all been pinned throughout gets equal shares. Its readings then
// differ only by settings and by sensors' biases, and a slow device has too few readings to average those out.
func (j *job) mayTilt() bool { return !j.device.slow || j.freest > 0.1 }

// margin returns by how much a setting must be above a demand for every reading to show that.
func (r *reading) margin() float32 { return 2*r.error + leastMargin }
