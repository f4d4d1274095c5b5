package placement

import (
	"slices"

	"wattlease/internal/protocol/wire"
)

// heir returns the manager that should take the enclaves of one that retires, or nil.
// One that misses nodes is no heir, since the retiring manager may be back in a moment.
func (ms *Managers) heir(from *manager) *manager {
	if others := ms.candidates(from); len(others) > 0 && others[0].unreached == nil {
		return others[0]
	}
	return nil
}

// Relieves reports whether a heartbeat's manager retires, and has an enclave that another is about to take.
func (p *Placer) Relieves(h *wire.Hello) bool {
	if !h.Retires {
		return false
	}
	someone := p.Managers.heir(p.Managers.bySession[h.Session]) != nil
	return slices.ContainsFunc(p.Enclaves, func(e *Enclave) bool {
		return e.status.Manager == h.Session && (someone || e.tenure.successor != nil)
	})
}
