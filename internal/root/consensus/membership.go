package consensus

import (
	"bytes"
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Role is what an id is to the cluster. An operator takes the steps marked *, and the leader takes the rest: see resizing.go.
//
//	Outside ─*▶ Invited ─▶ Joining ─▶ Voter ─*▶ Retiring ─▶ Leaving ─▶ Outside
//
// Only two of the steps change who votes. Each has a role on its outer side in which a replica does not vote, but is
// heard in every comparison of logs. So a comparison that goes by a Membership one step too early or too late misses no voter.
type Role uint8

// The roles. Their values are stored.
const (
	Outside  Role = iota
	Invited       // it gets the log, and nobody waits for it
	Joining       // it has caught up
	Voter         // it counts in every majority
	Retiring      // it still votes
	Leaving       // it no longer counts
)

func (r Role) String() string {
	return []string{"outside", "invited", "joining", "voter", "retiring", "leaving", "unknown"}[min(r, Leaving+1)]
}

// Votes reports whether a replica in this role counts in a majority.
func (r Role) Votes() bool { return r == Voter || r == Retiring }

// Membership says which replicas make up the cluster. Each is an entry of the log, and holds
// from the moment that a log has it, committed or not. Raft's own changes hold once they are
// applied, which is safe only if a replica never forgets how far its log was committed.
type Membership struct {
	Index     uint64              // of its entry; zero for the one that the cluster began with
	Founders  replicaSet          // the voters that it began with
	Roles     [MaxReplicas]Role   // by id
	Addresses [MaxReplicas]string // by id, of those that were added
}

func founding(founders replicaSet) Membership {
	m := Membership{Founders: founders}
	for _, id := range founders.ids() {
		m.Roles[id-1] = Voter
	}
	return m
}

// Role returns that of an id, which need not be a possible one.
func (m *Membership) Role(id int) Role {
	if id < 1 || id > MaxReplicas {
		return Outside
	}
	return m.Roles[id-1]
}

func (m *Membership) with(roles ...Role) (set replicaSet) {
	for i, role := range m.Roles {
		if slices.Contains(roles, role) {
			set |= 1 << (i + 1)
		}
	}
	return set
}

func (m *Membership) voters() replicaSet { return m.with(Voter, Retiring) }

// votersFor returns the voters by which one replica counts. One that is Leaving still counts itself, since it
// may hold the only good copy of an entry, and must then lead. Its majorities meet those of the others.
func (m *Membership) votersFor(id int) replicaSet {
	return m.voters() | m.with(Leaving)&(1<<id)
}

func (m *Membership) encode() []byte {
	data, err := json.Marshal(m)
	must(err)
	return data
}

// members is what a replica knows of who makes up the cluster.
type members struct {
	founders replicaSet   // from the disk, or else from the Config
	logged   []Membership // the snapshot's if it has one, and then those of the log
	earlier  []uint64     // the indexes of those just before them, as far back as is known

	// view is the Membership of the longest log that this replica has heard of. Raft goes by its own log's. All else
	// goes by view, since a replica that has restarted must hear today's members, which its disk may not know.
	view     Membership
	everyone []*peer // one for every other id, member or not, so that no run is forgotten
	peers    []*peer // the other members, by view
	voters   []*peer // those of them that vote
}

// membershipAt returns the one that holds at an index of the log.
func (r *Replica) membershipAt(index uint64) Membership {
	for _, m := range slices.Backward(r.logged) {
		if m.Index <= index {
			return m
		}
	}
	return founding(r.founders)
}

// changesUpTo returns the index of each Membership up to an index of the log, with none left out after the first.
// The first is the founders', unless a snapshot of 0.6.0 has replaced it.
func (r *Replica) changesUpTo(index uint64) []uint64 {
	changes := slices.Clone(r.earlier)
	for _, m := range r.logged {
		if m.Index <= index {
			changes = append(changes, m.Index)
		}
	}
	return changes
}

// HasSkipped reports whether the committed log is known to have passed an index with no change of the Membership there.
// If another log has committed such a change, the two have forked.
func (r *Replica) HasSkipped(index uint64) bool {
	changes := r.changesUpTo(r.applied.Index)
	return len(changes) > 0 && changes[0] < index && index <= r.applied.Index && !slices.Contains(changes, index)
}

// membership returns the log's latest.
func (r *Replica) membership() Membership { return r.membershipAt(unknownYet.Index) }

// voterCount is the number of which a majority is needed.
func (r *Replica) voterCount() int { return r.view.votersFor(r.config.ID).size() }

// noteMemberships follows entries into the log, where they replace any from their first index on.
func (r *Replica) noteMemberships(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		r.logged = slices.DeleteFunc(r.logged, func(m Membership) bool { return m.Index >= entries[0].GetIndex() })
	}
	for _, e := range entries {
		if data := e.GetData(); len(data) > 0 && data[0] == entryMembership {
			var m Membership
			must(json.Unmarshal(data[1:], &m))
			r.logged = append(r.logged, m)
		}
	}
}

