package placement

import (
	"time"

	"wattlease/internal/protocol/lease"
)

const (
	// alertAfter is the silence of a manager that puts its nodes' leases at risk, even if it is only short of CPU. Less stops the others' sharing for ordinary long turns.
	alertAfter = 450 * time.Millisecond
	// alertFor is how long the alert lasts once a successor has been chosen: about twice what it needs while the others give way.
	alertFor = 800 * time.Millisecond
)

// Alert reports whether leases are running out for lack of a manager, as in wire.Welcome.
func (p *Placer) Alert() bool { return p.missing || p.Managers.Time < p.alertUntil }

// AwaitsSlowTakeover reports whether the enclave is about to get a successor while all managers are short of CPU.
func (p *Placer) AwaitsSlowTakeover(e *Enclave) bool {
	known := e.manager != nil || e.tenure.successor != nil // a new leader misses every manager at first
	return p.Managers.allStrained && known && p.Managers.missesManager(e)
}

// missesManager reports whether the enclave's manager has been silent for long, but not for so long that its leases have ended.
func (ms *Managers) missesManager(e *Enclave) bool {
	if e.manager == nil {
		return e.status.Assigned && ms.Since(0) < lease.NodeTerm
	}
	silence := ms.Since(e.manager.heard)
	return alertAfter < silence && silence < lease.NodeTerm
}
