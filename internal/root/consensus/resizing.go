package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// fewestVoters is the least that can lose one. Only the removal of a replica that is down may go one below it.
const fewestVoters = 3

// ErrNotLeader means that only a leader can do that.
var ErrNotLeader = errors.New("this root does not lead")

// Hold keeps the leader from changing who votes, for as long as any member asks for that. It is for data outside
// the log that are still being copied, and for clients that are still being told. It does not keep a replica that is down.
func (r *Replica) Hold(hold bool) { r.holds = hold }

// WithAdded returns the Membership that invites a replica, and the id that it gets. That is the present one if the address has one already.
func (r *Replica) WithAdded(address string) (m Membership, id int, err error) {
	r.drain()
	m = r.membership()
	if id = 1 + slices.Index(m.Addresses[:], address); m.Role(id) > Voter {
		return m, id, fmt.Errorf("root %d at that address is still being removed", id)
	} else if id != 0 {
		return m, id, nil
	}
	if id = 1 + slices.Index(m.Roles[:], Outside); id == 0 {
		return m, id, fmt.Errorf("a cluster has at most %d roots", MaxReplicas)
	}
	if down := m.voters() &^ r.working(); down != 0 {
		return m, id, fmt.Errorf("every root must learn of a new one, and roots %v do not work now: start them, or remove them first", down.ids())
	}
	m.Roles[id-1], m.Addresses[id-1] = Invited, address
	return m, id, nil
}

// WithInvited is WithAdded for an addition that has been checked already, and has its id. An id that is in use stays as it is.
func (r *Replica) WithInvited(id int, address string) Membership {
	r.drain()
	m := r.membership()
	if m.Role(id) == Outside {
		m.Roles[id-1], m.Addresses[id-1] = Invited, address
	}
	return m
}

// WithRemoved returns the Membership that begins a replica's removal. That is the present one if it has begun.
// With an error it is still safe to propose, since the replica goes on voting until the others can do without it.
func (r *Replica) WithRemoved(id int) (Membership, error) {
	r.drain()
	m := r.membership()
	switch m.Role(id) {
	case Outside:
		return m, fmt.Errorf("there is no root %d", id)
	case Invited, Joining:
		m.Roles[id-1], m.Addresses[id-1] = Outside, ""
	case Voter:
		m.Roles[id-1] = Retiring
		return m, checkRemoval(id, m.with(Voter), r.working(), r.working())
	case Retiring, Leaving:
	}
	return m, nil
}

// checkRemoval returns why the voters that would be left cannot do without one, or nil.
//
// Without a replica that is down, too few of them may be unready to make a majority with one more. That one could
// be a machine that has been replaced, of which they have not heard.
func checkRemoval(id int, left, working, ready replicaSet) error {
	unready := left &^ ready
	switch {
	case working.has(id) && left.size() < fewestVoters, left.size() < fewestVoters-1:
		return fmt.Errorf("that would leave %d roots, too few to survive the loss of one: add another root first", left.size())
	case working.has(id) && unready != 0, unready.size() >= left.size()/2:
		return fmt.Errorf("roots %v do not work now, so the rest need root %d: start them, or remove them first", unready.ids(), id)
	}
	return nil
}

// Change proposes what WithAdded or WithRemoved has just returned. Status shows it once it is committed.
//
// Only a leader that has committed an entry of its own term may. An earlier leader's change that is
// not in its log can then never be committed, so the two cannot add up to a step of two voters.
func (r *Replica) Change(m Membership) error {
	if !r.leading {
		return ErrNotLeader
	}
	if m != r.membership() {
		m.Index = r.last().Index + 1
		r.propose(&raftpb.Entry{Data: append([]byte{entryMembership}, m.encode()...)})
		r.drain()
	}
	return nil
}

// working returns the members that have caught up and can write their disks.
func (r *Replica) working() (set replicaSet) {
	for _, m := range r.describeMembers() {
		if m.Phase == Trusted && !m.Stalled {
			set |= 1 << m.ID
		}
	}
	return set
}

// ready returns those of them that have saved the latest Membership and an entry of this leader, and know all the runs that it does.
func (r *Replica) ready() (set replicaSet) {
	index, runs := max(r.view.Index, r.ledFrom), r.runs()
	if !r.saved.last.before(Position{r.leadTerm, index}) {
		set = 1 << r.config.ID
	}
	for _, p := range r.peers {
		if p.match >= index && p.report.Runs == runs {
			set |= 1 << p.id
		}
	}
	return set & r.working()
}

// advanceMembership has the leader take the next step of any replica that is coming or going. Each
// step waits for the commit of the one before, so that the majorities of any two leaders meet.
func (r *Replica) advanceMembership() {
	m := r.view
	if !r.leading || m.with(Invited, Joining, Retiring, Leaving) == 0 || m.Index > r.applied.Index {
		return
	}
	id, role := r.nextStep()
	switch id {
	case 0:
	case r.config.ID:
		r.Resign()
	default:
		if m.Roles[id-1] = role; role == Outside {
			m.Addresses[id-1] = ""
		}
		must(r.Change(m))
	}
}

// nextStep returns a replica and the role that it can take now, or zero.
func (r *Replica) nextStep() (int, Role) {
	m, ready, working := &r.view, r.ready(), r.working()
	if leaving := m.with(Leaving).ids(); len(leaving) > 0 { // first, since it still counts by the voters from before
		return leaving[0], Outside
	}
	held := r.holds || slices.ContainsFunc(r.peers, func(p *peer) bool { return p.report.Holds && working.has(p.id) })
	// A replica that has not heard of a new voter could later compare logs with some that were rolled back, and leave that voter out.
	allKnow := m.voters()&^ready == 0
	for id := 1; id <= MaxReplicas; id++ {
		switch role := m.Role(id); {
		case held && working.has(id):
		case role == Invited && ready.has(id):
			return id, Joining
		case role == Joining && ready.has(id) && allKnow:
			return id, Voter
		case role == Retiring && checkRemoval(id, m.voters()&^(1<<id), working, ready) == nil:
			return id, Leaving
		}
	}
	return 0, Outside
}

// isLeadersStep reports whether one Membership follows another by nextStep.
func isLeadersStep(from, to *Membership) bool {
	entered := func(role Role) replicaSet { return to.with(role) &^ from.with(role) }
	return entered(Joining)|entered(Voter)|entered(Leaving)|entered(Outside)&from.with(Leaving) != 0
}
