package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/base/clock"
)

// peer is what a replica knows of another.
type peer struct {
	id      int
	run     uint64 // the latest that is known; see Runs
	report  hello  // the last hello of that run
	lineage uint64 // which came with it

	membership Membership  // the latest in its log, as of that hello
	fork       *Membership // the same, if its last hello showed that it has withdrawn; see forks.go
	outlasts   bool        // its last hello had a later Membership, in the lineage from which this replica has withdrawn

	founders       replicaSet // as it has them; zero before its first message
	resized        bool       // its last hello had a Membership
	foreign        bool       // its disk is another cluster's, or it counts another number of replicas
	forked         bool       // by its last hello; see hasForked
	foreignLineage uint64     // that of its last foreign message

	otherVersionUntil int  // the tick until which it is shown as OtherVersion
	invited           bool // its run may join this run's succession
	leftBehind        bool // this replica has started without it on an operator's word, and it has not come back
	acceptanceUsed    bool // any Acceptance that its run has was acted on, or was not needed

	clock   clock.Time       // the highest reading that it has sent
	quiet   int              // ticks since that reading
	heardAt clock.Time       // when that came, on this replica's clock
	trips   [5]time.Duration // to it and back, by its last hellos, each less up to two ticks
	wall    wallReading
	// absent means that it hung up, or was silent when this replica was elected, and
	// has sent nothing since. Otherwise a dead root would be shown as a sound follower
	// for a second, and whoever trusted that could stop a second root.
	absent bool
	deaf   bool // by its last hello, it does not hear this replica

	kept []Message // promises that the disk backs; see keepsFrom

	// The rest matters only while this replica leads.
	unanswered    int    // ticks since it answered
	mayHaveGap    bool   // it may have missed an append
	flowing       bool   // it has answered an append since its last answer to a heartbeat
	snapshotTicks int    // left until it is asked whether it has the snapshot sent to it
	admitAt       uint64 // the index whose commit admits its run
	match         uint64 // the last index that it held, as of the last tick
	lazy          bool   // appends to it are held back
	held          []Message
}

// heard notes a message. Only a clock that has moved is a sign of life.
func (r *Replica) heard(p *peer, reading clock.Time) {
	if reading > p.clock {
		p.clock, p.heardAt, p.quiet, p.absent = reading, r.now, 0, false
	}
}

// outOfTouch reports whether messages have stopped in either direction. A replica that can only send takes no more part than a dead one.
func (p *peer) outOfTouch() bool { return p.quiet >= missingTicks || p.deaf && !p.foreign }

// ignoresLeader shows a leader the same of an older program, whose hellos do not say whom it hears.
func (p *peer) ignoresLeader() bool {
	return p.report.Phase == Trusted && p.unanswered >= 2*missingTicks
}

// follows reports whether a leader may count on the peer. When its link turns slow, answers
// pause for twice as long as its own messages do, so they get more time.
func (p *peer) follows(patience int) bool {
	return p.quiet < quorumTicks+patience && p.unanswered < 2*quorumTicks+patience
}

func (p *peer) noteTrip(trip time.Duration) {
	copy(p.trips[1:], p.trips[:])
	p.trips[0] = max(trip, 0)
}

// trip returns the shortest recent round trip, which a moment's delay does not change.
func (p *peer) trip() time.Duration { return slices.Min(p.trips[:]) }

// quorumTrip returns the round trip to the nearest majority.
func (r *Replica) quorumTrip() time.Duration {
	const longest = 2 * time.Second
	var trips [MaxReplicas]time.Duration // the last one in use is this replica's own
	for i, p := range r.voters {
		trips[i] = min(p.trip(), longest)
	}
	count := len(r.voters) + 1
	slices.Sort(trips[:count])
	return trips[count/2]
}

func (r *Replica) peer(id int) *peer {
	for _, p := range r.everyone {
		if p.id == id {
			return p
		}
	}
	return nil
}

// address returns an empty message for the peer's present run.
func (r *Replica) address(p *peer) Message {
	return Message{From: r.config.ID, To: p.id, founders: r.foundersFor(p), run: r.run, toRun: p.run, lineage: r.lineage, clock: r.now}
}

// isProbing reports whether raft is looking for where the peer's log ends. It then repeats
// one append at every heartbeat, however long the link takes to carry it.
func (r *Replica) isProbing(p *peer) (probing bool) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || int(id) == p.id && progress.State == tracker.StateProbe
	})
	return probing
}

func (r *Replica) sendRaft(m *raftpb.Message) {
	if m.GetTo() == nobody {
		return
	}
	p := r.peer(int(m.GetTo()))
	if m.GetType() == raftpb.MsgApp && len(m.GetEntries()) == 0 {
		// Raft announces every commit with an empty append, which doubles the
		// traffic. The next append or heartbeat carries the same news.
		if !p.mayHaveGap {
			return
		}
		p.mayHaveGap = false
	}
	if m.GetType() == raftpb.MsgApp && (Message{raft: m}).Size() > largestProbe && r.isProbing(p) {
		m.Entries = nil // the answer is the same without them, and raft then sends them once
	}
	if m.GetType() == raftpb.MsgSnap {
		// Raft refuses a snapshot whose members lack the receiver, as one from before its invitation does.
		at := m.GetSnapshot().GetMetadata()
		m.Snapshot = &raftpb.Snapshot{Data: r.snapshot.Data, Metadata: &raftpb.SnapshotMetadata{
			ConfState: r.confState(), Index: new(at.GetIndex()), Term: new(at.GetTerm()),
		}}
		p.snapshotTicks = snapshotWaitTicks + len(r.snapshot.Data)/snapshotBytesPerTick
	}
	out := r.address(p)
	out.raft = m
	if out.Appends() && p.report.Format < r.format {
		return
	}
	if p.lazy && len(m.GetEntries()) > 0 {
		p.held = append(p.held, out)
		return
	}
	r.release(p)
	r.network.Send(out)
}
