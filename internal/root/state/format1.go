package state

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// An entry of format 1 must do what it did when it was written. If it left more reserved
// now, a lowering after it that was reported saved could be refused on replay. This file and
// format1history.go have what only that format needs; State.format1 marks the other differences.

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

func (s *State) restoreAsFormat1(epoch, index uint64) {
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

func (s *State) strayAsFormat1(n *Node) Stray {
	if s.floors.needed > s.Cap {
		return Stray{Node: n.Name, Floor: min(n.Reserved, n.Floor)}
	}
	return Stray{Node: n.Name, Floor: n.Reserved}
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
