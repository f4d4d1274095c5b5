package thrift

import (
	"iter"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

// Enclave works out the wants of those of an enclave's nodes that have budgets. The zero value has none.
//
// Its owner calls Regroup after each change of the roster, Node.Hear with each report, and Update in each pass.
type Enclave struct {
	jobs   []*job
	period time.Duration // of its beats: the shortest time between two of a sensor's readings
	next   clock.Time    // the next beat
}

// job is the nodes of one job in one enclave. Those with no job are one too.
type job struct {
	key     uint64
	members []*Node
	whole   estimate.Part // with those of other enclaves
	heard   clock.Time
}

// Member is a node as the roster lists it, with its present setting.
type Member struct {
	*wire.Member
	Setting power.Watts
}

// Regroup takes the nodes that have budgets. Those whose jobs have changed have new wants at once.
func (e *Enclave) Regroup(now clock.Time, nodes iter.Seq2[*Node, Member]) {
	known := make(map[uint64]*job, len(e.jobs))
	for _, j := range e.jobs {
		known[j.key], j.members = j, j.members[:0]
	}
	e.jobs, e.period = e.jobs[:0], time.Minute
	for n, m := range nodes {
		j, t := known[m.Job], m.Timing
		if j == nil {
			j = &job{key: m.Job}
			known[m.Job] = j
		}
		if j.members = append(j.members, n); len(j.members) == 1 {
			e.jobs = append(e.jobs, j)
		}
		n.span, n.window, n.lap = m.Range, t.Window, max(t.Write+t.Settle+t.Sample+t.Window, periodOf(m.WritesPerMin))
		if e.period = min(e.period, max(t.Sample, 4*Deliberation)); n.job != j {
			n.join(now, j, m.Setting)
			n.publish(n.own)
		}
	}
}

// Update reports whether the wants have been renewed, and when it should be called again. They all change on a beat of the root
// leader's clock, which is ahead of the manager's by some time. Changes that came one by one would each cost the other nodes a write.
func (e *Enclave) Update(now clock.Time, ahead time.Duration) (renewed bool, due clock.Time) {
	if len(e.jobs) == 0 {
		return false, clock.Never
	}
	if now < e.next {
		return false, e.next
	}
	const early = 50 * time.Millisecond // the two clocks' difference is not steady
	e.next = now.Add(early + e.period - time.Duration(uint64(now.Add(ahead+early))%uint64(e.period)))
	for _, j := range e.jobs {
		j.renew(now)
	}
	return true, e.next
}

// renew lifts each node to its job's mean, since a node that reads low may be waiting for the others.
func (j *job) renew(now clock.Time) {
	before := j.part()
	all := before
	if now.Sub(j.heard) < wire.JobPartLife {
		all = j.whole
	}
	for _, n := range j.members {
		if n.reading.fresh {
			n.guess(now, all.Pinned)
		}
		n.recall(now)
	}
	mean := all.Want + j.part().Want - before.Want // the other parts have most likely seen the same
	for _, n := range j.members {
		if j.key == 0 {
			n.publish(n.own)
		} else {
			n.publish(max(mean, n.own+pull*(mean-n.own)))
		}
	}
}

func (n *Node) publish(want float32) {
	n.Want = n.span.Min + power.Watts(min(want, 1)*float32(n.span.Span()))
}

func (j *job) part() estimate.Part {
	p, each := estimate.Part{Nodes: len(j.members)}, 1/float32(len(j.members))
	for _, n := range j.members {
		p.Want, p.Draw, p.Pinned = p.Want+each*n.own, p.Draw+each*n.reading.draw, p.Pinned+each*is(n.reading.pinned)
	}
	p.Top = p.Want
	return p
}

// Part returns the enclave's part of a job, which has no nodes unless some of them have budgets.
func (e *Enclave) Part(key uint64) estimate.Part {
	for _, j := range e.jobs {
		if j.key == key {
			return j.part()
		}
	}
	return estimate.Part{}
}

// Hear takes in all the parts of a job together.
func (e *Enclave) Hear(now clock.Time, key uint64, whole estimate.Part) {
	for _, j := range e.jobs {
		if j.key == key {
			j.whole, j.heard = whole, now
		}
	}
}
