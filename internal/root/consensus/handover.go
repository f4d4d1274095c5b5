package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/protocol/lease"
)

const (
	// yieldTicks is how long a follower must be the favourite before the leader hands over. Each
	// step of the election back-off doubles it, in case no leader can please for long.
	yieldTicks = 8
	// shownSlowTicks is how long it then counts as slow. Its clients no longer try it, so nothing else would show that.
	shownSlowTicks = 1500
	// A leader whose tick is more than maxTickDelay late is busy. Its clients remember the answers that
	// they missed, so it counts as busy for busyFactor times as long, up to longestBusy.
	maxTickDelay            = 10 * time.Millisecond
	busyFactor, longestBusy = 20, 2 * time.Second
)

// Stand implements Log.
func (r *Replica) Stand(s Standing) {
	r.helloDue = r.helloDue || r.standing.Favour == 0 && s.Favour > 0 || s.Newcomer != r.standing.Newcomer || s.Caches != r.standing.Caches
	r.standing = s
}

// CachesElsewhere implements Log.
func (r *Replica) CachesElsewhere() (all [MaxReplicas]Caches) {
	for i, p := range r.peers {
		all[i] = p.report.Caches
	}
	return all
}

// NewcomerElsewhere implements Log.
func (r *Replica) NewcomerElsewhere() bool { return slices.ContainsFunc(r.voters, r.hearsNewcomer) }

// hearsNewcomer leaves out a follower that is slow, or that has lately given up the lead: it would soon hand it back.
func (r *Replica) hearsNewcomer(p *peer) bool {
	return p.report.Newcomer && p.quiet < recentTicks && !r.slow(p)
}

// isFavourite reports whether a follower is favoured by half as many clients again as this
// replica, or hears a newcomer while this replica is deaf, or reaches the level above while this replica does not.
func (r *Replica) isFavourite(p *peer) bool {
	theirs := int(p.report.Favour)
	return theirs > 0 && 2*theirs >= 3*r.standing.Favour || r.standing.Deaf && r.hearsNewcomer(p) || r.standing.Unlinked && p.report.Linked && !r.slow(p)
}

// yieldToFavourite hands over to a follower that has been the favourite for long enough, and
// reports whether the leader has left office. A leader that is slow because it is busy stays:
// the work would follow the office, and each election would add to it.
func (r *Replica) yieldToFavourite(late time.Duration) bool {
	if late > maxTickDelay {
		r.busyUntil = max(r.busyUntil, r.now.Add(min(busyFactor*(late-maxTickDelay), longestBusy)))
	}
	if r.now < r.busyUntil || r.nextLeader(r.isFavourite) == raft.None {
		r.favouriteTicks = 0
		return false
	}
	r.favouriteTicks++
	// A follower's count is older than this replica's own. When a manager dies, the follower seems ahead until its next arrives.
	if r.favouriteTicks < yieldTicks<<r.backoff+r.tripTicks() {
		return false
	}
	r.yieldedUntil = r.ticks + shownSlowTicks
	r.resignTo(r.isFavourite)
	// The followers go first, or this replica would win again with its longer log.
	r.waited -= electionTicks + electionRange
	return true
}

// slow reports whether a peer that takes part is Member.Slow.
func (r *Replica) slow(p *peer) bool {
	return p.report.Yielded || lease.ClearlySlower(p.trip(), r.quorumTrip()+shortestTick)
}

// Resign makes a leader a follower, and asks the follower with the longest log
// to campaign at once.
func (r *Replica) Resign() { r.resignTo(func(*peer) bool { return true }) }

func (r *Replica) resignTo(eligible func(*peer) bool) {
	r.drain()
	if r.leadTerm == 0 {
		return
	}
	r.heir, r.heirIn = r.nextLeader(eligible), r.term
	r.callHeir()
	r.leaveOffice()
	r.startRaft() // raft has no call for stepping down
}

// callHeir asks the chosen follower to campaign, at every tick until an election begins. A call may be lost on the very link
// that made the leader go. The heartbeats lost there looked like stalls, so the followers would be slow to campaign unasked.
func (r *Replica) callHeir() {
	if r.heir != raft.None && r.heirIn == r.term {
		r.sendRaft(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(r.config.ID)), To: new(r.heir), Term: new(r.term),
		})
	}
}

// nextLeader returns the live, eligible follower with the longest log, or raft.None.
func (r *Replica) nextLeader(eligible func(*peer) bool) (next uint64) {
	var longest uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := r.peer(int(id))
		if p == nil || p.quiet >= recentTicks || r.view.Role(p.id) != Voter {
			return
		}
		if progress.Match > longest && eligible(p) {
			next, longest = id, progress.Match
		}
	})
	return next
}
