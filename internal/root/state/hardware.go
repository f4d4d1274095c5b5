package state

import (
	"net/netip"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Announcement is what an agent has said of itself, and from where.
type Announcement struct {
	_        struct{} `cbor:",toarray"`
	Node     string
	Addr     netip.AddrPort
	Hardware datasheet.Hardware
	Floor    power.Watts
}

// Range returns the settings that both the registered and the reported hardware take.
func (n *Node) Range() datasheet.Range {
	r := n.Sheet.Range
	if n.Hardware != nil {
		r.Min, r.Max = max(r.Min, n.Hardware.Min), min(r.Max, n.Hardware.Max)
	}
	return datasheet.Range{Min: r.Min, Max: max(r.Max, r.Min)}
}

// Timing returns the slower of the registered and the reported timing, field by field.
func (n *Node) Timing() datasheet.Timing {
	t := n.Sheet.Timing
	if h := n.Hardware; h != nil {
		t = datasheet.Timing{Write: max(t.Write, h.Write), Settle: max(t.Settle, h.Settle), Sample: max(t.Sample, h.Sample), Window: max(t.Window, h.Window)}
	}
	return t
}

func (s *State) hear(a Announcement) {
	if n := s.nodes[a.Node]; n != nil && a.Hardware.Check() == nil {
		n.Addr, n.Hardware, n.Key = a.Addr, &a.Hardware, a.Hardware.Key()
		s.touch(n)
	}
}
