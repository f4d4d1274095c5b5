package estimate

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// rhythm follows a job's turns, into a dip and out of it, and foretells the next.
type rhythm struct {
	dipping      bool
	apart        bool       // fewer than half of its nodes were in the last dip at once
	roseTogether bool       // at least half came out of the dip before that at once
	falls        int        // turns into a dip so far
	fell, rose   clock.Time // when the last turn of each kind was heard of
	// against is how many more nodes are on the other side than when fewest were, since the last turn.
	// So a node that turns by mistake and comes back leaves no trace.
	against int
	// with is how many had come over by then.
	with       int
	work, dips lengths
}

// hear counts a node that has fallen or risen, and reports whether the job has turned with it.
// Of its nodes, those that are watching could have told of the turn.
func (r *rhythm) hear(now clock.Time, fell bool, nodes, watching int) bool {
	switch {
	case fell != r.dipping:
		r.against++
	case r.against > 0:
		r.against--
	default:
		r.with++
	}
	if r.against < max(quorum, watching/quorumPart) {
		return false
	}
	if r.falls > 0 {
		r.phase().learn(now.Sub(r.turned()), 1)
	}
	if r.dipping {
		r.apart = 2*r.with < nodes
	} else if r.falls > 0 {
		r.roseTogether = 2*r.with >= nodes
	}
	r.dipping, r.with, r.against = fell, r.against, 0
	if fell {
		r.fell = now
		r.falls++
	} else {
		r.rose = now
	}
	return true
}

// risesConvince reports whether the job's first nodes to rise should be followed.
func (r *rhythm) risesConvince(nodes int) bool {
	return r.roseTogether || !r.dipping && (r.with-r.against)*convincingPart >= nodes
}

// dipsLast reports whether the job's dips are long enough for their watts to be worth moving.
func (r *rhythm) dipsLast(t datasheet.Timing) bool {
	return cmp.Or(r.dips.mean, usualDip) > shortestChase(t)
}

func (r *rhythm) turned() clock.Time { return max(r.fell, r.rose) }

func (r *rhythm) phase() *lengths {
	if r.dipping {
		return &r.dips
	}
	return &r.work
}

// nextTurn returns from when, and until when, watts should be placed as if the job had turned again.
func (r *rhythm) nextTurn(t datasheet.Timing) (from, until clock.Time) {
	l, tolerated := r.phase(), lead(t)
	if !r.dipping {
		tolerated /= 3 // a cut that comes too soon starves nodes that were working
	}
	// Unless phases are regular, a guess would miss by more than waiting for the sensors does.
	if l.count == 0 || l.scatter > tolerated || l.mean < 2*lead(t) {
		return clock.Never, clock.Never
	}
	return r.turned().Add(l.mean - lead(t)), r.turned().Add(l.overdue() + t.Sample/2)
}