// updateView takes the Membership of the longest log. A leader goes by its own.
func (r *Replica) updateView() {
	view, longest := r.membership(), r.last()
	for _, p := range r.everyone {
		related := !p.foreign && (r.lineage == 0 || p.lineage == r.lineage)
		if r.leadTerm == 0 && related && longest.before(p.report.Last) {
			view, longest = p.membership, p.report.Last
		}
	}
	if view == r.view {
		return
	}
	r.view, r.peers, r.voters, r.helloDue = view, nil, nil, true
	for _, p := range r.everyone {
		if view.Role(p.id) != Outside {
			r.peers = append(r.peers, p)
		}
		if view.Role(p.id).Votes() {
			r.voters = append(r.voters, p)
		}
	}
}

// wasRemoved reports whether most voters have told this run that a committed Membership lacks it.
// One alone may lag, and not know that the replica has been added. So may any number that have yet to catch up.
func (r *Replica) wasRemoved() bool {
	if r.view.Role(r.config.ID) != Outside {
		return false
	}
	agreeing := 0
	for _, p := range r.voters {
		current := p.report.Phase == Trusted && p.report.Runs[r.config.ID-1] == r.run
		if current && p.membership == r.view && p.report.Committed.Index >= r.view.Index {
			agreeing++
		}
	}
	return agreeing > len(r.voters)/2
}

// confState returns the log's latest Membership as raft takes it.
func (r *Replica) confState() *raftpb.ConfState {
	m, state := r.membership(), new(raftpb.ConfState)
	for id := 1; id <= MaxReplicas; id++ {
		if m.votersFor(r.config.ID).has(id) {
			state.Voters = append(state.Voters, uint64(id))
		} else if m.Role(id) != Outside {
			state.Learners = append(state.Learners, uint64(id))
		}
	}
	return state
}

// configureRaft brings raft to the log's latest Membership. Voters are added first, so that it never counts too few.
func (r *Replica) configureRaft() {
	state := r.confState()
	for _, id := range state.GetVoters() {
		r.changeRaft(raftpb.ConfChangeAddNode, id)
	}
	for id := uint64(1); id <= MaxReplicas; id++ {
		if slices.Contains(state.GetLearners(), id) {
			r.changeRaft(raftpb.ConfChangeAddLearnerNode, id)
		} else if !slices.Contains(state.GetVoters(), id) {
			r.changeRaft(raftpb.ConfChangeRemoveNode, id)
		}
	}
	r.updateView()
}

func (r *Replica) changeRaft(change raftpb.ConfChangeType, id uint64) {
	r.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(id)})
}

// Once the Membership has changed, a snapshot begins with this and a line that holds it. The Machine's data follow.
const snapshotPrefix = "\xffmembership "

// snapshotLine is that line.
type snapshotLine struct {
	Membership
	Earlier []uint64 `json:",omitempty"` // see members.earlier; 0.6.0 neither writes nor reads it
}

func (r *Replica) wrapSnapshot(index uint64, data []byte) []byte {
	m := r.membershipAt(index)
	if m.Index == 0 {
		return data
	}
	line, err := json.Marshal(snapshotLine{m, r.changesUpTo(m.Index - 1)})
	must(err)
	return slices.Concat([]byte(snapshotPrefix), line, []byte("\n"), data)
}

// unwrap returns a snapshot's Membership, if it has one, the indexes of those before it, and the Machine's data.
func (s Snapshot) unwrap() (logged []Membership, earlier []uint64, data []byte) {
	rest, wrapped := bytes.CutPrefix(s.Data, []byte(snapshotPrefix))
	if !wrapped {
		return nil, []uint64{0}, s.Data
	}
	text, data, _ := bytes.Cut(rest, []byte("\n"))
	var line snapshotLine
	must(json.Unmarshal(text, &line))
	return []Membership{line.Membership}, line.Earlier, data
}
