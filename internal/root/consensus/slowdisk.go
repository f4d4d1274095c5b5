package consensus

const (
	// An election takes three writes in a row, and nodes' leases outlast about 1.5 s without a leader.
	quickCommitTicks = 12
	// Shared storage does not recover for all at the same moment, so a slow commit is remembered for 10 s.
	slowCommitMemory = 500
)

// commitPace is how quickly a leader's entries have been committed of late.
type commitPace struct {
	timed     uint64 // the index of the entry that is being timed
	timedFrom int    // the tick at which that began
	slowUntil int    // the tick until which the majority's disks count as slow
}

// othersWriteQuickly is called at each tick of a leader. It reports whether an entry has just
// been committed quickly, and none slowly for some time.
//
// Only then is a leader's stalled disk a reason to go. Leases need no disk while a leader stays, but an election does.
func (r *Replica) othersWriteQuickly() bool {
	if r.applied.Index < r.timed {
		if r.ticks-r.timedFrom > quickCommitTicks+r.tripTicks() {
			r.slowUntil = r.ticks + slowCommitMemory
		}
		return false
	}
	r.timed, r.timedFrom = r.last().Index, r.ticks
	return r.applied.Term == r.leadTerm && r.applied.Index > r.lastTick && r.ticks >= r.slowUntil
}
