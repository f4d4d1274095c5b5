package consensus

import "slices"

// Phase says how far a replica has come since it started.
type Phase uint8

// The phases of a replica, as another sees it.
const (
	Missing      Phase = iota // it has not been heard, or has not heard this replica, for a second; or its clock has stopped
	OtherVersion              // it does not know the format of this replica's log, so it is ignored
	Foreign                   // its disk belongs to another cluster, or it counts another number of replicas, so it is ignored
	Recovering                // not yet admitted: it takes no part
	CatchingUp                // admitted, but its state may be old
	Trusted                   // it has applied all that was committed before it started, and its disk is whole
)

var phaseNames = []string{"missing", "other-version", "foreign", "recovering", "catching-up", "trusted"}

func (p Phase) String() string {
	if int(p) >= len(phaseNames) {
		return "unknown"
	}
	return phaseNames[p]
}

// Status is the cluster as one replica sees it.
type Status struct {
	ID       int
	Leader   int    // zero if none has been heard lately
	Leading  bool   // this replica's Machine is between Lead and Follow
	Lineage  uint64 // tells this cluster from any other; zero until it is known
	Term     uint64
	Applied  uint64
	Stalled  bool     // this replica's disk has been at one write for a second or more
	Replicas []Member // in the order of their ids, which may have gaps; this replica is always one

	Committed Membership // the latest that this replica has applied
	ViewIndex uint64     // that of the Membership which Replicas shows
	Removed   bool       // this replica is no longer one of the cluster

	// Waiting says why this replica takes no part, or has had no leader for a second,
	// and what to do about it. Otherwise it is empty.
	Waiting string
}

// Member is one replica in a Status.
type Member struct {
	ID      int
	Role    Role
	Address string // empty unless it was added to a running cluster
	Phase   Phase
	Last    uint64 // the last index in its log, as lately reported
	Disk    Soundness

	// Stalled means that its disk has been at one write for a second or more, as a
	// full one is. It is false for a replica that is Missing.
	Stalled bool

	DiskLow bool // it has said that its disk is nearly full

	// Slow means that it is much further away than the nearest majority, or that it gave up
	// the lead in the last 30 s because clients found another replica quicker.
	Slow bool

	unheard replicaSet // by its own report

	Format uint8 // its Config.Format; zero unless its Phase is at least Recovering
}

// CanCommit reports whether a majority of the replicas take part and can write
// their disks. Without one a leader still renews leases, but saves nothing.
func (s Status) CanCommit() bool {
	return isMajority(s.Replicas, func(m Member) bool { return m.Phase >= CatchingUp && !m.Stalled })
}

// IsOnlyLink reports whether some replica that follows the leader, or leads, is cut from too many others to do without this one.
func (s Status) IsOnlyLink() bool {
	return slices.ContainsFunc(s.Replicas, func(a Member) bool {
		linked := func(b Member) bool { return !a.unheard.has(b.ID) && !b.unheard.has(a.ID) }
		counts := func(b Member) bool { return b.ID != s.ID && b.Phase == Trusted && !b.Stalled && linked(b) }
		return counts(a) && linked(s.Member(s.Leader)) && !isMajority(s.Replicas, counts)
	})
}

// isMajority reports whether most of the members that vote match.
func isMajority(members []Member, match func(Member) bool) bool {
	lead := 0
	for _, m := range members {
		if m.Role.Votes() && match(m) {
			lead++
		} else if m.Role.Votes() {
			lead--
		}
	}
	return lead > 0
}

// Phase returns the phase of the replica that gave the status. Unless that is
// Trusted, its Machine's state must not be used to answer anyone.
func (s Status) Phase() Phase { return s.Member(s.ID).Phase }

// Member returns the replica with that id, or the zero value.
func (s Status) Member(id int) Member {
	if i := slices.IndexFunc(s.Replicas, func(m Member) bool { return m.ID == id }); i >= 0 {
		return s.Replicas[i]
	}
	return Member{}
}

// HungUp says that a connection from a replica has ended. It changes only Status.
func (r *Replica) HungUp(id int) {
	if p := r.peer(id); p != nil {
		p.absent = true
	}
}

// NoteDiskLow says whether this replica's disk is nearly full. Status then shows that on every replica, and this one keeps a shorter log.
func (r *Replica) NoteDiskLow(low bool) { r.diskLow = low }

// Status describes the cluster.
func (r *Replica) Status() Status {
	status := Status{ID: r.config.ID, Leading: r.leading, Lineage: r.lineage, Term: r.term, Applied: r.applied.Index, Stalled: r.stalled(), ViewIndex: r.view.Index}
	status.Replicas, status.Committed, status.Removed = r.describeMembers(), r.membershipAt(r.applied.Index), r.wasRemoved()
	switch {
	case r.node == nil || r.ticks < r.twinUntil && r.stage != Trusted || r.leadTerm == 0 && r.silence >= missingTicks:
		status.Waiting = r.waiting(status.Replicas)
	case r.leadTerm != 0 || r.silence < quorumTicks:
		status.Leader = int(r.node.BasicStatus().Lead)
	}
	return status
}

func (r *Replica) describeMembers() []Member {
	members := make([]Member, 0, len(r.peers)+1)
	for id := 1; id <= MaxReplicas; id++ {
		var m Member
		switch p := r.peer(id); {
		case p == nil:
			m = Member{Phase: r.shownPhase(), Last: r.last().Index, Disk: r.saved.soundness, Stalled: r.stalled(), DiskLow: r.diskLow, Slow: r.ticks < r.yieldedUntil, Format: r.config.Format}
		case r.view.Role(id) == Outside:
			continue
		default:
			m = Member{Phase: p.phase(r.ticks), Last: p.report.Last.Index, Disk: p.report.Soundness, Format: p.format(r.ticks)}
			if m.Phase >= Recovering {
				m.Stalled, m.DiskLow, m.Slow, m.unheard = p.report.Stalled, p.report.DiskLow, r.slow(p), p.report.Unheard
			}
		}
		m.ID, m.Role, m.Address = id, r.view.Role(id), r.view.Addresses[id-1]
		members = append(members, m)
	}
	return members
}

// shownPhase is Foreign if a majority belongs to another cluster than this replica does. Those that have withdrawn are no cluster.
func (r *Replica) shownPhase() Phase {
	foreign := 0
	for _, p := range r.voters {
		if p.phase(r.ticks) == Foreign && p.fork == nil {
			foreign++
		}
	}
	if foreign > r.voterCount()/2 {
		return Foreign
	}
	return r.phase()
}

// phase is the run's stage, except that it shows Trusted only once the cluster exists and the disk is whole.
func (r *Replica) phase() Phase {
	if r.lineage == 0 || r.saved.soundness != Whole {
		return min(r.stage, CatchingUp)
	}
	return r.stage
}

func (p *peer) phase(ticks int) Phase {
	switch {
	case ticks < p.otherVersionUntil:
		return OtherVersion
	case p.outOfTouch() || p.absent:
		return Missing
	case p.foreign:
		return Foreign
	case p.ignoresLeader():
		return Missing
	default:
		return p.report.Phase
	}
}
