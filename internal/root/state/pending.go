package state

import (
	"slices"

	"wattlease/internal/base/power"
)

const (
	// thoroughEvery spaces the entries at which prunePending looks at every node.
	thoroughEvery = 1024

	// MaxPending is how many changes may wait before a change of nodes is refused.
	MaxPending = 1000
)

// Pending is a change that is saved but not yet enforced.
type Pending struct {
	Revision uint64
	Kind     Kind
	Nodes    []string       // may include some that are done; Waiting leaves those out
	Cap      power.Watts    `cbor:",omitempty"` // that it set
	Limit    string         `cbor:",omitempty"` // the named limit that Cap is for, if any
	Limits   []AwaitedLimit `cbor:",omitempty"` // of circuits; WaitingLimits leaves out those that are done
}

// Outcome says what has become of a revision. If no field is set, it is still under way.
type Outcome struct {
	Enforced   bool   // every node concerned has obeyed it, and has settled
	ReplacedBy uint64 // the revision that undid it, on some nodes at least, before then
	Lost       bool   // if it was ever saved, the recovery in ReplacedBy lost it
	Forgotten  bool   // it was either enforced or replaced, and the history does not say which
}

// Outcome returns what has become of the change that was saved at revision.
func (s *State) Outcome(revision uint64) Outcome {
	for _, gap := range s.Gaps {
		if gap.After < revision && revision < gap.Recovery {
			return Outcome{ReplacedBy: gap.Recovery, Lost: true}
		}
	}
	i, found := s.findChange(revision)
	if found && s.History[i].ReplacedBy != 0 {
		return Outcome{ReplacedBy: s.History[i].ReplacedBy}
	}
	waits := slices.ContainsFunc(s.Pending, func(p Pending) bool { return p.Revision == revision })
	if waits || revision > s.Revision {
		return Outcome{}
	}
	if outcome, known := s.Schedule.Outcomes.of(revision, found); known {
		return outcome
	}
	// Only its entry says that a change was replaced or refused. Without that, a lowering
	// that never took effect would look enforced.
	if revision <= s.Dropped || found && s.History[i].Doubted {
		return Outcome{Forgotten: true}
	}
	return Outcome{Enforced: true}
}

// Enforced is short for Outcome(revision).Enforced.
func (s *State) Enforced(revision uint64) bool { return s.Outcome(revision).Enforced }

// Waiting returns the nodes that p still waits for. A cap waits instead for the
// enclaves whose Held is above their Offer.
func (s *State) Waiting(p Pending) []string {
	var waiting []string
	for _, name := range p.Nodes {
		if s.waitsFor(p, name) {
			waiting = append(waiting, name)
		}
	}
	return waiting
}

// bounded are the kinds that wait for nodes.
var bounded = []Kind{SetFloor, SetHardware, MoveNodes, AddNodes, RemoveNodes, NodesOff, NodesOn, RevokeKeys, RotateKey, CreateEnclave, SplitEnclave, MergeEnclaves, EndEnclave, AddCircuit, ImportCircuits}

func (s *State) checkPending(kind Kind) *Refusal {
	if s.format1 || !slices.Contains(bounded, kind) {
		return nil
	}
	allowance := 1
	if kind == NodesOff { // it is what ends a wait for dead nodes
		allowance = 2
	}
	awaited := s.listed()
	if awaited >= allowance*s.maxListed() {
		awaited = 0
		for _, p := range s.Pending {
			awaited += len(s.Waiting(p)) + len(s.WaitingLimits(p))
		}
	}
	if len(s.Pending) < allowance*MaxPending && awaited < allowance*s.maxListed() {
		return nil
	}
	return refuse(Conflict, "%d changes are still waiting for nodes; `wattlease status` names those, and `wattlease node off` ends the wait for any that are down", len(s.Pending))
}

// crowded reports whether a new cap or limit replaces even the higher ones that wait. It is
// never refused because others do.
func (s *State) crowded() bool { return len(s.Pending) >= 3*MaxPending }

