package consensus

import "go.etcd.io/raft/v3/raftpb"

// Replicas are upgraded one at a time, so their Machines may know different formats of entries. Each
// names its newest in every hello, and a leader's Machine proposes only in the CommonFormat.
//
// Once a log has held an entry of some format, its replica shuts out every peer that does not know that format:
// it ignores that peer's hellos, so never admits it, and it sends entries only to runs that have named the format.
// The disk's Label has the format too, so that an older program refuses the disk.

// unnamedFormat is that of the replicas whose hellos end before the field.
const unnamedFormat = 3

// CommonFormat implements Log. A replica that is not running counts as zero, since it may come back with an older program.
// One that an operator has given up does not count once it is missing, and is shut out if it does come back so.
func (r *Replica) CommonFormat() uint8 {
	common := r.config.Format
	for _, p := range r.peers {
		if !p.leftBehind || !p.outOfTouch() && !p.foreign {
			common = min(common, p.format(r.ticks))
		}
	}
	return common
}

// format returns the one that the peer has named, or zero if it is not running as one of this cluster.
func (p *peer) format(ticks int) uint8 {
	if p.phase(ticks) < Recovering {
		return 0
	}
	return p.report.Format
}

// noteFormat is given each proposal and snapshot before it is saved or sent on. It reads none once the log has the newest format.
func (r *Replica) noteFormat(data []byte) {
	if r.format < r.config.Format && data != nil {
		r.format = max(r.format, r.config.FormatOf(data))
	}
}

// appendToLog adds entries to the log in memory.
func (r *Replica) appendToLog(entries []*raftpb.Entry) {
	for _, e := range entries {
		r.noteFormat(proposalIn(e))
	}
	must(r.log.Append(entries))
	r.noteMemberships(entries)
}

// shutsOut reports whether a message is the hello of a replica that could not apply this log, or is too old.
func (r *Replica) shutsOut(p *peer, m Message) bool {
	if m.hello == nil || m.hello.Format >= max(r.format, r.config.OldestFormat) {
		return false
	}
	if p.quiet >= recentTicks || p.absent || m.run == p.run { // or it is a late one, from before the upgrade of a peer that is running
		p.otherVersionUntil = r.ticks + missingTicks
	}
	return true
}
