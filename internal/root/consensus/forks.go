package consensus

import "go.etcd.io/raft/v3/raftpb"

// Replicas that were removed or rolled back can elect a leader, if together they are all the members that their logs know.
// Their disks are those of a plain power cut, so only a client that knows a later Membership can show that they are a fork.
//
// They then withdraw into a lineage of their own, as lost disks. So they answer nobody, and nothing of theirs is deleted
// or can overwrite today's log. Today's members go on without them. If there are none, an operator can accept the loss.

// forkOf returns the lineage into which a fork withdraws. All others are odd.
func forkOf(lineage uint64) uint64 { return lineage + 1 }

func (r *Replica) hasWithdrawn() bool { return r.lineage != 0 && r.lineage%2 == 0 }

// RemindOfChange says that a Membership was committed at that index. It reports whether the log has that or a later one.
//
// A leader that lacks it may only have been paused, and deposed since. It is of a fork if it can still commit an entry.
func (r *Replica) RemindOfChange(index uint64) (known bool) {
	if r.membership().Index >= index {
		return true
	}
	if r.drain(); r.leadTerm != 0 && r.forkTest.Term != r.leadTerm {
		r.forkTest = Position{r.leadTerm, r.last().Index + 1}
		r.propose(&raftpb.Entry{})
	}
	return false
}

func (r *Replica) leadsFork() bool {
	return r.leadTerm != 0 && r.forkTest.Term == r.leadTerm && !r.applied.before(r.forkTest)
}

func (r *Replica) withdraw() {
	r.beginRun(r.run)
	r.changeLineage(forkOf(r.lineage))
	for _, p := range r.everyone {
		p.report = hello{} // it was about the old lineage
	}
}

// hearOfFork takes any hello. A whole disk that has the very Membership of a fork is a part of it.
func (r *Replica) hearOfFork(p *peer, m Message) {
	p.outlasts = r.hasWithdrawn() && r.lineage == forkOf(m.lineage) && m.knownMembers().Index > r.membership().Index
	if p.fork = nil; r.lineage == 0 || m.lineage != forkOf(r.lineage) {
		return
	}
	if known := m.knownMembers(); known == r.membership() && r.soundness == Whole {
		r.withdraw()
	} else {
		p.fork = &known
	}
}

// laterDisks returns those that this process has heard with what its fork lacks. A silent one counts too, as it may only be restarting.
func (r *Replica) laterDisks() (set replicaSet) {
	for _, p := range r.everyone {
		if p.outlasts {
			set |= 1 << p.id
		}
	}
	return set
}

// mayBeOutlasted keeps a withdrawn replica from helping another to accept a loss. That one may have been removed, and so hear no later disk.
func (r *Replica) mayBeOutlasted() bool {
	return r.hasWithdrawn() && (r.ticks < quorumTicks || r.laterDisks() != 0)
}

// inFork returns the members that have withdrawn, whose disks have no more to give than empty ones.
// A fork may also have a removed machine with a member's id.
func (r *Replica) inFork() (set replicaSet) {
	for _, p := range r.peers {
		if p.fork != nil && p.fork.Role(p.id) != Outside && p.fork.Addresses[p.id-1] == r.view.Addresses[p.id-1] {
			set |= 1 << p.id
		}
	}
	return set
}

// knownMembers returns the latest Membership in the log of a hello's sender.
func (m Message) knownMembers() Membership {
	if m.membership == nil {
		return founding(m.founders)
	}
	return *m.membership
}

// ShowsMove reports whether a message has a later Membership than a replica goes by, which puts its sender at that address.
func (m Message) ShowsMove(known Status, address string) bool {
	related := known.Lineage == 0 || known.Lineage == m.lineage
	return related && m.membership != nil && m.membership.Index > known.ViewIndex && m.membership.Role(m.From) != Outside && m.membership.Addresses[m.From-1] == address
}
