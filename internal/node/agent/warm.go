package agent

import "wattlease/internal/base/cache"

// Warm fetches the agent's state from memory. In a process of many nodes, that makes the next call much quicker.
func (a *Agent) Warm() {
	cache.Warm(a)
	m, t := &a.meter, &a.tallies
	cache.WarmAll(a.writes.recent)
	cache.WarmAll(m.settings)
	cache.WarmAll(m.ceilings)
	cache.WarmAll(m.dips.levels)
	cache.WarmAll(t.past.stretches[max(len(t.past.stretches)-2, 0):])
}
