package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Acceptance is an operator's word that the cluster may go on from the longest log,
// although most disks are lost.
type Acceptance struct {
	Given bool
	Terms uint64 // for Config.LossEntry
}

// succession says that a cluster has gone on after a loss, under a new lineage.
//
// The holder of the longest log appends Config.LossEntry to it, in a new term and
// outside raft. The lost disks vote only for a log that has this entry, so every
// later leader's Machine applies it before it leads. The new lineage shuts out any
// lost disk that turns up again, whose committed entries may differ.
type succession struct {
	From  uint64   // the old lineage
	Entry Position // of Config.LossEntry
}

// losses is what a run knows of accepted losses.
type losses struct {
	inSuccession bool       // this process has begun or joined a succession
	accepted     Acceptance // the one under which it did so, if it knows
	succession   succession // zero unless this run began one
	forebears    []forebear // those in its log when it started, or last accepted a loss
}

// pendingAcceptance returns one that has not been acted on yet, or nil.
func (r *Replica) pendingAcceptance() *Acceptance {
	if r.config.Acceptance.Given && r.stage != Trusted {
		return &r.config.Acceptance
	}
	for _, p := range r.peers {
		if p.report.Acceptance.Given && !p.acceptanceUsed && p.quiet < missingTicks {
			return &p.report.Acceptance
		}
	}
	return nil
}

// dropAcceptances drops every one that has been given, once the cluster can go on. Otherwise
// reports from before, arriving late, could make a replica that has caught up accept the loss
// again, and so leave the others.
func (r *Replica) dropAcceptances() {
	r.config.Acceptance = Acceptance{}
	for _, p := range r.peers {
		p.acceptanceUsed = true
	}
}

// renewAcceptance is called when a run that a succession counted on has been replaced. If the succession has
// not got going, most disks may still be lost, and then only the operator's word can admit the new run.
func (r *Replica) renewAcceptance() {
	if r.inSuccession && r.stage != Trusted {
		r.config.Acceptance = r.accepted
	}
}

// acceptLoss starts a succession, if an operator allows it and this replica has the
// longest log.
func (r *Replica) acceptLoss(c comparison, members []*peer) {
	acceptance := r.pendingAcceptance()
	holdsLongest := c.holder == r.config.ID && r.lineage != 0
	if acceptance == nil || !holdsLongest || r.mayMissLongerLog() || len(r.absentNewcomers()) > 0 || r.mayBeCommitting() {
		return
	}
	r.leaveOffice()
	from, m := r.lineage, r.membership()
	makesItself := !m.votersFor(r.config.ID).has(r.config.ID) // it has to lead, as no other has its log
	position := Position{c.term + 1, r.last().Index + 1}
	r.appendToLog([]*raftpb.Entry{{
		Term: new(position.Term), Index: new(position.Index),
		Data: append(binary.BigEndian.AppendUint64([]byte{entryLoss}, from), r.config.LossEntry(acceptance.Terms)...),
	}})
	if makesItself {
		m.Index, m.Roles[r.config.ID-1] = position.Index+1, Voter
		r.appendToLog([]*raftpb.Entry{{Term: new(position.Term), Index: new(m.Index), Data: append([]byte{entryMembership}, m.encode()...)}})
		r.updateView()
	}
	for _, p := range members {
		p.invited = true
	}
	r.enterLineage(r.config.Rand.Uint64()|1, position)
	r.succession, r.forebears = succession{from, position}, r.forebearsInLog()
}

// mayMissLongerLog is about a member that this replica's log does not know. That one may have
// yet to be heard, or have just accepted the loss, in which case its invitation is on the way.
func (r *Replica) mayMissLongerLog() bool {
	return r.ticks < quorumTicks || r.laterDisks() != 0 || slices.ContainsFunc(r.everyone, func(p *peer) bool {
		return p.foreign && p.quiet < missingTicks && p.lineage == r.lineage && r.last().before(p.report.Last)
	})
}

