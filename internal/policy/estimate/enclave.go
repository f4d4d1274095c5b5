package estimate

import (
	"iter"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Enclave works out the wants of one enclave's nodes. The zero value has no nodes.
//
// Its owner calls Regroup after each change of the roster, Node.Hear with each report, and Update in each pass.
type Enclave struct {
	// The trainer sets these two. Network takes the place of the trained ones, and Watch sees the evidence for each decision.
	Network *Network
	Watch   func(place int, e *Evidence)

	jobs  []*job     // in the order of their first nodes
	heard []*Node    // those whose new readings await a decision
	due   clock.Time // the earliest of the jobs' and the cycle's
	cycle cycle

	evidence Evidence
	scratch  Activations
}

// Regroup takes all the enclave's nodes in the order of their places. It keeps what is known of the jobs that still have nodes.
func (e *Enclave) Regroup(now clock.Time, nodes iter.Seq2[*Node, *wire.Member]) {
	known := make(map[uint64]*job, len(e.jobs))
	for _, j := range e.jobs {
		known[j.key], j.members = j, j.members[:0]
	}
	e.jobs, e.due, e.cycle.longestWrite = e.jobs[:0], now, 0
	for _, n := range e.heard { // some may have left
		n.listed, n.due = false, now
	}
	e.heard = e.heard[:0]
	place := 0
	for n, m := range nodes {
		j, before := known[m.Job], n.job
		if j == nil {
			j = &job{key: m.Job, enclave: e}
			known[m.Job] = j
		}
		if len(j.members) == 0 {
			e.jobs, j.due, j.hinted = append(e.jobs, j), now, m.Lockstep
		}
		j.join(n)
		n.place, n.span, n.timing = place, m.Range, m.Timing
		n.timing.Sample = max(n.timing.Sample, time.Millisecond)
		if before == nil {
			n.history.hasJob = m.Job != 0
		} else if before != j {
			n.beginJob(now)
		}
		e.cycle.longestWrite = max(e.cycle.longestWrite, m.Timing.Write)
		place++
	}
	for _, j := range e.jobs {
		for _, n := range j.members {
			j.count(n)
		}
	}
}

// Update renews the wants that are due, and calls changed with the place of each node whose exported fields have changed.
// It returns when it should be called again, unless Hear asks for that sooner.
func (e *Enclave) Update(now clock.Time, changed func(place int)) clock.Time {
	for _, n := range e.heard {
		n.listed = false
		if e.decide(now, n); n.publish(now) {
			changed(n.place)
		}
		if n.job.due = min(n.job.due, n.due); n.job.stirred(now) {
			n.job.renewAll(now)
		}
		e.due = min(e.due, n.job.due)
	}
	if e.heard = e.heard[:0]; now < e.due {
		return e.due
	}
	turned := now >= e.cycle.nextTurn
	if turned {
		e.cycle.nextTurn = clock.Never
	}
	e.due = clock.Never
	for _, j := range e.jobs {
		if turned || j.due <= now {
			e.renew(now, j, turned, changed)
		}
		e.due = min(e.due, j.due)
	}
	e.cycle.nextTurn = min(e.cycle.nextTurn, now.Add(cyclePeriod))
	e.due = min(e.due, e.cycle.nextTurn)
	return e.due
}

// renew decides for the job's nodes that are due. If the cycle has turned, the limits of all may have changed.
func (e *Enclave) renew(now clock.Time, j *job, turned bool, changed func(place int)) {
	j.due = clock.Never
	for _, n := range j.members {
		if turned {
			e.cycle.nextTurn = min(e.cycle.nextTurn, e.cycle.turnAfter(now, n.timing))
		}
		if n.taken == 0 {
			continue
		}
		due := n.due <= now
		if due {
			e.decide(now, n)
		}
		if (due || turned) && n.publish(now) {
			changed(n.place)
		}
		j.due = min(j.due, n.due)
	}
}

// renewAll has the next Update decide for all the job's nodes.
func (j *job) renewAll(now clock.Time) {
	j.due = now
	for _, n := range j.members {
		if n.decided != now {
			n.due = now
		}
	}
}

// decide asks the network about a node that has been heard.
func (e *Enclave) decide(now clock.Time, n *Node) {
	n.gather(now, &e.evidence)
	if e.Watch != nil {
		e.Watch(n.place, &e.evidence)
	}
	network := e.Network
	if network == nil {
		network = &trained()[ClassOf(n.timing)]
	}
	n.follow(now, network.Decide(&e.evidence, &e.scratch))
	j := n.job
	j.lockstep = j.key != 0 && (j.hinted || j.mean(stateLockstep) > sureOfLockstep-is(j.lockstep)*lockstepHysteresis)
}
