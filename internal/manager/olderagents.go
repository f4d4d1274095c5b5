package manager

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// noteOlderAgent looks for an agent of 0.3.0, which tells nothing of its sensor but the draw. A new
// one does so only at its start, until it knows the settings behind a reading.
func (n *member) noteOlderAgent(now clock.Time, r *wire.Report) {
	if r.Draw == 0 || r.Sensed != (wire.Sensed{}) {
		n.unsensedSince = 0
		return
	}
	n.unsensedSince = cmp.Or(n.unsensedSince, now)
	if t := n.Timing; now.Sub(n.unsensedSince) > time.Second+2*(t.Settle+t.Window+t.Sample) {
		n.enclave.manager.olderAgentsUntil = now.Add(2 * lease.NodeTerm)
	}
}
