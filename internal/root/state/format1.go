package state

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/power"
)

// An entry of format 1 must do what it did when it was written. Roots replay the log from snapshots at different
// places, and if an entry left more reserved now, a lowering after it that was reported saved could be refused.
// This file has all that such an entry does differently. It calls the live rules, which know nothing of it.

// updateOfFormat1 has the fields of an Update that only that format has.
type updateOfFormat1 struct {
	Addresses []storedAddress `cbor:",omitempty"`
	Gone      []string        `cbor:",omitempty"` // removed nodes that had fallen silent
}

type storedAddress struct {
	_    struct{} `cbor:",toarray"`
	Node string
	Addr netip.AddrPort
}

// UnmarshalCBOR also reads a line of format 1, which ends before the owner.
func (j *ListedJob) UnmarshalCBOR(data []byte) error {
	const arrayOfFour, arrayOfFive, null = 0x84, 0x85, 0xf6
	if data[0] == arrayOfFour {
		data = slices.Concat([]byte{arrayOfFive}, data[1:], []byte{null})
	}
	type plain ListedJob
	return decoder.Unmarshal(data, (*plain)(j))
}

func (s *State) applyFormat1(index uint64, c Command) Result {
	if c.Genesis != nil && !s.Created() {
		s.beginFormat1(index, c.Genesis)
	}
	return s.enact(index, c, s.planFormat1, s.updateFormat1)
}

func (s *State) beginFormat1(index uint64, g *Genesis) {
	if g.Backup == nil {
		s.begin(index, g)
		s.Feed = 0 // the first leader of a later format takes it from its cluster file
	} else if backup, err := Restore(g.Backup); err == nil && backup.Created() {
		*s = *backup
		s.restoreFormat1(g.Epoch, index)
	}
}

// restoreFormat1 trusts the backup's cap, and sends every node to the lowest setting first.
func (s *State) restoreFormat1(epoch, index uint64) {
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
	s.await(SetFloor, nodes)
}

// planFormat1 knows no feed, and no bound on tokens, jobs or pending changes. It has no exception for a request that does no harm.
func (s *State) planFormat1(r *Request) (func(), *Refusal) {
	if refusal := s.checkTerms(r); refusal != nil {
		return nil, refusal
	}
	var change func()
	var refusal *Refusal
	switch r.Kind {
	case SetCap:
		change, refusal = func() { s.setCap(SetCap, r.Watts) }, mustFit(r.Watts, s.floors.needed)
	case SetFloor:
		change, refusal = s.planFloorFormat1(r)
	case StartJob:
		change, refusal = evenPastBound(s.planStartJob(r, 1))
	case ReconcileJobs:
		change, refusal = evenPastBound(s.planReconcile(r, 1))
	case AddToken, RevokeToken, EndJob:
		change, refusal = s.planKind(r)
	default:
		change, refusal = s.planMovesFormat1(r)
	}
	return func() {
		change()
		r.was = ""
		if !r.Kind.IsNotice() { // a change of tokens refused an earlier IfRevision too
			s.Changed = s.Revision
		}
	}, refusal
}

func mustFit(limit, floors power.Watts) *Refusal {
	if floors > limit {
		return underFloors("", limit, floors, 0)
	}
	return nil
}

// evenPastBound overrules the one refusal that a job's plan returns together with its change.
func evenPastBound(change func(), refusal *Refusal) (func(), *Refusal) {
	if change != nil {
		return change, nil
	}
	return nil, refusal
}

// planFloorFormat1 awaits no device's word for a floor that stays as it is published.
func (s *State) planFloorFormat1(r *Request) (func(), *Refusal) {
	if _, refusal := s.planKind(r); refusal != nil {
		return nil, refusal
	}
	names, _ := expand(r.Nodes) // planKind has checked them
	nodes, needed := make([]*Node, len(names)), s.floors.needed
	for i, name := range names {
		nodes[i] = s.nodes[name]
		needed += max(nodes[i].Reserved, r.Watts) - nodes[i].counted().needed
	}
	return func() {
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != r.Watts })
		for _, n := range nodes {
			n.Floor, n.FloorSince = r.Watts, cmp.Or(n.FloorSince, s.Revision)
			s.publishIfReserved(n)
		}
		s.await(SetFloor, nodes)
	}, mustFit(s.Cap, needed)
}

// planMovesFormat1 is for the requests that add, move or remove nodes.
func (s *State) planMovesFormat1(r *Request) (func(), *Refusal) {
	change, refusal := s.planKind(r)
	if r.Kind == AddNodes && (refusal == nil || refusal.Code == EnclaveSize) {
		refusal = cmp.Or(mustFit(s.Cap, s.floors.needed), refusal)
	}
	if refusal != nil {
		return nil, refusal
	}
	return change, s.checkSmallEnclaves([]string{r.To}, func(trial *State) {
		change, _ := trial.planKind(r)
		change()
	})
}

// checkSmallEnclaves refuses a change that names or resizes an enclave which is too small already, and leaves it so. Only
// a cluster that began with few nodes has such an enclave, so the change is simply tried on a copy.
func (s *State) checkSmallEnclaves(named []string, change func(trial *State)) *Refusal {
	if !slices.ContainsFunc(s.Enclaves, func(e *Enclave) bool { return 0 < e.Size && e.Size < s.MinEnclave }) {
		return nil
	}
	trial, total := must(Restore(s.Snapshot())), 0
	change(trial)
	for _, e := range trial.Enclaves {
		total += e.Size
	}
	for _, e := range trial.Enclaves {
		before := s.Enclave(e.Name)
		concerned := before == nil || before.Size != e.Size || slices.Contains(named, e.Name)
		if concerned && 0 < e.Size && e.Size < min(s.MinEnclave, total) {
			return s.wrongSize(e.Name, e.Size)
		}
	}
	return nil
}

func (s *State) updateFormat1(u *Update) {
	s.setLeases(u.Leases, nil)
	for _, name := range u.Gone { // before any removal that this entry finishes
		s.dropStrays(name)
	}
	s.progressFormat1(u.Progress)
	s.update(&Update{Assignments: u.Assignments})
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
	if len(u.Moves) > 0 && s.checkSmallEnclaves(named, func(trial *State) { trial.regroup(u.Moves) }) == nil {
		s.regroup(u.Moves)
	}
}

// progressFormat1 takes the floors first, and then one release at a time. Of a removed node it keeps only a reserve, and
// only that of its own floor while the floors pass the cap, as they do after a restore.
func (s *State) progressFormat1(steps []Progress) {
	for _, p := range steps {
		if floor, _ := s.Awaits(p); floor {
			s.confirmFloor(s.nodes[p.Step.Node])
		}
	}
	for _, p := range steps {
		n := s.nodes[p.Step.Node]
		if _, release := s.Awaits(p); !release {
			continue
		}
		n.Leaving = 0
		if n.Target == "" {
			n.Addr = netip.AddrPort{}
			if s.floors.needed > s.Cap {
				n.Reserved = min(n.Reserved, n.Floor)
			}
		}
		s.transfer([]*Node{n})
	}
}
