package consensus

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	defaultSnapshotAfter = 4 << 20
	entryOverhead        = 100  // about what an entry costs in memory, beyond its data
	maxPromises          = 4096 // kept for a stalled disk; older ones count as lost
)

// durability keeps the disk in step with the log in memory.
//
// Raft is told at once that whatever it appends is stable, so that nothing
// waits for this disk except promises: the votes and acknowledgements that raft
// asks to have sent after the write, a leader's to itself included. A leader
// with a slow disk therefore commits at its followers' pace.
type durability struct {
	disk     Disk
	diskLow  bool     // see NoteDiskLow
	snapshot Snapshot // the newest; raft's storage has only its position

	// What the next write has to cover.
	unsavedFrom     uint64
	unsavedSnapshot bool
	promises        []Message

	// The write under way, or else the last one.
	write         Write
	writing       bool
	writeTicks    int
	writePromises []Message
	writeLast     Position // the end of the log that it leaves

	saved       saved
	reachedMark bool // there was a mark when this process started, and it showed no loss

	encoding Position // of the snapshot being encoded, or zero
	growth   int      // of the log since the last snapshot
	spread   float64  // keeps the replicas from all taking their snapshots at once
}

// saved describes the disk as of the last write that was synced.
type saved struct {
	lineage, term uint64
	soundness     Soundness
	last          Position
	stamp         uint64
	stamped       bool // this run has written it
}

func (r *Replica) load(stored Stored, disk Disk) {
	r.log = raft.NewMemoryStorage()
	r.term, r.lineage, r.format, r.applied = stored.Term, stored.Lineage, stored.Format, stored.Snapshot.Position
	r.resetLog(stored.Snapshot)
	must(r.log.Append(stored.Entries))
	r.noteMemberships(stored.Entries)
	r.forebears = r.forebearsInLog()
	r.disk, r.spread = disk, r.config.Rand.Float64()
	r.soundness, r.unsavedFrom = stored.soundness(r.config.Mark), r.last().Index+1
	r.saved = saved{lineage: r.lineage, term: r.term, soundness: r.soundness, last: r.last(), stamp: stored.Stamps.Latest}
	r.write.Stamps.Latest, r.reachedMark = r.config.Mark, r.config.Mark != 0 && stored.hasReached(r.config.Mark)
}

func (r *Replica) resetLog(snapshot Snapshot) {
	r.logged, r.earlier, _ = snapshot.unwrap()
	must(r.log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: r.confState(), Index: new(snapshot.Index), Term: new(snapshot.Term),
	}}))
	r.snapshot, r.growth = snapshot, 0
}

func (r *Replica) restoreMachine() {
	_, _, data := r.snapshot.unwrap()
	if err := r.machine.Restore(data); err != nil {
		r.err = fmt.Errorf("cannot read the snapshot at index %d: %w", r.snapshot.Index, err)
	}
}

// last returns the end of the log in memory.
func (r *Replica) last() Position {
	index, err := r.log.LastIndex()
	must(err)
	term, err := r.log.Term(index)
	must(err)
	return Position{term, index}
}

// append carries out raft's request to change the log.
func (r *Replica) append(m *raftpb.Message) {
	before := r.membership()
	if s := m.GetSnapshot(); s != nil {
		r.resetLog(Snapshot{Position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}, s.GetData()})
		r.unsavedSnapshot, r.unsavedFrom = true, r.snapshot.Index+1
		_, _, data := r.snapshot.unwrap()
		r.noteFormat(data)
		r.restoreMachine()
		r.reach(r.snapshot.Position)
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		r.appendToLog(entries)
		r.unsavedFrom = min(r.unsavedFrom, entries[0].GetIndex())
	}
	for _, response := range m.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			r.step(response)
			continue
		}
		promise := Message{To: r.config.ID}
		if p := r.peer(int(response.GetTo())); p != nil {
			promise = r.address(p) // now, as the peer may have another run by then
		}
		promise.raft = response
		r.promise(promise)
	}
	if m.GetSnapshot() != nil || r.membership() != before {
		r.configureRaft()
	}
}

// promise holds a message back until all that is now in memory is saved.
func (r *Replica) promise(m Message) { r.promises = appendPromise(r.promises, m) }

