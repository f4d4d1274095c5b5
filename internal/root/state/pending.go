package state

import (
	"slices"

	"wattlease/internal/base/power"
)

const (
	// fullPruneEvery spaces the entries at which prunePending looks at every node. Fewer would
	// free memory sooner, and slow more entries.
	fullPruneEvery = 1024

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

// waitingKinds can stay pending for as long as a node is down, so their number is bounded.
var waitingKinds = []Kind{SetFloor, SetHardware, MoveNodes, AddNodes, RemoveNodes, NodesOff, NodesOn, RevokeKeys, RotateKey, CreateEnclave, SplitEnclave, MergeEnclaves, EndEnclave, AddCircuit, ImportCircuits}

// checkPending refuses a change that might wait while too many do, as each entry looks at them all.
func (s *State) checkPending(kind Kind) *Refusal {
	if s.format1 || !slices.Contains(waitingKinds, kind) {
		return nil
	}
	allowance := 1
	if kind == NodesOff { // it is what ends a wait for dead nodes
		allowance = 2
	}
	awaited := s.pendingNames()
	if awaited >= allowance*s.maxPendingNames() {
		awaited = 0
		for _, p := range s.Pending {
			awaited += len(s.Waiting(p)) + len(s.WaitingLimits(p))
		}
	}
	if len(s.Pending) < allowance*MaxPending && awaited < allowance*s.maxPendingNames() {
		return nil
	}
	return refuse(Conflict, "%d changes are still waiting for nodes; `wattlease status` names those, and `wattlease node off` ends the wait for any that are down", len(s.Pending))
}

// pendingIsFull reports whether a new cap or limit replaces even the higher ones that wait. It is
// never refused because others do.
func (s *State) pendingIsFull() bool { return len(s.Pending) >= 3*MaxPending }

// pendingNames returns how many names the pending changes have between them.
func (s *State) pendingNames() (names int) {
	for _, p := range s.Pending {
		names += len(p.Nodes) + len(p.Limits)
	}
	return names
}

// maxPendingNames bounds that, and with it the time that an entry may take to look at them all.
func (s *State) maxPendingNames() int { return 4*len(s.nodes) + 10_000 }

// dropDoneNames drops the nodes that are done.
func (s *State) dropDoneNames() {
	for i, p := range s.Pending {
		s.Pending[i].Nodes, s.Pending[i].Limits = s.Waiting(p), s.WaitingLimits(p)
	}
}

// await makes this entry's change pending until those nodes have obeyed it.
func (s *State) await(kind Kind, nodes []*Node) {
	if s.pendingNames() >= s.maxPendingNames() {
		s.dropDoneNames()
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
		return n.Reserved < n.reserveGoal()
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

// prunePending looks at each change only as far as its first waiting node, so
// that an entry's cost does not grow with the changes' sizes. Now and then it looks
// at all, or one dead node would keep a long list for good.
func (s *State) prunePending() {
	if s.Revision%fullPruneEvery == 0 {
		s.dropDoneNames()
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
