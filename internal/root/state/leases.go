package state

import (
	"slices"

	"wattlease/internal/base/power"
)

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

// ledgerChange sums up the lines that an entry has for one ledger.
type ledgerChange struct {
	moreHeld power.Watts
	raises   bool // some line's offer or held
}

func (c ledgerChange) with(moreOffer, moreHeld power.Watts) ledgerChange {
	return ledgerChange{c.moreHeld + moreHeld, c.raises || moreOffer > 0 || moreHeld > 0}
}

// overruns passes a change that only lowers, even if too much is still held after it.
func (c ledgerChange) overruns(held, headroom power.Watts) bool {
	return c.raises && held+c.moreHeld > headroom
}

// headroomRule returns what may be leased under a limit.
type headroomRule func(limit power.Watts, floors floorSums) power.Watts

// setLeases applies all of the lines or none. Raises are checked again: the leader may propose one
// while a lowering of the cap is ahead of it in the log, and it would then be sent under the new cap.
func (s *State) setLeases(leases []Lease, partLeases []PartLease, headroom headroomRule) {
	var machine ledgerChange
	for _, l := range leases {
		if e := s.Enclave(l.Enclave); e != nil {
			machine = machine.with(l.Offer-e.Offer, l.Held-e.Held)
		}
	}
	parts := s.partsOf(partLeases)
	if machine.overruns(s.Held(), headroom(s.Ceiling(), s.floors)) || overrunsCircuit(parts, partLeases, headroom) {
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

func overrunsCircuit(parts []*Part, leases []PartLease, headroom headroomRule) bool {
	circuits := map[*Circuit]ledgerChange{}
	for i, p := range parts {
		if p != nil {
			circuits[p.Circuit] = circuits[p.Circuit].with(leases[i].Offer-p.Offer, leases[i].Held-p.Held)
		}
	}
	for c, r := range circuits {
		if r.overruns(c.held, headroom(c.Ceiling(), c.floors)) {
			return true
		}
	}
	return false
}

// Lowering reports whether the ledgers hold more than the cap or a circuit has room for.
func (s *State) Lowering() bool {
	over := func(c *Circuit) bool { return c.Held() > s.CircuitHeadroom(c) }
	return s.Held() > s.Headroom() || slices.ContainsFunc(s.Circuits, over)
}
