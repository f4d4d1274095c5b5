package reuse

import "slices"

// memory gives each node's lowest ideals in the last ticks, at a cost that does not grow with their number.
type memory struct {
	older  [][]ideals // the oldest first. Each has the lowest of its own tick and of the later ones here
	newer  [][]ideals // the ticks since, as they came
	recent []ideals   // the lowest of those
}

// add takes a tick's ideals for its own, keeps so many ticks at most, and reports whether it has that many.
func (m *memory) add(tick []ideals, length int) (full bool) {
	if len(m.older)+len(m.newer) == length {
		if len(m.older) == 0 {
			m.older, m.newer = m.newer, nil
			for i := len(m.older) - 1; i > 0; i-- {
				lower(m.older[i-1], m.older[i])
			}
		}
		m.older = slices.Delete(m.older, 0, 1)
	}
	if m.newer = append(m.newer, tick); len(m.newer) == 1 {
		m.recent = append(m.recent[:0], tick...)
	}
	lower(m.recent, tick)
	return len(m.older)+len(m.newer) == length
}

func (m *memory) lowest(node int) ideals {
	if len(m.older) == 0 {
		return m.recent[node]
	}
	return m.recent[node].min(m.older[0][node])
}

// lower cuts each node's ideals down to others.
func lower(nodes, others []ideals) {
	for i := range nodes {
		nodes[i] = nodes[i].min(others[i])
	}
}