// absentNewcomers returns the Invited replicas that cannot be heard, and that no operator has given up. Nothing else
// waits for them, but once most voters' disks are lost, one of them may have the longest log. So may a member
// that only a peer knows of. That peer would join no succession without it, and none could lead.
func (r *Replica) absentNewcomers() []int {
	var absent replicaSet
	for _, p := range r.peers {
		if r.view.Role(p.id) == Invited && (p.outOfTouch() || p.report.Phase == Missing && !p.foreign) {
			absent |= 1 << p.id
		}
	}
	for _, p := range r.awaited() { // a report that is compared counts here too, however old it is
		absent |= p.report.Unheard & r.view.with(Outside)
	}
	return (absent &^ r.givenUp()).ids()
}

// unknownTo returns the members that an empty replica has heard of, and a peer's log lacks. It has no Membership to show
// them by, so it names them as unheard at once. The peer might otherwise accept a loss before they count as missing.
func (r *Replica) unknownTo(p *peer) replicaSet {
	if r.lineage != 0 || r.view.Index == 0 {
		return 0
	}
	return p.membership.with(Outside) &^ r.view.with(Outside) &^ (1<<p.id | 1<<r.config.ID)
}

// awaitsSuccessors reports whether a replica that has accepted a loss must still wait to lead. Another may have done so too,
// if that one's log is from before a change of the members. Majorities of their voters need not meet, but only one can be joined by all.
func (r *Replica) awaitsSuccessors() bool {
	mayHaveRival := r.membership().Index != 0 && r.lossIsLast(1) || r.madeItselfVoter()
	return mayHaveRival && slices.ContainsFunc(r.awaited(), func(p *peer) bool {
		return r.view.Role(p.id).Votes() && (p.foreign || p.lineage != r.lineage)
	})
}

// madeItselfVoter reports whether the log ends in a loss and a Membership, which no leader has followed.
func (r *Replica) madeItselfVoter() bool {
	return r.membership().Index == r.last().Index && r.lossIsLast(2)
}

// lossIsLast reports whether a loss is the log's nth entry from the end.
func (r *Replica) lossIsLast(nth uint64) bool {
	return slices.ContainsFunc(r.forebears, func(f forebear) bool { return f.Last.Index+nth == r.last().Index })
}

// mayBeCommitting reports whether the lineage that this run has joined may be committing. Just after a succession the reports
// still show most disks as lost. If a root then starts late with the same Acceptance, a follower that
// seems to have the longest log would accept the loss again, and drop what the leader has saved since.
func (r *Replica) mayBeCommitting() bool {
	if r.node == nil { // it has started over, and any leader would admit it by then
		return r.inSuccession && r.ticks < r.twinUntil
	}
	return r.inSuccession && (r.leadTerm != 0 || r.silence < missingTicks)
}

func (r *Replica) hearOfSuccession(m Message) {
	if !r.mayBeOutlasted() {
		r.joinSuccession(m)
		r.followSuccession(m)
	}
}

// joinSuccession takes the new lineage from a hello that invites this run to it. An
// earlier run's invitation would let an empty disk vote long after the loss.
func (r *Replica) joinSuccession(m Message) {
	s := m.hello.Succession
	invited := s.From != 0 && m.toRun == r.run
	related := r.lineage == s.From || r.lineage == 0
	// The holder may have gone by old reports, and the old cluster may have gone on since.
	// What this replica has applied beyond the holder's log cannot be taken back.
	fits := r.applied.Index < s.Entry.Index
	if invited && related && fits && !r.heardUnknownMember(m) {
		r.drain()
		r.leaveOffice()
		r.founders = m.founders
		r.enterLineage(m.lineage, s.Entry)
	}
}

// heardUnknownMember reports whether this process has heard a member that was added after the log of an invitation's sender ends.
// That one has the longer log, and the sender has not waited for it.
func (r *Replica) heardUnknownMember(m Message) bool {
	known := m.knownMembers()
	return slices.ContainsFunc(r.everyone, func(p *peer) bool {
		return known.Role(p.id) == Outside && !r.givenUp().has(p.id) && p.membership.Role(p.id) != Outside && p.membership.Index > known.Index
	})
}

// enterLineage starts this run afresh in a new lineage. As at a creation, empty disks vote,
// since they are the majority.
func (r *Replica) enterLineage(lineage uint64, entry Position) {
	r.changeLineage(lineage)
	r.inSuccession = true
	if acceptance := r.pendingAcceptance(); acceptance != nil {
		r.accepted = *acceptance
	}
	r.dropAcceptances()
	r.suffrage = earlyVote
	r.admit(entry.Term, entry)
}
