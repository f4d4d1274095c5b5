package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// A manager with many nodes has several loops, which fail together. So the load is evened among processes first, and
// then among each one's loops. Otherwise a process would get more nodes for having more loops, and more loops for those nodes.
// Likewise, a process counts once in what is usual. Or one that is slow would outvote the sound ones.

// process is what a manager's loops share.
type process struct {
	load      int        // nodes
	takeovers int        // that are under way
	busyUntil clock.Time // with its last takeover, if all are short of CPU

	// These are as of the last refresh.
	loopsUp  []*manager
	heard    clock.Time // the last of its loops
	strained bool       // any of them
}

// groupLoops lists the processes, and sums up the loops of each.
func (ms *Managers) groupLoops() {
	for _, m := range ms.list {
		p := m.process
		p.loopsUp, p.strained = p.loopsUp[:0], false
	}
	ms.processes = ms.processes[:0]
	for _, m := range ms.list {
		p := m.process
		if !slices.Contains(ms.processes, p) {
			ms.processes = append(ms.processes, p)
		}
		p.heard, p.strained = max(p.heard, m.heard), p.strained || ms.strained(m)
		if m.up {
			p.loopsUp = append(p.loopsUp, m)
		}
	}
}

func (ms *Managers) processOf(h *wire.Hello) *process {
	for _, m := range ms.list {
		if h.Process != 0 && m.hello.Process == h.Process && m.Manager == h.Manager {
			return m.process
		}
	}
	return &process{}
}

func (m *manager) carry(nodes int) {
	m.load += nodes
	m.process.load += nodes
}

// loads returns the two that count if an enclave moves between these managers.
func loads(from, to *manager) (fromLoad, toLoad int) {
	if from.process == to.process {
		return from.load, to.load
	}
	return from.process.load, to.process.load
}

// byLoad puts the idlest first.
func byLoad(a, b *manager) int { return cmp.Or(a.process.load-b.process.load, a.load-b.load) }

// byIndependence puts the loops of other processes than from's first. What ails one loop mostly ails its siblings.
func byIndependence(from, a, b *manager) int {
	isSibling := func(m *manager) int {
		if from != nil && m.process == from.process {
			return 1
		}
		return 0
	}
	return isSibling(a) - isSibling(b)
}

// Description is what operators are told of one run of a manager, with all its loops.
type Description struct {
	Hello     wire.Hello     // the last heartbeat of its first loop
	Further   []wire.Session // of its other loops
	Addr      netip.AddrPort
	Up        bool
	Slow      bool     // it lags far behind the others
	Unreached []string // some nodes that it misses and another manager reaches
}

// Describe lists the managers that have lately been heard.
func (ms *Managers) Describe(now clock.Time) (all []Description) {
	places := map[*process]int{}
	for _, m := range slices.SortedStableFunc(slices.Values(ms.list), func(a, b *manager) int { return int(a.hello.Loop) - int(b.hello.Loop) }) {
		place, known := places[m.process]
		if known {
			all[place].Further = append(all[place].Further, m.Session)
		} else {
			place, places[m.process] = len(all), len(all)
			all = append(all, Description{Hello: m.hello, Addr: m.addr})
		}
		// The managers' clock stands still when none is heard.
		d, up := &all[place], m.up && now.Sub(ms.Advanced) < maxSuspicion && !ms.restarted(m)
		d.Up, d.Slow, d.Unreached = d.Up || up, d.Slow || m.slow, append(d.Unreached, m.unreached.names()...)
	}
	return all
}
