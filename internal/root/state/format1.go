package state

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// An entry of format 1 must do what it did when it was written. If it left more reserved now, a lowering after
// it that was reported saved could be refused on replay. This file has all that such an entry does differently from one of
// format 2, and with format1history.go it converts that format's snapshots. The live rules know nothing of either.

// Address says where a node can be called.
type Address struct {
	_    struct{} `cbor:",toarray"`
	Node string
	Addr netip.AddrPort
}

// storedFloor is what was reserved for a removed node.
type storedFloor struct {
	Node  string
	Floor power.Watts
}

// format1 is a State under the rules of format 1. Its methods hide those of format 2.
type format1 struct{ format2 }

func asFormat1(s *State) format1 { return format1{format2{State: s, jobsPerNode: 1}} }

func (s format1) apply(index uint64, c Command) Result {
	switch g := c.Genesis; {
	case g == nil || s.Created():
	case g.Backup == nil:
		s.begin(index, g)
		s.Feed = 0 // the first leader of a later format takes it from its cluster file
	default:
		if backup, err := Restore(g.Backup); err == nil && backup.Created() {
			*s.State = *backup
			s.restore(g.Epoch, index)
		}
	}
	return s.enact(index, c, s.request, s.update)
}

// restore trusts the backup's cap, and sends every node to the lowest setting first.
func (s format1) restore(epoch, index uint64) {
	s.Epoch, s.Base = max(epoch, s.Epoch+1), s.Revision
	s.Revision += index
	var nodes []*Node
	for _, e := range s.Enclaves {
		*e = Enclave{Name: e.Name, Members: e.Members, Size: e.Size}
		e.Held = power.Watts(len(e.Members)) * (s.Max - s.Min)
		e.Roster = s.Revision
		nodes = append(nodes, e.Members...)
	}
	for _, n := range nodes {
		n.Leaving, n.Published, n.FloorSince = s.Revision, s.Min, cmp.Or(n.FloorSince, s.Revision)
		s.reserve(n, s.Max)
		s.awaitConfirmation(n)
	}
	s.await(SetFloor, namesOf(nodes))
}

// request records no Change.Was, and lets a change of tokens refuse an earlier IfRevision.
func (s format1) request(r *Request) Result {
	if result, seen := s.results[r.ID]; seen {
		return result
	}
	change, refusal := s.plan(r)
	if refusal == nil {
		change()
	}
	if refusal == nil && !r.Kind.IsNotice() {
		s.Changed = s.Revision
	}
	result := Result{Revision: s.Revision, Refusal: refusal}
	s.remember(r, result)
	return result
}

// plan knows no feed, no shared nodes, and no bound on tokens, jobs or pending changes.
func (s format1) plan(r *Request) (func(), *Refusal) {
	if refusal := s.checkConditions(r); refusal != nil {
		return nil, refusal
	}
	change, refusal := s.planKind(r)
	switch {
	case r.Kind == SetCap:
		return func() { s.setCap(SetCap, r.Watts) }, refuseUnlessFit(s.floors.needed, r.Watts)
	case r.Kind == AddToken && r.Account != nil:
		return s.planAccount(r.Account)
	case change == nil || r.Kind == RevokeToken:
		return change, refusal
	case r.Kind.IsNotice():
		return change, nil // the only refusal that comes with a change is for too many jobs
	case r.Kind == SetFloor:
		return s.planFloor(r)
	case refusal != nil && refusal.Code != EnclaveSize:
		return nil, refusal
	case r.Kind == AddNodes && s.floors.needed > s.Cap: // even if strays have reserved all that it asks for
		return nil, refuseUnlessFit(s.floors.needed, s.Cap)
	}
	return change, cmp.Or(s.checkSizesByTrial([]string{r.To}, func(trial format1) {
		change, _ := trial.planKind(r)
		change()
	}), refusal)
}

func refuseUnlessFit(floors, limit power.Watts) *Refusal {
	if floors > limit {
		return new(State).underFloors("", limit, floors, 0)
	}
	return nil
}

