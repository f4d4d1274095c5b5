package placement

import (
	"slices"

	"wattlease/internal/protocol/wire"
)

// Relieves reports whether a heartbeat's manager retires, and has an enclave that another is about to take.
func (p *Placer) Relieves(h *wire.Hello) bool {
	if !h.Retires {
		return false
	}
	someone := len(p.Managers.candidates(p.Managers.bySession[h.Session])) > 0
	return slices.ContainsFunc(p.Enclaves, func(e *Enclave) bool {
		return e.status.Manager == h.Session && (someone || e.tenure.successor != nil)
	})
}
