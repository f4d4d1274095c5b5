package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The first byte of an entry says what it holds. An empty entry holds nothing.
const (
	entryProposal   = 1 // the Machine's data
	entryLineage    = 2 // a lineage; the first one applied is the cluster's
	entryLoss       = 3 // the lineage that an accepted loss ends, and then the Machine's data
	entryMembership = 4 // a Membership
)

// proposalIn returns the Machine's data in an entry, or nil.
func proposalIn(e *raftpb.Entry) []byte {
	switch data := e.GetData(); {
	case len(data) == 0:
		return nil
	case data[0] == entryProposal:
		return data[1:]
	case data[0] == entryLoss:
		return data[1+8:]
	default:
		return nil
	}
}

type leadership struct {
	leadTerm        uint64 // the term in which raft has this replica lead, or zero
	leading         bool   // the Machine has been told
	ledFrom         uint64 // the index that it was told
	lineageProposed bool   // it has proposed a lineage
	proposals       []*raftpb.Entry
	barriers        []byte // ids, 8 bytes each
	heartbeatSent   bool   // a barrier has served as this tick's heartbeat
	favouriteTicks  int    // ticks for which a follower has been the favourite
	deferral
	commitPace

	hasDecided bool // a proposal of this term has been applied
}

// Propose implements Log.
func (r *Replica) Propose(data []byte) {
	if r.leading {
		r.noteFormat(data) // raft sends an entry before it appends it
		r.proposals = append(r.proposals, &raftpb.Entry{Data: append([]byte{entryProposal}, data...)})
	}
}

// Barrier implements Log.
func (r *Replica) Barrier(id uint64) {
	if r.leading {
		r.barriers = binary.BigEndian.AppendUint64(r.barriers, id)
	}
}

// submit hands raft all that the Machine has asked for, as one append and one
// round of heartbeats.
func (r *Replica) submit() {
	if len(r.proposals) > 0 {
		r.propose(r.proposals...)
	}
	if len(r.barriers) > 0 {
		r.node.ReadIndex(r.barriers)
		r.heartbeatSent = true
	}
	r.proposals, r.barriers = nil, nil
}

// propose appends entries. If raft's backlog is full the leader resigns, since
// it may not skip a proposal and go on.
func (r *Replica) propose(entries ...*raftpb.Entry) {
	m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.config.ID)), Entries: entries}
	if r.node.Step(m) != nil {
		r.Resign()
	}
}

func (r *Replica) confirm(reads []raft.ReadState) {
	for _, read := range reads {
		for ids := read.RequestCtx; len(ids) > 0 && r.leading; ids = ids[8:] {
			r.machine.Confirmed(binary.BigEndian.Uint64(ids))
		}
	}
}

// apply carries out raft's request to apply committed entries.
func (r *Replica) apply(m *raftpb.Message) {
	for _, e := range m.GetEntries() {
		r.reach(Position{e.GetTerm(), e.GetIndex()})
		r.growth += entryOverhead + len(e.GetData())
		if proposal := proposalIn(e); proposal != nil {
			r.rebooted, r.hasDecided = r.rebooted && !r.bar.before(r.applied), e.GetTerm() == r.leadTerm
			r.machine.Apply(e.GetIndex(), proposal)
		} else if data := e.GetData(); len(data) > 0 && data[0] == entryLineage && r.lineage == 0 {
			r.lineage, r.helloDue = binary.BigEndian.Uint64(data[1:]), true
		}
		if e.GetTerm() == r.leadTerm && !r.leading {
			r.takeOffice()
		}
	}
	for _, done := range m.GetResponses() {
		r.step(done)
	}
}

// reach notes how far the log has been applied.
func (r *Replica) reach(position Position) {
	r.applied, r.releaseAt = position, 0
	r.checkTrust()
	for _, p := range r.peers {
		r.helloDue = r.helloDue || p.admitAt == position.Index
	}
}

// takeOffice is called once an entry of the leader's own term is applied.
func (r *Replica) takeOffice() {
	if r.lineage == 0 {
		r.proposeLineage()
		return
	}
	r.leading, r.ledFrom = true, r.applied.Index
	r.machine.Lead(r.applied.Index)
}

// proposeLineage ends a cluster's creation, once every disk is whole. A disk that was
// never written would later count as lost, and make one real loss a majority.
func (r *Replica) proposeLineage() {
	everywhere := r.compare(r.peers).whole == r.voterCount()
	if everywhere && !r.lineageProposed {
		r.lineageProposed = true
		must(r.node.Propose(binary.BigEndian.AppendUint64([]byte{entryLineage}, r.config.Rand.Uint64()|1)))
	}
}

func (r *Replica) leaveOffice() {
	if r.leading {
		r.machine.Follow()
	}
	r.leadership = leadership{}
	for _, p := range r.everyone {
		p.unanswered, p.snapshotTicks, p.admitAt, p.match, p.lazy, p.held = 0, 0, 0, 0, false, nil
	}
	r.resetElection()
	r.silence = recentTicks
}

func (r *Replica) tickLeader(late time.Duration) {
	answering := 1
	for _, p := range r.peers {
		p.unanswered++
		if p.follows(r.strain.patience(p)) && r.view.Role(p.id).Votes() {
			answering++
		}
		p.snapshotTicks--
		if p.snapshotTicks == 0 {
			// It may still be on its way. Raft now probes behind it, and sends it again only if that is refused.
			r.node.ReportSnapshot(uint64(p.id), raft.SnapshotFinish)
		}
	}
	if answering <= r.voterCount()/2 || r.othersWriteQuickly() && r.stalled() {
		r.Resign()
		return
	}
	if r.lineage == 0 && r.applied.Term == r.leadTerm {
		r.proposeLineage()
	}
	if r.yieldToFavourite(late) {
		return
	}
	r.chooseEager()
	if !r.heartbeatSent {
		r.node.Tick()
	}
	r.heartbeatSent = false
}