// listed returns how many names the pending changes have between them.
func (s *State) listed() (names int) {
	for _, p := range s.Pending {
		names += len(p.Nodes) + len(p.Limits)
	}
	return names
}

// maxListed bounds that, and with it the time that an entry may take to look at them all.
func (s *State) maxListed() int { return 4*len(s.nodes) + 10_000 }

// shortenLists drops the nodes that are done.
func (s *State) shortenLists() {
	for i, p := range s.Pending {
		s.Pending[i].Nodes, s.Pending[i].Limits = s.Waiting(p), s.WaitingLimits(p)
	}
}

func (s *State) await(kind Kind, nodes []*Node) {
	if s.listed() >= s.maxListed() {
		s.shortenLists()
	}
	p := Pending{Revision: s.Revision, Kind: kind}
	for _, n := range nodes {
		if s.waitsFor(p, n.Name) {
			p.Nodes = append(p.Nodes, n.Name)
		}
	}
	s.Pending = append(s.Pending, p)
}

func (s *State) waitsFor(p Pending, name string) bool {
	n := s.nodes[name]
	return n != nil && n.keepsWaiting(p.Kind, p.Revision)
}

func (n *Node) keepsWaiting(kind Kind, revision uint64) bool {
	switch kind {
	case AddNodes, NodesOn: // they are powered only afterwards, so no device can answer
		return n.Reserved < n.due()
	case SetFloor, SetHardware:
		return n.FloorSince != 0 && n.FloorSince <= revision
	}
	return n.MoveSince != 0 && n.MoveSince <= revision
}

// replacePending is called before a request changes some nodes. An earlier change of that
// kind is replaced if it still waits for a node on which this request undoes it.
func (s *State) replacePending(kind Kind, nodes []*Node, undoes func(*Node) bool) {
	undone := map[string]bool{}
	for _, n := range nodes {
		if n.member() && n.keepsWaiting(kind, s.Revision) && undoes(n) {
			undone[n.Name] = true
		}
	}
	if len(undone) == 0 {
		return
	}
	s.markReplaced(func(p Pending) bool {
		return p.Kind == kind && slices.ContainsFunc(p.Nodes, func(name string) bool { return undone[name] && s.waitsFor(p, name) })
	})
}

func (s *State) markReplaced(replaced func(Pending) bool) { s.markReplacedBy(s.Revision, replaced) }

func (s *State) markReplacedBy(revision uint64, replaced func(Pending) bool) {
	copied := false
	s.Pending = slices.DeleteFunc(s.Pending, func(p Pending) bool {
		if !replaced(p) {
			return false
		}
		if i, found := s.findChange(p.Revision); found {
			if !copied { // readers share the history
				s.History, copied = slices.Clone(s.History), true
			}
			s.History[i] = s.History[i].replacedBy(revision)
		}
		return true
	})
}

func (c *Change) replacedBy(revision uint64) *Change {
	marked := *c
	marked.ReplacedBy = revision
	return &marked
}

// prunePending looks at each change only as far as its first waiting node, so
// that an entry's cost does not grow with the changes' sizes. Now and then it looks
// at all, or one dead node would keep a long list for good.
func (s *State) prunePending() {
	if s.Revision%thoroughEvery == 0 {
		s.shortenLists()
	}
	kept, machine := s.Pending[:0], s.capBudget()
	for _, p := range s.Pending {
		for len(p.Nodes) > 0 && !s.waitsFor(p, p.Nodes[0]) {
			p.Nodes = p.Nodes[1:]
		}
		for len(p.Limits) > 0 && !s.awaitsLimit(p.Limits[0]) {
			p.Limits = p.Limits[1:]
		}
		if len(p.Nodes)+len(p.Limits) > 0 || s.awaitsCap(p, machine) {
			kept = append(kept, p)
		}
	}
	clear(s.Pending[len(kept):])
	s.Pending = kept
	if machine.committed() <= machine.limit {
		s.Schedule.Outcomes.Unmet = nil
	}
}