func appendPromise(promises []Message, m Message) []Message {
	return append(promises[max(0, len(promises)-maxPromises+1):], m)
}

// save starts a write of all that is unsaved, unless one is under way.
func (r *Replica) save() {
	for !r.writing {
		promises, last := r.promises, r.last().Index
		r.promises = nil
		if r.unsavedSnapshot || r.unsavedFrom <= last || r.labelIsStale() {
			r.writing, r.writePromises = true, promises
			r.startWrite(last)
			return
		}
		if len(promises) == 0 {
			return
		}
		r.sendPromises(promises)
		r.drain()
	}
}

// labelIsStale also demands one write before a run's first promise. The mark may be
// a write behind the disk. If the run acknowledged that write's entries as they are,
// the mark would still match a copy without them.
func (r *Replica) labelIsStale() bool {
	firstWriteDue := r.node != nil && !r.saved.stamped
	changed := r.saved.lineage != r.lineage || r.saved.term != r.term || r.saved.soundness != r.soundness
	return firstWriteDue || changed
}

func (r *Replica) startWrite(last uint64) {
	stamps := r.nextStamps()
	r.write, r.writeLast = Write{Label: Label{r.seat(), r.lineage, r.term, r.soundness, stamps, r.runs(), r.format}, From: r.unsavedFrom}, r.last()
	if r.unsavedSnapshot {
		r.write.Snapshot = new(r.snapshot)
	}
	if r.unsavedFrom <= last {
		entries, err := r.log.Entries(r.unsavedFrom, last+1, math.MaxUint64)
		must(err)
		r.write.Entries = entries
	}
	r.unsavedSnapshot, r.unsavedFrom = false, last+1
	r.keepTicket()
	r.disk.Write(r.write)
}

// Written says that the outstanding Write is synced.
func (r *Replica) Written() {
	r.helloDue = r.helloDue || r.saved.soundness != r.write.Soundness || r.saved.lineage != r.write.Lineage
	r.saved = saved{lineage: r.write.Lineage, term: r.write.Term, soundness: r.write.Soundness, last: r.writeLast, stamp: r.write.Stamps.Latest, stamped: true}
	r.keepTicket()
	r.sendPromises(r.writePromises)
	r.writing, r.writeTicks, r.writePromises = false, 0, nil
}

// sendPromises sends promises that the disk now backs.
func (r *Replica) sendPromises(promises []Message) {
	for _, m := range promises {
		switch p := r.peer(m.To); {
		case p == nil:
			r.step(m.raft)
		case r.keepsFrom(p):
			p.kept = appendPromise(p.kept, m)
		default:
			r.network.Send(m)
		}
	}
}

func (r *Replica) stalled() bool { return r.writeTicks >= stalledTicks }

// snapshotDue is by how much the log may grow. That is the last snapshot's size, so that snapshots never write more than the log does.
// A disk that is filling keeps a shorter log, since its room was set aside for a state that may have grown since.
func (r *Replica) snapshotDue() int {
	due := max(cmp.Or(r.config.SnapshotAfter, defaultSnapshotAfter), len(r.snapshot.Data))
	if r.diskLow {
		return due / 8
	}
	return due
}

func (r *Replica) startSnapshot() {
	if r.encoding.Index != 0 || float64(r.growth) < float64(r.snapshotDue())*(1+r.spread/2) {
		return
	}
	if encode := r.machine.Snapshot(); encode != nil {
		r.encoding, r.growth, r.spread = r.applied, 0, r.config.Rand.Float64()
		r.disk.Encode(encode)
	}
}

// Encoded takes the result of the outstanding Encode.
func (r *Replica) Encoded(data []byte) {
	r.drain() // raft may be sending the old snapshot, or may have received a newer
	position, previous := r.encoding, r.snapshot.Index
	r.encoding = Position{}
	if position.Index <= previous {
		return
	}
	_, err := r.log.CreateSnapshot(position.Index, nil, nil)
	must(err)
	r.snapshot = Snapshot{position, r.wrapSnapshot(position.Index, data)}
	r.unsavedSnapshot, r.unsavedFrom = true, max(r.unsavedFrom, position.Index+1)
	// Memory keeps the entries since the previous snapshot, for followers that lag.
	first, err := r.log.FirstIndex()
	must(err)
	if previous >= first {
		must(r.log.Compact(previous))
	}
}
