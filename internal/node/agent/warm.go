package agent

import "wattlease/internal/base/cache"

// Warm fetches a part of the agent from memory. In a process of many nodes, that makes a later call much quicker.
func (a *Agent) Warm(part cache.Part) {
	if part == cache.Value {
		cache.Warm(a)
		return
	}
	m, t := &a.meter, &a.tallies
	cache.WarmAll(a.writes.recent)
	cache.WarmAll(m.settings)
	cache.WarmAll(m.ceilings)
	cache.WarmAll(m.dips.levels)
	cache.WarmAll(t.past.stretches[max(len(t.past.stretches)-2, 0):])
	cache.WarmAll(t.stints[max(len(t.stints)-1, 0):])
}
