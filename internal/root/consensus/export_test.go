package consensus

import "go.etcd.io/raft/v3/raftpb"

// Run names the sender's run.
func (m Message) Run() uint64 { return m.run }

// LeadersTerm returns the term of a message that only a leader sends.
func (m Message) LeadersTerm() (term uint64, ok bool) {
	kind := m.raft.GetType()
	return m.raft.GetTerm(), kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
}

// Stalled is Status().Stalled, without the cost of the rest.
func (r *Replica) Stalled() bool { return r.stalled() }

// OwnPhase is Status().Phase(), which late messages of an earlier lineage can also make Foreign for a moment.
func (r *Replica) OwnPhase() Phase { return r.phase() }

// DeadHello returns a hello of a run that is later than any live one. Empty disks
// count their runs from the start, so one from before a loss can be.
func DeadHello(from, to, replicas int) Message {
	const run = 1000 << 32
	m := Message{From: from, To: to, founders: firstIDs(replicas), run: run, hello: &hello{Phase: Recovering}}
	m.hello.Runs[from-1] = run
	return m
}

// Membership returns the latest in the replica's log.
func (r *Replica) Membership() Membership { return r.membership() }

// Has reports whether the message carries a Membership in which some replica has that role.
func (m Message) Has(role Role) bool {
	var log Replica
	log.noteMemberships(m.raft.GetEntries())
	return len(log.logged) > 0 && log.logged[len(log.logged)-1].with(role) != 0
}

// Invites reports whether the message invites its receiver to a succession.
func (m Message) Invites() bool { return m.hello != nil && m.hello.Succession.From != 0 }

// Forked returns the hello of a log that has the first members, and has gone on in a later term.
func (m Message) Forked() Message {
	m.hello, m.membership = new(*m.hello), nil
	m.hello.Last.Term++
	return m
}
