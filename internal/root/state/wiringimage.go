package state

import (
	"fmt"

	"wattlease/internal/base/power"
)

// storedWiring is the circuits and their parts in a snapshot. All else about them follows from the nodes.
type storedWiring struct {
	Circuits []ListedCircuit `cbor:",omitempty"`
	LimitSet []uint64        `cbor:",omitempty"` // of each circuit
	Parts    []storedPart    `cbor:",omitempty"` // by enclave, and then by ID
}

type storedPart struct {
	_                struct{} `cbor:",toarray"`
	Enclave, Circuit string
	ID               uint32
	Offer, Held      power.Watts
}

func (s *State) storeWiring() (w storedWiring) {
	for _, c := range s.Circuits {
		w.Circuits, w.LimitSet = append(w.Circuits, c.ListedCircuit), append(w.LimitSet, c.LimitSet)
	}
	for _, e := range s.Enclaves {
		for _, p := range e.Parts {
			w.Parts = append(w.Parts, storedPart{Enclave: e.Name, Circuit: p.Circuit.Name, ID: p.ID, Offer: p.Offer, Held: p.Held})
		}
	}
	return w
}

func (w storedWiring) roomNeeded() (room int) {
	const numbers = 32 // and the lengths of the texts
	for _, c := range w.Circuits {
		room += numbers + len(c.Name) + len(c.Nodes)
	}
	for _, p := range w.Parts {
		room += numbers + len(p.Enclave) + len(p.Circuit)
	}
	return room
}

// restoreWiring is called once the nodes and the strays are in place.
func (s *State) restoreWiring(stored storedWiring) error {
	if len(stored.Circuits) == 0 {
		return nil
	}
	cells, refusal := divide(stored.Circuits, maxWiredNames)
	if refusal != nil {
		return fmt.Errorf("the snapshot's circuits: %s", refusal.Message)
	}
	w := s.draft(stored.Circuits, cells, false)
	if refusal := w.nest(); refusal != nil {
		return fmt.Errorf("the snapshot's circuits: %s", refusal.Message)
	}
	s.addCircuits(w)
	s.limitCircuits()
	for i, c := range w.listed[:min(len(w.listed), len(stored.LimitSet))] {
		c.LimitSet = stored.LimitSet[i]
	}
	for _, p := range stored.Parts {
		e, c := s.Enclave(p.Enclave), s.Circuit(p.Circuit)
		if e == nil || c == nil {
			return fmt.Errorf("the snapshot lacks enclave %q or circuit %q", p.Enclave, p.Circuit)
		}
		e.addPart(c, p.ID).set(p.Offer, p.Held)
	}
	w.countMembers()
	return nil
}

var wiringSection = section{
	store:   func(s *State, img *image) { img.Wiring = s.storeWiring() },
	restore: func(s *State, img *image) error { return s.restoreWiring(img.Wiring) },
}
