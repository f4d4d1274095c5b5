package agent

import "wattlease/internal/base/cache"

// Warm fetches a part of the agent from memory. In a process of many nodes, that makes a later call much quicker.
func (a *Agent) Warm(part cache.Part) {
	if part == cache.Value {
		cache.Warm(a)
		return
	}
	m, t := &a.meter, &a.tallies
	cache.WarmText(a.config.Node)
	cache.WarmAll(a.writes.recent)
	cache.WarmAll(m.settings)
	cache.WarmAll(m.ceilings)
	cache.WarmAll(m.dips.levels)
	stretches := t.past.stretches
	cache.WarmAll(stretches[max(len(stretches)-2, 0):min(len(stretches)+1, cap(stretches))]) // with the place of the next
	cache.WarmAll(t.stints[max(len(t.stints)-1, 0):])
}
