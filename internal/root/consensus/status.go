package consensus

import (
	"fmt"
	"slices"
)

// Phase says how far a replica has come since it started.
type Phase uint8

// The phases of a replica, as another sees it.
const (
	Missing    Phase = iota // not heard from for a second, or its clock has stopped
	Foreign                 // its disk belongs to another cluster, so it is ignored
	Recovering              // not yet admitted: it takes no part
	CatchingUp              // admitted, but its state may be old
	Trusted                 // it has applied all that was committed before it started
)

var phaseNames = []string{"missing", "foreign", "recovering", "catching-up", "trusted"}

func (p Phase) String() string {
	if int(p) >= len(phaseNames) {
		return "unknown"
	}
	return phaseNames[p]
}

// Status is the cluster as one replica sees it.
type Status struct {
	ID       int
	Leader   int  // zero if none has been heard lately
	Leading  bool // this replica's Machine is between Lead and Follow
	Term     uint64
	Applied  uint64
	Stalled  bool     // this replica's disk has been at one write for a second or more
	Replicas []Member // by id, this replica too

	// Waiting says what keeps this replica from taking part, and what to do about
	// it. It is empty once the replica is admitted.
	Waiting string
}

// Member is one replica in a Status.
type Member struct {
	ID    int
	Phase Phase
	Last  uint64 // the last index in its log, as lately reported

	// Stalled means that its disk has been at one write for a second or more, as a
	// full one is. It is false for a replica that is Missing.
	Stalled bool
}

// CanCommit reports whether a majority of the replicas take part and can write
// their disks. Without one a leader still renews leases, but saves nothing.
func (s Status) CanCommit() bool {
	writers := 0
	for _, m := range s.Replicas {
		if m.Phase >= CatchingUp && !m.Stalled {
			writers++
		}
	}
	return writers > len(s.Replicas)/2
}

// Phase returns the phase of the replica that gave the status. Unless that is
// Trusted, its Machine's state must not be used to answer anyone.
func (s Status) Phase() Phase { return s.Replicas[s.ID-1].Phase }

// HungUp says that a connection from a replica has ended. It changes only Status.
func (r *Replica) HungUp(id int) {
	if p := r.peer(id); p != nil {
		p.absent = true
	}
}

// Status describes the cluster.
func (r *Replica) Status() Status {
	status := Status{ID: r.config.ID, Leading: r.leading, Term: r.term, Applied: r.applied.Index, Stalled: r.stalled()}
	for _, p := range r.peers {
		status.Replicas = append(status.Replicas, Member{p.id, p.phase(), p.report.Last.Index, p.report.Stalled && p.phase() != Missing})
	}
	status.Replicas = slices.Insert(status.Replicas, r.config.ID-1, Member{r.config.ID, r.phase(), r.last().Index, r.stalled()})
	switch {
	case r.node == nil:
		status.Waiting = r.waiting()
	case r.leadTerm != 0 || r.silence < quorumTicks:
		status.Leader = int(r.node.BasicStatus().Lead)
	}
	return status
}

func (r *Replica) phase() Phase {
	switch {
	case r.trusted && r.lineage != 0:
		return Trusted
	case r.node != nil:
		return CatchingUp
	default:
		return Recovering
	}
}

func (p *peer) phase() Phase {
	switch {
	case p.quiet >= missingTicks || p.absent:
		return Missing
	case p.foreign:
		return Foreign
	default:
		return p.report.Phase
	}
}

func (r *Replica) waiting() string {
	var missing, foreign []int
	empty := r.last().Index == 0
	for _, p := range r.peers {
		empty = empty && p.report.Last.Index == 0
		switch p.phase() {
		case Missing:
			missing = append(missing, p.id)
		case Foreign:
			foreign = append(foreign, p.id)
		}
	}
	switch {
	case len(foreign) > 0:
		return fmt.Sprintf("roots %v hold another cluster's data than root %d: empty the data directories that are out of date", foreign, r.config.ID)
	case len(missing) > 0 && empty || len(missing) > r.config.Replicas/2:
		return fmt.Sprintf("waiting for roots %v: start them", missing)
	case len(missing) > 0:
		return fmt.Sprintf("waiting for roots %v: start them, with empty disks if need be, or restart another root with --without", missing)
	case r.mayGoOn(r.peers):
		return "waiting to be admitted by a leader, or for all roots to hear each other"
	case empty:
		return "every root is empty: restore a backup or, to make a new cluster, start them all with --create and the same cluster file"
	default:
		return "most roots are empty, so saved changes may be lost: restore a backup, or restart one root with --accept-loss and check the cap"
	}
}