// planFloor takes a valid request. It refuses even a lowering if the floors
// will not fit after it, and it waits for no device that has the floor already.
func (s format1) planFloor(r *Request) (func(), *Refusal) {
	names, _ := expand(r.Nodes)
	nodes, needed := make([]*Node, len(names)), s.floors.needed
	for i, name := range names {
		nodes[i] = s.nodes[name]
		needed += max(nodes[i].Reserved, r.Watts) - nodes[i].counted.needed
	}
	return func() {
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != r.Watts })
		for _, n := range nodes {
			n.Floor, n.FloorSince = r.Watts, cmp.Or(n.FloorSince, s.Revision)
			s.publishIfReserved(n)
		}
		s.await(SetFloor, namesOf(nodes))
	}, refuseUnlessFit(needed, s.Cap)
}

// checkSizesByTrial makes no exception for an enclave that is too small already. Only a cluster
// that began with few nodes has such an enclave, so the change is simply tried on a copy.
func (s format1) checkSizesByTrial(named []string, change func(trial format1)) *Refusal {
	if !slices.ContainsFunc(s.Enclaves, func(e *Enclave) bool { return 0 < e.Size && e.Size < s.MinEnclave }) {
		return nil
	}
	trial, total := asFormat1(must(Restore(s.Snapshot()))), 0
	change(trial)
	for _, e := range trial.Enclaves {
		total += e.Size
	}
	for _, e := range trial.Enclaves {
		before := s.Enclave(e.Name)
		concerned := before == nil || before.Size != e.Size || slices.Contains(named, e.Name)
		if concerned && e.Size != 0 && (e.Size < min(s.MinEnclave, total) || e.Size > s.MaxEnclave) {
			return s.refuseSize(e.Name, e.Size)
		}
	}
	return nil
}

func (s format1) update(u *Update) {
	s.format2.update(&Update{Leases: u.Leases, Gone: u.Gone})
	for _, n := range s.progress(u.Progress) {
		s.transfer(n)
	}
	s.assign(u.Assignments)
	for _, a := range u.Addresses {
		if n := s.nodes[a.Node]; n != nil && n.Addr != a.Addr {
			n.Addr = a.Addr
			s.touch(n)
		}
	}
	var named []string
	for _, m := range u.Moves {
		if n := s.nodes[m.Node]; n != nil {
			named = append(named, n.Target, m.To)
		}
	}
	if len(named) > 0 && s.checkSizesByTrial(named, func(trial format1) { trial.regroup(u.Moves) }) == nil {
		s.regroup(u.Moves)
	}
}

// transfer keeps nothing of a removed node but its reserve. While the floors
// pass the cap, as they do after a restore, it keeps no more than the node's own floor.
func (s format1) transfer(n *Node) {
	kept := Stray{Node: n.Name, Floor: n.Reserved}
	if s.floors.needed > s.Cap {
		kept.Floor = min(n.Reserved, n.Floor)
	}
	s.format2.transfer([]*Node{n})
	if !n.member() && kept.Floor > 0 {
		s.dropStrays(n.Name)
		s.addStray(kept)
	}
}

// migrate fills in what a snapshot of format 1 lacks, but for the feed: the first leader
// takes that from its cluster file.
func (s *State) migrate(img *image) {
	s.Device = datasheet.Ideal
	img.Sheets = []datasheet.Sheet{*s.defaultSheet()}
	if len(s.History) == MaxHistory { // so older changes may have left it
		s.Dropped = s.History[0].Result.Revision - 1
	}
	s.doubtOvertaken(img.Nodes)
	for _, d := range img.Departed {
		s.addStray(Stray{Node: d.Node, Floor: d.Floor})
	}
	for i, p := range s.Pending {
		if p.Kind != SetCap {
			continue
		}
		s.Pending[i].Cap = s.Cap
		if at, found := s.findChange(p.Revision); found {
			s.Pending[i].Cap = s.History[at].Request.Watts
		}
	}
	for _, p := range slices.Clone(s.Pending) {
		if p.Kind == SetCap {
			s.markReplacedBy(p.Revision, func(q Pending) bool { return q.Kind == SetCap && q.Revision < p.Revision && q.Cap < p.Cap })
		}
	}
}
