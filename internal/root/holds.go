package root

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// outrunsManager reports whether the enclave has holds that its manager is not known to obey. An older one would
// free a silent node's watts, so it is sent nothing, and nothing that it says is believed.
func (e *enclave) outrunsManager() bool {
	return e.lease.Hold() != 0 && e.leader.placer.Managers.Rules(e.Manager) < wire.HoldRules
}

// vacate takes enclaves from managers that have long been silent, where that frees watts. Any other assignment in the entry comes later, and wins.
func (l *leader) vacate(now clock.Time, u *state.Update) {
	for _, e := range l.enclaves {
		if e.lease.ShouldBeVacated(now) {
			u.Assignments = slices.Insert(u.Assignments, 0, state.Assignment{Enclave: e.Name})
		}
	}
}
