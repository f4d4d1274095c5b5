package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/base/clock"
)

// StillApplying shows the others that this replica lives. It is the one call that may be made
// while Machine.Apply runs, though not at the same time as that returns.
//
// An entry that takes long to apply is no reason for an election: the next leader would
// have to apply it too, and be deposed in its turn.
func (r *Replica) StillApplying(now clock.Time) {
	status := r.node.BasicStatus()
	send := func(p *peer, m *raftpb.Message) {
		m.From, m.To, m.Term = new(status.ID), new(uint64(p.id)), new(status.GetTerm())
		out := r.address(p)
		out.raft, out.clock = m, now
		r.network.Send(out)
	}
	if leader := r.peer(int(status.Lead)); leader != nil {
		send(leader, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(int(id)); p != nil && status.RaftState == raft.StateLeader {
			send(p, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: new(min(progress.Match, status.GetCommit()))})
		}
	})
}
