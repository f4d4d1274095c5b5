package consensus

import "math"

// Ticket carries a run's admission over to the next process on the same machine. The zero value is no ticket.
//
// It is kept in the machine's memory, which a machine that is rolled back has lost, and it names the disk's last
// write, which an old copy of the disk lacks. So a process that finds a ticket for its disk has forgotten no
// promise. Its restart is no worse than a pause, and it votes without asking anybody.
type Ticket struct {
	Saved, Writing uint64 // the stamps of the last write that was synced, and of the last that was begun

	// The disk may be behind on the rest. The others rely on the runs that this replica has said it knows, a
	// replica whose disk has stalled can lead in a term that it never saved, and its log may still be short of the bar.
	Runs Runs
	Term uint64
	Bar  Position
}

// unknownYet is later than every position in a log.
var unknownYet = Position{math.MaxUint64, math.MaxUint64}

// ticket returns what this run can hand on. A lost disk has to ask the others again.
func (r *Replica) ticket() Ticket {
	if r.stage == Recovering || r.saved.lineage == 0 || r.reportedSoundness() != Whole {
		return Ticket{}
	}
	t := Ticket{Saved: r.saved.stamp, Writing: r.saved.stamp, Runs: r.runs(), Term: r.term, Bar: r.bar}
	if r.writing {
		t.Writing = r.write.Stamps.Latest
	}
	return t
}

// keepTicket must be called after any change to the ticket, before anything that depends on the change leaves the replica.
func (r *Replica) keepTicket() {
	if t := r.ticket(); t != r.config.Ticket && r.config.KeepTicket != nil {
		r.config.Ticket = t
		r.config.KeepTicket(t)
	}
}

// resume admits this run on its predecessor's ticket, if that is for this very disk.
func (r *Replica) resume(t Ticket) {
	namesTheDisk := r.saved.stamp == t.Saved || r.saved.stamp == t.Writing
	if t.Saved == 0 || !namesTheDisk || r.soundness != Whole {
		return
	}
	// This run is later than its predecessor, but than no other. If another machine has taken the id since, it keeps it.
	r.run = t.Runs[r.config.ID-1] + 1
	r.learnRuns(t.Runs)
	r.admit(t.Term, t.Bar)
	r.trustAt = unknownYet // much may have been committed while no process ran
}

// isOnlyResumed reports whether this run is admitted by nothing but a ticket.
func (r *Replica) isOnlyResumed() bool { return r.stage == CatchingUp && r.trustAt == unknownYet }
