package root

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A real node may draw a lease that has run out until its watchdog fires. Roots and managers from before
// guards would not wait for that, so they must not serve one. Root.hear keeps such a node from older roots.

// bootTooNew refuses a request that an older root would apply without its Boot.
var bootTooNew = state.Refusal{Code: state.Conflict, Message: "a boot can be registered only once every root has been upgraded and heard; `wattlease status` lists the roots"}

// fromTooOldManager reports whether a summary must be ignored, so that its manager's lease runs out. That manager would
// free a predecessor's watts too soon. Its heartbeats keep most such enclaves from it, but a real node may be heard later.
func (r *Root) fromTooOldManager(s *wire.Summary) bool {
	if s.Polled {
		return false
	}
	e := r.state.Enclave(s.Enclave)
	return e != nil && e.Guarded
}

// guardOf returns what a member's manager is told. A late announcement may describe
// the machine as it was with a shorter watchdog, so the enclave's longest counts.
func (e *enclave) guardOf(n *state.Node) datasheet.Guard {
	guard := n.Guard()
	if guard.Guarded() {
		guard.Watchdog = e.LongestWatchdog
	}
	return guard
}
