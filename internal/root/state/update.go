package state

import (
	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Update is the leader's own entry: a whole rebalance, and whatever else has
// gathered since the last one.
type Update struct {
	Leases      []Lease         `cbor:",omitempty"`
	PartLeases  []PartLease     `cbor:",omitempty"`
	Assignments []Assignment    `cbor:",omitempty"`
	Progress    []Progress      `cbor:",omitempty"`
	Heard       []Announcements `cbor:",omitempty"`
	Handovers   []Handover      `cbor:",omitempty"`
	Overdraws   []Overdraw      `cbor:",omitempty"`
	Moves       []Move          `cbor:",omitempty"` // a regrouping: all or none
	Feed        power.Watts     `cbor:",omitempty"` // the cluster file's, for a state that has none
	Quiet       uint64          `cbor:",omitempty"` // LastFound, once it has stood for long enough to end a recovery

	Now calendar.Period `cbor:",omitzero"` // as in Schedule, if that is active

	// Only format 1 has these.
	Addresses []Address `cbor:",omitempty"`
	Gone      []string  `cbor:",omitempty"` // removed nodes that had fallen silent
}

// Lease sets an enclave's line of the ledger.
type Lease struct {
	_           struct{} `cbor:",toarray"`
	Enclave     string
	Offer, Held power.Watts
}

// PartLease sets a part's line of its circuit's ledger.
type PartLease struct {
	_           struct{} `cbor:",toarray"`
	Enclave     string
	Part        uint32
	Offer, Held power.Watts
}

// Assignment gives an enclave to a manager, under a new fence.
type Assignment struct {
	Enclave string
	Manager wire.Session
}

// Progress is a step that an enclave's manager reported.
type Progress struct {
	_     struct{} `cbor:",toarray"`
	Fence uint64
	Step  wire.Step
}

// Empty reports whether the update has nothing but leases.
func (u *Update) Empty() bool {
	items := len(u.Assignments) + len(u.Progress) + len(u.Heard) + len(u.Handovers) + len(u.Overdraws) + len(u.Moves)
	return items == 0 && u.Feed == 0 && u.Quiet == 0
}

func (s *State) update(u *Update) {
	s.setLeases(u.Leases, u.PartLeases)
	for _, name := range u.Gone { // before any removal that this entry finishes
		s.dropStrays(name)
	}
	for _, a := range u.Announcements() { // before any floor that this entry frees
		s.hear(&a)
	}
	s.progress(u.Progress)
	for _, a := range u.Assignments {
		if e := s.Enclave(a.Enclave); e != nil {
			e.Manager, e.Fence, e.Roster = a.Manager, s.Revision, s.Revision
		}
	}
	for _, a := range u.Addresses {
		if n := s.nodes[a.Node]; n != nil && n.Addr != a.Addr {
			n.Addr = a.Addr
			s.touch(n)
		}
	}
	for _, h := range u.Handovers {
		s.handOverToStray(h)
	}
	s.recordOverdraws(u.Overdraws)
	if u.Feed != 0 && s.Feed == 0 {
		s.Feed = max(s.Cap, u.Feed)
	}
	if u.Quiet != 0 && u.Quiet == s.LastFound {
		s.Recovering = false
		s.touchAllCircuits()
	}
	if len(u.Moves) > 0 {
		s.regroup(u.Moves)
	}
}

// rebalance sums up the lines that an entry has for one ledger.
type rebalance struct {
	held   power.Watts // how much more will be
	raises bool
}

func (r rebalance) with(moreOffer, moreHeld power.Watts) rebalance {
	return rebalance{r.held + moreHeld, r.raises || moreOffer > 0 || moreHeld > 0}
}

func (r rebalance) overruns(held, headroom power.Watts) bool {
	return r.raises && held+r.held > headroom
}

// setLeases applies all of the lines or none. The leader may have proposed them
// before it saw an entry that took headroom away, so raises are checked again.
func (s *State) setLeases(leases []Lease, partLeases []PartLease) {
	var machine rebalance
	for _, l := range leases {
		if e := s.Enclave(l.Enclave); e != nil {
			machine = machine.with(l.Offer-e.Offer, l.Held-e.Held)
		}
	}
	parts := s.partsOf(partLeases)
	if machine.overruns(s.Held(), s.Headroom()) || s.overrunsCircuit(parts, partLeases) {
		return
	}
	for _, l := range leases {
		if e := s.Enclave(l.Enclave); e != nil {
			e.Offer, e.Held = l.Offer, l.Held
		}
	}
	for i, p := range parts {
		if p != nil {
			p.set(partLeases[i].Offer, partLeases[i].Held)
		}
	}
}

// partsOf returns the part of each line, or nil if that has ended.
func (s *State) partsOf(leases []PartLease) []*Part {
	parts := make([]*Part, len(leases))
	for i, l := range leases {
		if e := s.Enclave(l.Enclave); e != nil {
			parts[i] = e.PartByID(l.Part)
		}
	}
	return parts
}

func (s *State) overrunsCircuit(parts []*Part, leases []PartLease) bool {
	circuits := map[*Circuit]rebalance{}
	for i, p := range parts {
		if p != nil {
			circuits[p.Circuit] = circuits[p.Circuit].with(leases[i].Offer-p.Offer, leases[i].Held-p.Held)
		}
	}
	for c, r := range circuits {
		if r.overruns(c.held, s.CircuitHeadroom(c)) {
			return true
		}
	}
	return false
}

// Awaits reports whether the state is waiting for a step. Steps name the revision
// that they answer, so a late answer is never taken for a newer one.
func (s *State) Awaits(p Progress) (floor, release bool) {
	n := s.nodes[p.Step.Node]
	if n == nil || s.Enclave(n.Enclave).Fence != p.Fence {
		return false, false
	}
	// A machine that is about to lose the lease cannot free the floor that was reserved for the
	// next. Those watts would be leased out, and then reserved again with no room for them.
	pending := n.Unconfirmed && n.Successor == nil
	return pending && p.Step.Floor == n.FloorVersion, n.Leaving != 0 && p.Step.Released == n.Leaving
}

func (s *State) progress(steps []Progress) {
	var released []*Node
	for _, p := range steps {
		floor, release := s.Awaits(p)
		n := s.nodes[p.Step.Node]
		if floor {
			s.confirmFloor(n)
		}
		if release {
			n.Leaving = 0
			released = append(released, n)
		}
	}
	s.transfer(released)
}
