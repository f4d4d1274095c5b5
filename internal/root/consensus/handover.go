package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/protocol/lease"
)

const (
	// outdoneTicks is how long a follower must be the favourite before the leader hands over. Each
	// step of the election back-off doubles it, in case no leader can please for long.
	outdoneTicks = 8
	// shownTicks is how long it then counts as slow. Its clients no longer try it, so nothing else would show that.
	shownTicks = 1500
	// A leader whose tick is later than punctual is short of CPU. Its clients remember the answers that
	// they missed, so it is excused for excuseFactor times as long, up to longestExcuse.
	punctual                    = 10 * time.Millisecond
	excuseFactor, longestExcuse = 20, 2 * time.Second
)

// Favoured implements Log.
func (r *Replica) Favoured(clients int) {
	r.greet = r.greet || r.favour == 0 && clients > 0
	r.favour = clients
}

// outdoes reports whether a follower is favoured by half as many clients again as this replica.
func (r *Replica) outdoes(p *peer) bool {
	theirs := int(p.report.Favour)
	return theirs > 0 && 2*theirs >= 3*r.favour
}

// yieldToFavourite hands over to a follower that has outdone this leader for long enough, and
// reports whether the leader has left office. A leader that is slow because it is busy stays:
// the work would follow the office, and each election would add to it.
func (r *Replica) yieldToFavourite(late time.Duration) bool {
	if late > punctual {
		r.excusedUntil = max(r.excusedUntil, r.now.Add(min(excuseFactor*(late-punctual), longestExcuse)))
	}
	if r.now < r.excusedUntil || r.heir(r.outdoes) == raft.None {
		r.outdone = 0
		return false
	}
	r.outdone++
	if r.outdone < outdoneTicks<<r.unrest {
		return false
	}
	r.outdoneUntil = r.ticks + shownTicks
	r.resignTo(r.outdoes)
	return true
}

// slow reports whether a peer that takes part is Member.Slow.
func (r *Replica) slow(p *peer) bool {
	return p.report.Outdone || lease.ClearlySlower(p.trip(), r.quorumTrip()+shortestTick)
}

// Resign makes a leader a follower, and asks the follower with the longest log
// to campaign at once.
func (r *Replica) Resign() { r.resignTo(func(*peer) bool { return true }) }

func (r *Replica) resignTo(eligible func(*peer) bool) {
	r.drain()
	if r.leadTerm == 0 {
		return
	}
	if heir := r.heir(eligible); heir != raft.None {
		r.sendRaft(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(r.config.ID)), To: new(heir), Term: new(r.term),
		})
	}
	r.leaveOffice()
	r.startRaft() // raft has no call for stepping down
}

// heir returns the live, eligible follower with the longest log, or raft.None.
func (r *Replica) heir(eligible func(*peer) bool) (heir uint64) {
	var longest uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := r.peer(int(id))
		if p == nil || p.quiet >= loyalTicks {
			return
		}
		if progress.Match > longest && eligible(p) {
			heir, longest = id, progress.Match
		}
	})
	return heir
}
