package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"wattlease/internal/base/clock"
)

// StillBusy shows the others that this replica lives, while the goroutine that drives it has other work. It
// changes nothing, so it may be called in the middle of that work.
//
// Work that takes long is no reason for an election: the next leader would have to do it
// too, and be deposed in its turn.
func (r *Replica) StillBusy(now clock.Time) {
	if r.node == nil {
		return
	}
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
