package estimate

import (
	"iter"
	"time"

	"wattlease/internal/base/clock"
)

// A parallel job runs at the pace of its poorest enclave. So its parts hear what the others want, and its network says how far to follow them.

// wholeLife is how long what was heard of a whole job counts.
const wholeLife = time.Second

// Part is some or all of a job's nodes. Its powers are parts of a node's range.
type Part struct {
	Nodes              int
	Want, Draw, Pinned float32 // means over the nodes
	Top                float32 // the highest Want of any enclave's part

	Slack, Unseen, Lag float32 // as in wire.JobPart
}

// others is what a job knows of its nodes in other enclaves.
type others struct {
	part, sent Part // its own, as of its last step and as it last told it
	// apart is the whole less what was sent. A change that all parts see at once is thus not held back by older news.
	apart     Part
	heard     clock.Time
	heed, aim float32 // how far it follows the whole, and how far that is the top and not the mean
	shift     float32 // which adds this to each want
	shifted   bool    // it has yet to follow what it has heard
}

// sumUp blends the members' wants, and takes their mean.
func (j *job) sumUp(now clock.Time) {
	p := Part{Draw: clamp(j.all[toldDraw], 0, 1), Pinned: j.all[toldPinned]}
	for _, n := range j.members {
		if n.blend(); n.sensed && n.isLive(now) {
			p.Nodes, p.Want = p.Nodes+1, p.Want+clamp(n.own, 0, 1)
		}
	}
	p.Want /= float32(max(p.Nodes, 1))
	p.Top = p.Want
	j.part = p
}

// Parts gives the enclave's part of each announced job, by the job's key. Each call counts as telling them.
func (e *Enclave) Parts() iter.Seq2[uint64, Part] {
	return func(yield func(uint64, Part) bool) {
		for _, j := range e.jobs {
			if j.key == 0 || j.part.Nodes == 0 {
				continue
			}
			if j.sent = j.part; !yield(j.key, j.part) {
				return
			}
		}
	}
}

// Hear takes in all the parts of a job together, with this enclave's. Update is then due.
func (e *Enclave) Hear(now clock.Time, key uint64, whole Part) {
	for _, j := range e.jobs {
		if own := j.sent; j.key == key && own.Nodes > 0 && whole.Nodes > own.Nodes {
			j.apart = Part{Nodes: whole.Nodes - own.Nodes, Want: whole.Want - own.Want, Top: whole.Top - own.Want, Draw: whole.Draw - own.Draw, Pinned: whole.Pinned - own.Pinned}
			j.heard, j.shifted = now, true
		}
	}
}
