package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/base/clock"
)

// hedgeAfter is how long a leader waits for a commit before it turns to everyone.
const hedgeAfter = 3 * time.Millisecond

// thrift spares a leader the work that a commit does not need. Appends go at
// once to just enough followers to make a majority. The other followers and the
// leader's own disk get them in one batch a tick, or sooner if the commit is late.
//
// This only delays messages and writes, so it has no bearing on safety.
type thrift struct {
	lazyDisk bool
	hedgeAt  clock.Time // zero while no entry is waiting
	hedged   bool       // in this Step
	lastTick uint64     // the index applied as of the last tick
}

// chooseEager picks the followers that are furthest along. If too few have kept
// up with the last tick, nothing is held back.
func (r *Replica) chooseEager() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(int(id)); p != nil {
			p.match = progress.Match
		}
	})
	ranked := slices.SortedStableFunc(slices.Values(r.peers), func(p, q *peer) int { return cmp.Compare(q.match, p.match) })
	majority := r.config.Replicas/2 + 1
	r.lazyDisk = len(ranked) >= majority && ranked[majority-1].match >= r.lastTick && ranked[majority-1].quiet < loyalTicks
	for rank, p := range ranked {
		p.lazy = r.lazyDisk && rank >= majority
	}
	r.lastTick, r.hedged = r.applied.Index, true
}

// hedge releases what is held back if a commit is late, and returns when to look again.
func (r *Replica) hedge() (next clock.Time) {
	switch {
	case !r.lazyDisk || r.applied.Index == r.last().Index:
		r.hedgeAt = 0
		return clock.Never
	case r.hedgeAt == 0:
		r.hedgeAt = r.now.Add(hedgeAfter)
	case r.now >= r.hedgeAt:
		r.hedged = true
		for _, p := range r.peers {
			r.release(p)
		}
		return clock.Never
	}
	return r.hedgeAt
}

func (r *Replica) release(p *peer) {
	for _, m := range p.held {
		r.network.Send(m)
	}
	p.held = nil
}
