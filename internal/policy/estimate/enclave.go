package estimate

import (
	"cmp"
	"iter"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Enclave works out the wants of one enclave's nodes. The zero value has no nodes.
//
// Its owner calls Regroup after each change of the roster, Node.Hear with each report, and Update in each pass.
type Enclave struct {
	jobs   []*Job // in the order of their first nodes
	habits Habits
	due    clock.Time // the earliest of the jobs'

	evidence Evidence
	scratch  *Activations
	wants    []power.Watts
}

// Supply is what the sharing can tell of the watts that a node competes for.
type Supply struct {
	Scarce bool // a few throttled nodes pay for all that the others leave unused
	Tight  bool // and the cap is hardly above the floors
}

// Regroup takes all the enclave's nodes in the order of their places. It keeps what is known of the jobs that still have nodes.
func (e *Enclave) Regroup(now clock.Time, nodes iter.Seq2[*Node, *wire.Member]) {
	known := make(map[uint64]*Job, len(e.jobs))
	for _, j := range e.jobs {
		known[j.key], j.members = j, j.members[:0]
	}
	e.jobs, e.due = e.jobs[:0], now
	var moved []*Node
	place := 0
	for n, m := range nodes {
		j := cmp.Or(known[m.Job], &Job{key: m.Job, enclave: e})
		if len(j.members) == 0 {
			known[m.Job], e.jobs = j, append(e.jobs, j)
		}
		if n.job != j && (n.job != nil || m.Job != 0) {
			moved = append(moved, n)
		}
		j.join(n)
		n.place, n.span, n.timing = place, m.Range, m.Timing
		place++
	}
	for _, n := range moved {
		n.beginJob(now, n.job.key != 0)
		n.job.due = now
	}
}

// Update renews the wants that are due, and calls changed with the place of each node whose want or peak has moved.
// It returns when it should be called again, unless Hear asks for that sooner.
func (e *Enclave) Update(now clock.Time, changed func(place int)) clock.Time {
	if now < e.due {
		return e.due
	}
	e.due = clock.Never
	for _, j := range e.jobs {
		if j.due <= now {
			e.renew(now, j)
			e.publish(j, changed)
		}
		e.due = min(e.due, j.due)
	}
	return e.due
}

// renew forecasts for the nodes that have news or are about to turn, and for all if those stir the job.
func (e *Enclave) renew(now clock.Time, j *Job) {
	for _, n := range j.members {
		if n.taken != 0 && n.due <= now {
			e.forecast(now, n)
		}
	}
	stirred := j.members[0].stirs(now)
	j.due = clock.Never
	for _, n := range j.members {
		if n.taken == 0 {
			continue
		}
		if stirred {
			e.forecast(now, n)
		}
		j.due = min(j.due, n.due)
	}
}

// publish leaves no node wanting less than its job's median. One that waits for the others reads low, and if it were cut it would hold them all up.
func (e *Enclave) publish(j *Job, changed func(place int)) {
	var median power.Watts
	if j.key != 0 {
		e.wants = e.wants[:0]
		for _, n := range j.members {
			e.wants = append(e.wants, n.own)
		}
		slices.Sort(e.wants)
		median = e.wants[(len(e.wants)-1)/2]
	}
	for _, n := range j.members {
		want := max(n.own, median)
		if peak := max(want, n.watts(n.peak)); n.sensed && (want != n.Want || peak != n.Peak) {
			n.Want, n.Peak = want, peak
			changed(n.place)
		}
	}
}
