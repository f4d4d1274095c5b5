package sim

import (
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// likeness is what the checker knows of a machine that may have another's ID.
type likeness struct {
	copied  bool   // it is a copy, or has one. The checker then tells it by its IP address, which never changes
	renamed uint64 // the last run of its agent that took its own ID
}

// knownAs returns the ID that the machine's agent announces.
func (n *node) knownAs() uint64 {
	if n.renamed != 0 && n.renamed == n.run {
		return n.run
	}
	return n.id
}

func (n *node) noteAnnounced(m *wire.Announce) {
	if m.Hardware.ID == m.Run {
		n.renamed = m.Run
	}
}

// hasLeaseOf reports whether a node's lease is for this machine.
func (n *node) hasLeaseOf(saved *state.Node) bool {
	switch {
	case saved == nil || saved.Hardware == nil:
		return false
	case n.copied:
		return saved.Addr.Addr() == n.addr.Addr()
	}
	return saved.Hardware.ID == n.id
}

// restartedAsAnother reports whether a copy has its node's lease under an ID or a port that it lost when its agent restarted.
func (n *node) restartedAsAnother(own *state.Node) bool {
	return n.copied && (own.Hardware.ID != n.knownAs() || own.Addr != n.addr)
}
