package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Disk does a replica's slow work. Its methods must not block or call the
// Replica, which has at most one call of each outstanding.
type Disk interface {
	// Write stores w, all of it or none, and after that sets the mark, if there is
	// one, to w.Stamps.Latest. Replica.Written is to be called once both are synced,
	// and never otherwise: a write that fails is tried again.
	Write(w Write)

	// Encode runs encode, and passes its result to Replica.Encoded.
	Encode(encode func() []byte)
}

// Snapshot is the Machine's state as of a position in the log.
type Snapshot struct {
	Position
	Data []byte
}

// Label is what every write replaces.
type Label struct {
	Seat          Seat
	Lineage, Term uint64
	Soundness     Soundness // at the time of writing
	Stamps        Stamps
	Runs          Runs
	Format        uint8 // the highest that the log has held; a disk may give zero for one that every replica knows
}

// Write is one change to a disk. Nothing that it points to is changed later.
type Write struct {
	Label
	Snapshot *Snapshot       // if set, replaces the old one and the entries that it covers
	From     uint64          // entries from this index on are dropped
	Entries  []*raftpb.Entry // and these take their place
}

// Stored is what a disk holds. The zero value is an empty disk, and a copy is
// that disk as it was then.
type Stored struct {
	Label
	Snapshot Snapshot
	Entries  []*raftpb.Entry // from the snapshot on
}

// After returns what the disk holds once w is stored.
func (s Stored) After(w Write) Stored {
	kept := s.Entries[:min(uint64(len(s.Entries)), w.From-s.Snapshot.Index-1)]
	if w.Snapshot != nil {
		kept = kept[min(uint64(len(kept)), w.Snapshot.Index-s.Snapshot.Index):]
		s.Snapshot = *w.Snapshot
	}
	return Stored{w.Label, s.Snapshot, slices.Concat(kept, w.Entries)}
}
