package state

// Stage says how far a node has come in joining the machine or in leaving it. A request begins each
// step, and the step ends only when that is safe: once the node's floor has room, or its lease is released.
//
//	AddNodes ──▶ Entering ── room ──▶ On ── RemoveNodes ──▶ BeingRemoved ── released ──▶ (gone)
//	                ▲                 │ ▲
//	             NodesOn     NodesOff │ │ NodesOn
//	                │                 ▼ │
//	               Off ◀─ released ─ GoingOff
//
// NodesOff also takes a node that is Entering, and RemoveNodes one at any stage. A node stays
// On while it moves to another enclave or machine, although it is released for that too.
type Stage uint8

// The stages.
const (
	Off          Stage = iota // it is in no enclave, and has no floor reserved
	Entering                  // it is in an enclave, but may not be powered yet
	On                        // it may be powered
	GoingOff                  // it is said to be powered down, but its last lease may be live
	BeingRemoved              // it is to be forgotten, but its last lease may be live
)

// Stage follows from the enclaves that the node is in, ends up in and returns to.
func (n *Node) Stage() Stage {
	switch {
	case !n.member():
		return Off
	case n.Home != "":
		return GoingOff
	case n.Target == "":
		return BeingRemoved
	case n.Entering:
		return Entering
	}
	return On
}

// IsSaidOff reports whether an operator has switched the node off, and not on again.
func (s Stage) IsSaidOff() bool { return s == GoingOff || s == Off }

// member reports whether the node is in an enclave, as it is at every stage but Off.
func (n *Node) member() bool { return n.Enclave != "" }
