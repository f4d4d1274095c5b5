package state

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

const (
	// fullPruneEvery spaces the entries at which prunePending looks at every node. Fewer would
	// free memory sooner, and slow more entries.
	fullPruneEvery = 1024

	// MaxPending is how many changes may wait before a change of nodes is refused.
	MaxPending = 1000

	// namedPerAwaited is how many named nodes count as much as one awaited node. Only
	// a change of nodes looks at those that are named, while any entry may look at the others.
	namedPerAwaited = 16
)

// Pending is a change that is saved but not yet enforced.
type Pending struct {
	Revision uint64
	Kind     Kind
	Nodes    []string       // may include some that are done; Waiting leaves those out
	Cap      power.Watts    `cbor:",omitempty"` // that it set
	Limit    string         `cbor:",omitempty"` // the named limit that Cap is for, if any
	Circuit  string         `cbor:",omitempty"` // that the named limit is on, if any
	Limits   []AwaitedLimit `cbor:",omitempty"` // of circuits; WaitingLimits leaves out those that are done

	// See cominglimits.go.
	Coming  bool  `cbor:",omitempty" format:"5"` // the named limit is not applied yet
	Applied int64 `cbor:",omitempty" format:"5"` // the second at which it stopped being Coming

	SavedAt int64 `cbor:",omitempty" format:"5"` // its request's At, once the history has dropped that

	Hall string `cbor:",omitempty"` // whose base it set

	Arrived int64 `cbor:",omitempty"` // when its ramp reached Cap

	Risen power.Watts `cbor:",omitempty"` // by how much the loads are above their lowest since Cap applied; the later readings wait for that

	Fitted      uint64 `cbor:",omitempty"` // revision since which it has waited only for sensors; see evidence.go
	RaisesFloor bool   `cbor:",omitempty"` // see floorShift
	Ramped      bool   `cbor:",omitempty"` // the ledger fits the ramp that it set

	// See goals.go.
	Named      string `cbor:",omitempty"` // a hostlist of all the nodes that it gave a goal
	NamedCount int    `cbor:",omitempty"`
	Spared     Goals  `cbor:",omitempty"` // those of its kind that it left as they were

	Job      string         `cbor:",omitempty"` // whose Priority it set
	Priority power.Priority `cbor:",omitempty"`
	Range    *RangeChange   `cbor:",omitempty"` // set if it gave that job a range, which then counts in place of Priority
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

// checkPending refuses a change that might wait while too many do, as each entry looks at them all.
func (s *State) checkPending(r *Request) *Refusal {
	mayWait := r.Kind.waitsForNodes() || r.setsPriority()
	if !mayWait {
		return nil
	}
	maxChanges, maxNames := r.Kind.allowance(MaxPending), r.Kind.allowance(s.maxPendingNames())
	awaited := s.pendingNames()
	if awaited >= maxNames {
		awaited = 0
		for _, p := range s.Pending {
			if p.countsTowardsBounds() {
				awaited += len(s.Waiting(p)) + len(s.WaitingLimits(p))
			}
		}
	}
	awaited = max(awaited, s.namedByPending()/namedPerAwaited)
	if s.changesWaiting() < maxChanges && awaited < maxNames {
		return nil
	}
	return tooManyWait(s.changesWaiting())
}

func tooManyWait(changes int) *Refusal {
	return refuse(Conflict, "%d changes are still waiting for nodes; `wattlease status` names those, and `wattlease node off` ends the wait for any that are down", changes)
}

// countsTowardsBounds leaves out the changes of nodes that an older format saved. Upgraded roots may differ in those, since
// a replayed log replaces some that a snapshot of format 1 has kept, and all roots must refuse the same requests.
func (p *Pending) countsTowardsBounds() bool { return p.Named != "" || goalsOf(p.Kind) == 0 }

// pendingIsFull reports whether a new cap, limit or ramp replaces even the higher ones that wait. It is
// never refused because others do.
func (s *State) pendingIsFull() bool { return len(s.Pending) >= 3*MaxPending }

// pendingNames returns how many names the pending changes have between them.
func (s *State) pendingNames() (names int) {
	for _, p := range s.Pending {
		names += len(p.Nodes) + len(p.Limits)
	}
	return names
}

// namedByPending also counts the nodes that are done.
func (s *State) namedByPending() (names int) {
	for _, p := range s.Pending {
		names += p.NamedCount
	}
	return names
}

// maxPendingNames bounds the awaited names, and with them the time that an entry may take to look at them all.
func (s *State) maxPendingNames() int { return 4*len(s.nodes) + 10_000 }

// dropDoneNames drops the nodes that are done.
func (s *State) dropDoneNames() {
	crowded := s.pendingNames() >= s.maxPendingNames()
	for i, p := range s.Pending {
		s.Pending[i].Nodes = s.Waiting(p)
		if crowded { // see skipLimitsInForce
			s.Pending[i].Limits = s.WaitingLimits(p)
		}
	}
}

// await makes this entry's change pending until those nodes have obeyed it.
func (s *State) await(kind Kind, nodes []*Node) { s.awaitNames(Pending{Kind: kind}, namesOf(nodes)) }

func (s *State) awaitNames(p Pending, names []string) {
	if s.pendingNames() >= s.maxPendingNames() {
		s.dropDoneNames()
	}
	p.Revision, p.Nodes = s.Revision, names
	p.Nodes = s.Waiting(p)
	s.Pending = append(s.Pending, p)
}

// waitsFor reports whether a node has yet to show that it obeys p. One that is off has nothing to show,
// and a request that took it off or removed it has replaced the changes that needed it on.
func (s *State) waitsFor(p Pending, name string) bool {
	n := s.nodes[name]
	if n == nil {
		return false
	}
	switch p.Kind {
	case AddNodes, NodesOn: // they are powered only afterwards, so no device can answer
		return !s.mayBePowered(n) || s.roomIsTaken(n, p.Revision)
	case SetFloor, SetHardware, SetJobPriority:
		disobeys := p.isDisobeyedBy(n, s.Format())
		if p.changesNoFloor() { // so it needs no room
			return disobeys || n.Unconfirmed
		}
		owesKeep := p.Kind == SetHardware && n.FloorOnly != 0
		return owesKeep || disobeys || n.FloorSince != 0 && n.FloorSince <= p.Revision || p.RaisesFloor && s.roomIsTaken(n, p.Revision)
	default:
		return n.MoveSince != 0 && n.MoveSince <= p.Revision
	}
}

// changesNoFloor reports whether p waits only for each of its nodes to acknowledge new terms, and to obey them.
func (p *Pending) changesNoFloor() bool { return p.Kind == SetJobPriority || p.Spared&minGoal != 0 }

// keepConfirmations comes before a request gives nodes new terms. Earlier changes would otherwise wait again for nodes that have confirmed them.
func (s *State) keepConfirmations() {
	for i, p := range s.Pending {
		if p.changesNoFloor() && s.Format() >= Format5 {
			s.Pending[i].Nodes = s.Waiting(p)
		}
	}
}

// relapsed is like Waiting, for nodes that have all been done once. What they have yet to confirm is a later change's.
func (s *State) relapsed(p Pending) []string {
	if !p.changesNoFloor() || s.Format() < Format5 {
		return s.Waiting(p)
	}
	return slices.DeleteFunc(s.Waiting(p), func(name string) bool { return !p.isDisobeyedBy(s.nodes[name], s.Format()) })
}

// prunePending looks at each change only as far as its first waiting node, so
// that an entry's cost does not grow with the changes' sizes. Now and then it looks
// at all, or one dead node would keep a long list for good.
func (s *State) prunePending() {
	s.markReplaced(s.priorityIsUndone)
	if s.Revision%fullPruneEvery == 0 {
		s.dropDoneNames()
	}
	kept, machine := s.Pending[:0], s.capBudget()
	for _, p := range s.Pending {
		for len(p.Nodes) > 0 && !s.waitsFor(p, p.Nodes[0]) {
			p.Nodes = p.Nodes[1:]
		}
		// Until the sensors have spoken, only an overdraw makes it worth looking at all of its nodes again.
		onlySensors := p.Fitted != 0 && s.Overdraws().Machines == 0 && s.awaitsSensors(&p)
		if len(p.Nodes) == 0 && p.Named != "" && !onlySensors { // one that was done may since have lost its room, or stopped obeying
			p.Nodes, _ = hostlist.Expand(p.Named) // Compress wrote it
			p.Nodes = s.relapsed(p)
		}
		done := s.skipLimitsInForce(&p)
		switch {
		case p.Coming || len(p.Nodes) > 0 || !done || s.awaitsCap(p, machine) || s.awaitsRamp(p, machine) || s.awaitsHall(p, machine) || s.awaitsSite(p):
			p.Fitted = 0
			kept = append(kept, p)
		case s.awaitsSensors(&p):
			kept = append(kept, p)
		default:
			s.noteWatchedSince(p)
		}
	}
	clear(s.Pending[len(kept):])
	s.Pending = kept
	s.pruneReadings(machine)
}
