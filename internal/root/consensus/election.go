package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"wattlease/internal/base/clock"
)

// Timeouts are counted in ticks of about 20 ms, and a late tick counts once. So
// time in which a replica did not run is never held against another.
const (
	shortestTick = 18 * time.Millisecond
	tickRange    = 4 * time.Millisecond // random, since replicas that tick together split their votes

	helloTicks    = 5
	recentTicks   = 6  // a peer heard this lately is alive, and a follower of such a leader helps no rival
	electionTicks = 8  // the least silence before a campaign; less would depose leaders that only hiccup
	electionRange = 6  // how much more is drawn at random
	quorumTicks   = 20 // a leader that has heard no majority for this long resigns
	missingTicks  = 50 // a replica that is silent for this long is missing
	stalledTicks  = 50 // a disk that takes this long over a write has stalled

	// Election back-off: one step up for each new term, one down every 2 s.
	maxBackoff        = 4
	backoffDecayTicks = 100

	// A follower is asked about a snapshot that it has not acknowledged in time.
	snapshotWaitTicks    = 15
	snapshotBytesPerTick = 100 << 10
)

// transferContext is how raft marks a campaign that the leader asked for.
const transferContext = "CampaignTransfer"

type timers struct {
	now, nextTick   clock.Time
	ticks           int
	silence         int    // ticks since the leader was heard
	waited          int    // ticks towards the next campaign
	electionTimeout int    // ticks that it takes, before the back-off multiplies them
	asideUntil      int    // the tick until which this replica does not stand; see standAside
	asideIn         uint64 // the term that that election is for
	heir, heirIn    uint64 // the follower that this replica last handed over to, and the term that it led in
	backoff         int
	strain          strain
	standing        Standing
	busyUntil       clock.Time // see yieldToFavourite
	yieldedUntil    int        // the tick until which hellos say that this replica handed over to a favourite
}

func (r *Replica) tick() {
	late := r.now.Sub(r.nextTick)
	r.nextTick = r.now.Add(shortestTick + time.Duration(r.config.Rand.Int64N(int64(tickRange))))
	r.ticks++
	r.strain.tick(late)
	if r.ticks%helloTicks == 0 {
		r.helloDue = true
	}
	if r.ticks%backoffDecayTicks == 0 {
		r.backoff = max(r.backoff-1, 0)
	}
	if r.writing {
		r.writeTicks++
	}
	for _, p := range r.everyone {
		p.quiet++
	}
	switch {
	case r.node == nil:
	case r.leadTerm != 0:
		r.tickLeader(late)
	default:
		r.tickFollower()
	}
}

func (r *Replica) tickFollower() {
	r.silence++
	r.callHeir()
	if r.awaitsOwnDisk() || r.awaitsVotersDisks() {
		return // an election is waiting for a disk, so another would not help
	}
	r.waited++
	if r.waited >= r.electionTimeout*max(r.backoff, 1)+r.patienceWithLeader() && r.mayLead() {
		r.resetElection()
		must(r.node.Campaign())
	}
}

// resetElection begins the wait for the next campaign, after the round trip that the one
// under way needs. Distant replicas would otherwise spoil each other's for ever.
func (r *Replica) resetElection() {
	r.waited, r.electionTimeout = -r.tripTicks(), electionTicks+r.config.Rand.IntN(electionRange+1)
}

func (r *Replica) tripTicks() int { return int(r.quorumTrip() / shortestTick) }

// standAside leaves an election to a rival with a longer log or else a lower id. Replicas that are
// further apart than their timeouts differ all campaign at once, and would split every vote. It does
// so once in a term, as the rival may be unable to win.
func (r *Replica) standAside(rival int, log Position) {
	better := r.last().before(log) || r.last() == log && rival < r.config.ID
	if better && r.asideIn <= r.term {
		r.asideIn, r.asideUntil = r.term+1, r.ticks+2*r.tripTicks()
	}
}

func (r *Replica) mayLead() bool {
	return r.suffrage == fullVote && (!r.stalled() || r.isLastResort()) && !r.lacksCommit(r.last()) && !r.awaitsSuccessors()
}

// awaitsOwnDisk reports whether a campaign must wait until its term is saved.
func (r *Replica) awaitsOwnDisk() bool { return r.saved.term < r.term && !r.isLastResort() }

// awaitsVotersDisks reports whether no majority can vote before some peer has saved its term. A new
// campaign would throw away the vote that is on its way, and would then wait for the same disk.
func (r *Replica) awaitsVotersDisks() bool {
	ready, saving := 1, 0
	for _, p := range r.voters {
		switch {
		case p.outOfTouch() || p.absent || p.foreign || !p.report.Votes:
		case p.report.SavingTerm:
			saving++
		default:
			ready++
		}
	}
	return saving > 0 && ready <= r.voterCount()/2
}

// isLastResort reports whether this replica must lead although its disk has stalled, because
// restarted replicas wait for entries that only it has. It hands over once they have them.
//
// Its own vote is never saved, so it wins only if a majority of the others have saved its term.
// Its next run learns the term from them, and cannot win it again.
func (r *Replica) isLastResort() bool {
	couldLead := func(p *peer) bool {
		return !p.outOfTouch() && !p.report.Stalled && !p.report.Last.before(r.saved.last)
	}
	return r.stalled() && r.saved.soundness == Whole && r.silence >= missingTicks && !slices.ContainsFunc(r.voters, couldLead)
}

// accepts decides whether raft sees a message, and notes what the message shows.
func (r *Replica) accepts(p *peer, m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		// A leader whose clock has stopped would never let a lease lapse. Its
		// appends must not keep it in office.
		if p.quiet >= recentTicks {
			return false
		}
		if m.GetTerm() >= r.term {
			r.silence, r.waited = p.quiet, p.quiet
		}
		return true
	case raftpb.MsgAppResp:
		p.unanswered, p.mayHaveGap, p.flowing = 0, p.mayHaveGap || m.GetReject(), true
		return true
	case raftpb.MsgHeartbeatResp:
		p.unanswered, p.mayHaveGap, p.flowing = 0, p.mayHaveGap || !p.flowing, false
		return true
	case raftpb.MsgPreVote, raftpb.MsgVote:
		hasLeader := r.leadTerm != 0 || r.silence < recentTicks+r.patienceWithLeader()
		if hasLeader && string(m.GetContext()) != transferContext {
			return false
		}
		candidate := Position{m.GetLogTerm(), m.GetIndex()}
		if m.GetType() == raftpb.MsgPreVote {
			r.standAside(p.id, candidate)
		}
		return r.mayVoteFor(candidate)
	case raftpb.MsgTimeoutNow:
		return r.mayLead()
	case raftpb.MsgPreVoteResp:
		return r.ticks >= r.asideUntil
	case raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

// noteRole follows raft into a new term, and into and out of office.
func (r *Replica) noteRole() {
	status := r.node.BasicStatus()
	if term := status.GetTerm(); term != r.term {
		r.term, r.helloDue = term, true
		r.backoff = min(r.backoff+1, maxBackoff)
		r.resetElection()
	}
	leads := status.RaftState == raft.StateLeader
	if r.leadTerm != 0 && (!leads || r.leadTerm != r.term) {
		r.leaveOffice()
	}
	if leads && r.leadTerm == 0 {
		r.leadTerm = r.term
		r.updateView()
		for _, p := range r.peers {
			p.absent = p.absent || p.quiet >= recentTicks
		}
	}
}
