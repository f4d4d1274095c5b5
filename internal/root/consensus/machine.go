package consensus

// Machine is the replicated state machine that a replica drives. All calls come
// from the goroutine that drives the replica. A Machine calls its Log only from
// outside these methods.
type Machine interface {
	// Apply is given each committed proposal once, in order. Indexes only rise,
	// across restarts and leaders too, and may skip.
	Apply(index uint64, data []byte)

	// Snapshot captures the state. The function it returns encodes that capture,
	// and may run later on another goroutine. It is nil if the Machine is busy, and should be asked again.
	Snapshot() func() []byte

	// Restore replaces the state with a snapshot's.
	Restore(data []byte) error

	// Lead says that this replica leads, is trusted, and has applied everything
	// that earlier leaders committed. No other leadership has this index,
	// and later ones have higher.
	Lead(index uint64)

	// Follow ends the leadership that Lead began. Proposals and barriers that are
	// still open may or may not take effect.
	Follow()

	// Confirmed says that a quorum still followed this leader after Barrier(id)
	// was called, and that all it had committed by then has been applied.
	Confirmed(id uint64)
}

// Log is what a Machine may ask of its replica. All but Stand and Remind are for the time
// between Lead and Follow.
type Log interface {
	// Propose appends data. Unless Follow comes first, it is applied, and in the
	// order proposed. It is never forwarded to another leader.
	Propose(data []byte)

	// Barrier starts a read barrier. Its Confirmed may never come.
	Barrier(id uint64)

	// Committed returns the latest commit that the replica knows of, for clients to remember.
	Committed() Commit

	// Remind passes on what a client remembers, at any time. The client must be authentic.
	Remind(c Commit)

	// Stand says how well clients reach this replica. A leader hands over to a follower that they reach far better.
	Stand(s Standing)

	// NewcomerElsewhere reports whether a follower's Standing has Newcomer set.
	NewcomerElsewhere() bool

	// CachesElsewhere returns the Caches of the other replicas' Standings.
	CachesElsewhere() [MaxReplicas]Caches

	// CommonFormat returns the lowest Config.Format of all replicas. It is zero unless all of them are running, or were given up.
	CommonFormat() uint8
}

// Standing is how well the Machine's clients reach one replica.
type Standing struct {
	Favour   int  // how many have found no replica clearly quicker to reach
	Newcomer bool // it hears one that waits for the leader in vain
	Deaf     bool // it has tried, and hears no client of that kind
	Linked   bool // it reaches the level above
	Unlinked bool // it needs that level, and has long not reached it

	Caches Caches
}

// Caches has the versions of the latest lists of replicas that clients have shown to one replica. A removed one may lead, and no client that knows of that writes to it.
type Caches struct{ Claimed, Proven struct{ Epoch, Index uint64 } }
