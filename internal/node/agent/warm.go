package agent

import "wattlease/internal/base/cache"

// WarmForGlance fetches a part of what Glance needs from memory. In a process of many nodes, that makes the call much quicker.
func (a *Agent) WarmForGlance(part cache.Part) {
	if part == cache.Value {
		cache.Warm(&a.sensing)
		cache.Warm(&a.writes.serial)
		return
	}
	m, stretches := &a.meter, a.tallies.past.stretches
	cache.WarmAll(m.settings.earlier)
	cache.WarmAll(m.ceilings.earlier)
	cache.WarmAll(stretches[max(len(stretches)-2, 0):min(len(stretches)+1, cap(stretches))]) // with the place of the next
}

// Warm does the same for any call.
func (a *Agent) Warm(part cache.Part) {
	if part == cache.Value {
		cache.Warm(a)
		return
	}
	a.WarmForGlance(part)
	cache.WarmText(a.config.Node)
	cache.WarmAll(a.writes.recent)
	cache.WarmAll(a.tallies.stints[max(len(a.tallies.stints)-1, 0):])
}
