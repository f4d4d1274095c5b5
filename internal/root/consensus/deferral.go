package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/base/clock"
)

// releaseAfter is how long a leader waits for a commit before it turns to everyone. It is a few syncs of a good disk.
const releaseAfter = 3 * time.Millisecond

// deferral spares a leader the work that a commit does not need. Appends go at
// once to just enough followers to make a majority. The other followers and the
// leader's own disk get them in one batch a tick, or sooner if the commit is late.
//
// This only delays messages and writes, so it has no bearing on safety.
type deferral struct {
	lazyDisk  bool
	releaseAt clock.Time // zero while no entry is waiting
	mustSave  bool       // the disk is written in this Step, lazy or not
	lastTick  uint64     // the index applied as of the last tick
}

// chooseEager picks the followers that are furthest along. If too few have kept
// up with the last tick, nothing is held back.
func (r *Replica) chooseEager() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(int(id)); p != nil {
			p.match, p.lazy = progress.Match, false
		}
	})
	ranked := slices.SortedStableFunc(slices.Values(r.voters), func(p, q *peer) int { return cmp.Compare(q.match, p.match) })
	majority := r.voterCount()/2 + 1
	r.lazyDisk = len(ranked) >= majority && ranked[majority-1].match >= r.lastTick && ranked[majority-1].quiet < recentTicks
	for rank, p := range ranked {
		p.lazy = r.lazyDisk && rank >= majority
	}
	r.lastTick, r.mustSave = r.applied.Index, true
}

// releaseIfLate releases what is held back if a commit is late, and returns when to look again.
func (r *Replica) releaseIfLate() (next clock.Time) {
	switch {
	case !r.lazyDisk || r.applied.Index == r.last().Index:
		r.releaseAt = 0
		return clock.Never
	case r.releaseAt == 0:
		r.releaseAt = r.now.Add(releaseAfter)
	case r.now >= r.releaseAt:
		r.mustSave = true
		for _, p := range r.peers {
			r.release(p)
		}
		return clock.Never
	}
	return r.releaseAt
}

func (r *Replica) release(p *peer) {
	for _, m := range p.held {
		r.network.Send(m)
	}
	p.held = nil
}
