package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Runs holds the latest run of each replica that is known, by id.
//
// Runs have an order, and a replica talks only to the latest of each peer. So two machines under one
// id are no worse than one that restarts. Say C is cut off and replaced, and later finds A while its
// replacement has only B: each pair would be a majority, if A still listened to the old C.
//
// Replicas pass on the runs that they know in every hello, and save them with every write. A run is
// admitted only once a majority of the others know it, so no earlier run can make a majority again.
type Runs [MaxReplicas]uint64

// rivalry is what a process knows of others that have had its id.
type rivalry struct {
	startedOver bool // this process has had an earlier run
	twinUntil   int  // the tick until which it says that another process has its id
	answerAt    int  // the tick from which an earlier run's hello is again answered at once
}

// runAfter returns a run that is later than another. Its upper half counts, and its lower half is random.
func (r *Replica) runAfter(earlier uint64) uint64 {
	return (earlier>>32+1)<<32 | uint64(r.config.Rand.Uint32())
}

func (r *Replica) runs() (runs Runs) {
	runs[r.config.ID-1] = r.run
	for _, p := range r.everyone {
		runs[p.id-1] = p.run
	}
	return runs
}

// learnRuns takes those of a hello that are later than the ones known here.
func (r *Replica) learnRuns(runs Runs) {
	for _, p := range r.everyone {
		if runs[p.id-1] > p.run {
			r.switchRun(p, runs[p.id-1])
		}
	}
	if rival := runs[r.config.ID-1]; rival > r.run {
		r.startOver(rival)
	}
}

// hearEarlierRun tells a process that has just started of the later run that it must follow.
// It is rationed, or a stream of old hellos would be multiplied.
//
// A run that is not yet admitted also takes the sender's word of a rival. Otherwise two empty
// replicas that had each heard a dead, later run of the other would ignore each other for good.
func (r *Replica) hearEarlierRun(runs Runs) {
	if rival := runs[r.config.ID-1]; rival > r.run && r.node == nil {
		r.startOver(rival)
	}
	if r.ticks >= r.answerAt {
		r.helloDue, r.answerAt = true, r.ticks+helloTicks
	}
}

// switchRun forgets what a peer's earlier run has said.
func (r *Replica) switchRun(p *peer, run uint64) {
	r.drain() // what raft has said so far was meant for the other run
	if p.invited {
		r.renewAcceptance()
	}
	*p = peer{id: p.id, run: run, founders: p.founders, resized: p.resized, quiet: p.quiet, absent: p.absent, unanswered: p.unanswered}
	r.helloDue = true
	if r.node != nil && r.view.Role(p.id) != Outside {
		r.forgetPromises(p)
	}
}

// forgetPromises keeps what a peer's earlier run has promised out of any majority that is not complete yet. The new run's disk may
// have forgotten it. So may the disks of others that restarted with it, if they were rolled back too far to outrank their earlier runs.
func (r *Replica) forgetPromises(restarted *peer) {
	status := r.node.Status()
	if status.RaftState == raft.StateCandidate {
		r.startRaft() // raft has no call that takes a vote back
	}
	for _, p := range r.peers {
		if r.leadTerm != 0 && (p == restarted || status.Progress[uint64(p.id)].Match > status.GetCommit()) {
			r.forgetProgress(p)
		}
	}
}

// keepsFrom reports whether a promise must wait, because the peer has yet to show that it knows of a run. That run may have been
// admitted on a report of this replica. A later promise must not add up to a majority with those of the run before.
//
// That takes six voters. With four, two majorities share two disks, and only one may have forgotten.
func (r *Replica) keepsFrom(p *peer) bool {
	m := r.membership()
	mayBeSix := MaxReplicas-m.with(Outside).size() >= 6
	return mayBeSix && slices.ContainsFunc(r.voters, func(q *peer) bool { return q != p && p.report.Runs[q.id-1] < q.run })
}

// sendKept is called when a peer has sent a hello.
func (r *Replica) sendKept(p *peer) {
	kept := p.kept
	p.kept = nil
	r.sendPromises(kept)
}

// forgetProgress removes a follower from raft and adds it again, since raft never lowers what it believes a follower
// to hold. Raft commits what it can after each step, so a voter that holds nothing stands in: two of four are no majority.
func (r *Replica) forgetProgress(p *peer) {
	r.changeRaft(raftpb.ConfChangeAddNode, nobody)
	r.changeRaft(raftpb.ConfChangeRemoveNode, uint64(p.id))
	r.configureRaft()
	r.changeRaft(raftpb.ConfChangeRemoveNode, nobody)
}

// startOver begins a run that is later than a rival, and that must be admitted like any other. It is
// usual once, for a disk that does not know its replica's last run. After that the rival is a twin.
func (r *Replica) startOver(rival uint64) {
	if r.startedOver || r.node != nil {
		r.twinUntil = r.ticks + missingTicks
	} else {
		r.helloDue = true // twins would otherwise outbid each other as fast as the network allows
	}
	r.renewAcceptance()
	r.beginRun(rival)
	r.startedOver = true
}

// beginRun ends this process's run, and begins one that is not admitted.
func (r *Replica) beginRun(after uint64) {
	if r.node != nil {
		r.drain()
		r.leaveOffice()
		r.node, r.promises, r.writePromises, r.config.Without = nil, nil, nil, nil
		r.stage, r.suffrage = Recovering, noVote
	}
	r.run = r.runAfter(after)
}

// isKnownToMajority reports whether a majority, without the peer itself, will no longer talk to its earlier runs.
func (r *Replica) isKnownToMajority(p *peer) bool {
	knowing := 1
	for _, q := range r.voters {
		if q != p && q.report.Runs[p.id-1] == p.run {
			knowing++
		}
	}
	return knowing > r.voterCount()/2
}
