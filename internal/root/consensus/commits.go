package consensus

// Commit names an entry that was committed. The zero value names none.
//
// The disks alone cannot show that most machines were rolled back together, or that an operator
// who gave Config.Without was wrong. But others may remember. Replicas tell each other the latest
// Commit that they know, and the Machine's clients do the same: see Log.Remind. A log that ends
// before it is never elected.
//
// That stops no sound election, since raft's winner has every committed entry.
type Commit struct {
	Lineage, Term, Index uint64
}

// reminder is the latest commit that this run has been told of. It is never stored.
type reminder struct {
	committed  Position
	remindedAt int // the tick at which that last advanced

	forkTest Position // the entry whose commit shows that this leader is of a fork
}

// Committed implements Log.
func (r *Replica) Committed() Commit {
	latest := later(r.committed, r.applied)
	return Commit{r.lineage, latest.Term, latest.Index}
}

// Remind implements Log.
func (r *Replica) Remind(c Commit) {
	if r.lineage != 0 && c.Lineage == r.lineage && r.committed.before(c.position()) {
		r.committed, r.remindedAt = c.position(), r.ticks
	}
}

func (c Commit) position() Position { return Position{c.Term, c.Index} }

// lacksCommit reports whether a log that ends there is known to lack a committed entry.
func (r *Replica) lacksCommit(last Position) bool { return last.before(r.committed) }

// rolledBack reports whether a committed entry is on none of the disks compared, although most
// look whole. It waits until commits have stopped, or the reports might merely be older.
func (r *Replica) rolledBack(c comparison) bool {
	return c.last.before(c.committed) && r.ticks-r.remindedAt >= missingTicks
}

// hasForked reports whether a hello's sender has gone on without a change of the members that this log shows to be committed.
// Removed and rolled-back replicas can do so together, as all the members that they know. Following them would overwrite saved changes.
func (r *Replica) hasForked(m Message) bool {
	if m.lineage != r.lineage || r.reportedSoundness() != Whole || m.hello.Soundness != Whole || m.hello.Last.Term <= r.last().Term {
		return false
	}
	committed := r.lastCommittedChange()
	return committed != 0 && (m.membership == nil || m.membership.Index < committed)
}

// lastCommittedChange returns the index of the latest Membership that this log shows to be committed, or zero. A leader
// takes a step of its own only once the change before is committed. An operator's change waits for none, so it shows nothing.
func (r *Replica) lastCommittedChange() uint64 {
	committed := r.membershipAt(r.applied.Index).Index
	for i := 1; i < len(r.logged); i++ {
		if isLeadersStep(&r.logged[i-1], &r.logged[i]) {
			committed = max(committed, r.logged[i-1].Index)
		}
	}
	return committed
}
