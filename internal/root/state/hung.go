package state

import (
	"iter"
	"maps"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// A hung node's setting stays in its enclave's lease, counted from the floor that its device has. A higher floor reserved on top of
// that would take the same watts from other nodes twice. So the raise is put off until the node answers. It still counts against new limits,
// and room is kept for the part of it that is above that setting.

// Hang says that a node with a hold has fallen silent above its floor, or that this has ended.
type Hang struct {
	Node    string
	On      bool
	Setting power.Watts `cbor:",omitempty"` // what its floor and its lease are known to cover
}

// Hung yields such nodes, in no fixed order.
func (s *State) Hung() iter.Seq[*Node] { return maps.Values(s.hung) }

// raiseIsPutOff is false if the machine may come back with a higher floor than is reserved, as after a refit.
func (n *Node) raiseIsPutOff() bool {
	known := n.Hardware != nil && !n.Entering && !n.Guessed && n.Dormant == 0
	return n.Hung && known && n.Range().Min <= n.Reserved
}

// holdCoversRaise reports whether the ledger keeps at least the node's new floor until its machine is heard again.
func (n *Node) holdCoversRaise() bool {
	return n.raiseIsPutOff() && n.Hold() >= datasheet.NeverReclaim && n.HungAt >= n.reserveGoal()
}

// resumeRaises makes room for the raises that are put off while `node on` waits for them. Such a node may be powered only afterwards, so it cannot answer first.
func (s *State) resumeRaises() {
	for i := 0; i < len(s.Pending) && len(s.hung) > 0 && s.floors.unmade > 0; i++ {
		if s.Pending[i].Kind != NodesOn {
			continue
		}
		_ = hostlist.Each(s.Pending[i].Named, func(name []byte) { // Compress wrote it
			if n := s.hung[string(name)]; n != nil && n.raiseIsPutOff() && n.Reserved < n.reserveGoal() && !n.holdCoversRaise() {
				n.Entering = true
				s.reserve(n, n.Reserved)
			}
		})
	}
}

// endHang is for a node that its enclave has released, which keeps nothing for it.
func (s *State) endHang(n *Node) {
	if n.Hung && s.Format() >= Format7 {
		s.recordHangs([]Hang{{Node: n.Name}})
	}
}

func (s *State) recordHangs(hangs []Hang) {
	for _, h := range hangs {
		n := s.nodes[h.Node]
		if n == nil || h.On && n.Joined == s.Revision && s.Format() >= Format7 { // its last enclave's word is out of date
			continue
		}
		if n.Hung, n.HungAt = h.On, h.Setting; h.On {
			s.hung[n.Name] = n
		} else {
			delete(s.hung, n.Name)
		}
		s.reserve(n, n.Reserved)
	}
}
