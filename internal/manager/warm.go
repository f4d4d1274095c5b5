package manager

import (
	"slices"

	"wattlease/internal/base/cache"
	"wattlease/internal/protocol/wire"
)

// A large manager's nodes do not fit the processor's cache, and fetching one takes longer than acting on its report.
// So they are fetched in batches: first the members, which hold their short lists, and then their names and keys.

// Expect says that a report with this handle is likely to come soon. It changes no result.
func (m *Manager) Expect(h wire.Handle, part cache.Part) {
	if int(h) < len(m.byHandle) && m.byHandle[h] != nil {
		m.expect(m.byHandle[h], part)
	}
}

// visit is a loop over among, for nodes that have not been looked at lately. The members are those that the set has at first.
func (e *enclave) visit(p places, do func(*member)) {
	m := e.manager
	m.inTurn = slices.AppendSeq(m.inTurn[:0], e.among(p))
	for n := range cache.Ahead(m.inTurn, m.expect) {
		do(n)
	}
}

// expectTallies fetches the node's counters while the rest of its report is taken in.
func (n *member) expectTallies(r *wire.Report) {
	if agents := n.tallies.agents; len(r.Counters) > 0 && len(agents) > 0 {
		cache.WarmAll(agents[len(agents)-1].counters)
	}
}

func (m *Manager) expect(n *member, part cache.Part) {
	if part == cache.Value {
		cache.Warm(n)
		return
	}
	cache.WarmText(n.Node)
	if m.config.WarmKey != nil {
		m.config.WarmKey(n.handle)
	}
}
