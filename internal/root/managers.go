package root

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// suspicion is the silence after which a manager's enclaves go to others, and a little more if all lag.
	// A wrong suspicion is harmless, but it doubles the wait for a while, up to maxSuspicion.
	suspicion    = 300 * time.Millisecond
	maxSuspicion = 1200 * time.Millisecond
	calm         = 10 * time.Second
	// forgotten is the silence after which a manager is no longer listed.
	forgotten = 30 * time.Second
	// steady is how long a manager must have been well to be given enclaves that others serve.
	// Each relapse doubles that, up to maxProbation.
	steady, maxProbation = time.Second, 32 * time.Second
	// sluggish is how long a manager must lag behind the others to count as slow.
	sluggish = 300 * time.Millisecond
	// reportGrace is how long a manager may leave an enclave silent, or without its roster.
	reportGrace = 300 * time.Millisecond
	// An overloaded manager's pace delays only small changes, so one part in paceShare counts as lag.
	paceShare = 10
	// maxLeap is the most that one Hello advances the managers' time.
	maxLeap = 50 * time.Millisecond
)

// managers tracks which managers are up, and how well each is doing.
//
// Silence is measured on a time that runs only while some manager is being heard.
// So a leader that is itself paused, starved or cut off suspects nobody.
type managers struct {
	list       []*manager // in order of first hearing
	time       clock.Time
	advanced   clock.Time // on the leader's clock
	patience   time.Duration
	wrong      clock.Time // when a suspicion last proved wrong
	usualLag   time.Duration
	reviewed   clock.Time
	complaints int // surveyed in that review
	respread   clock.Time
}

// manager has its times on the managers' time.
type manager struct {
	wire.Session
	addr      netip.AddrPort
	echoed    clock.Time // the newest stamp that came back, on the leader's clock
	heard     clock.Time // when it did
	up        bool
	suspected bool
	load      int // nodes

	lag       time.Duration
	overdue   time.Duration // how far past reportGrace its most silent enclave is
	keptUp    clock.Time    // when its lag was last like the others'
	slow      bool
	unreached *unreached // nil unless a survey has shown that it misses nodes which others reach

	ill       bool       // as of the last refresh: down, slow or missing nodes
	wellSince clock.Time // or since when it has been up
	probation time.Duration

	neighbourLimit uint64 // from its last heartbeat
	version        string // too
}

// hear takes in a heartbeat. Only one that echoes a newer answer shows that messages pass both ways.
func (ms *managers) hear(now clock.Time, from netip.AddrPort, h *wire.Hello, leader lease.Fence) {
	m := ms.find(h.Session)
	if m == nil {
		m = &manager{Session: h.Session, echoed: -clock.Never, heard: ms.time, probation: steady}
		ms.list = append(ms.list, m)
	}
	m.addr, m.neighbourLimit, m.version = from, h.NeighbourLimit, h.Version
	if h.Leader != leader || h.Stamp <= m.echoed {
		return
	}
	ms.time, ms.advanced = ms.time.Add(min(now.Sub(ms.advanced), maxLeap)), now
	if m.suspected && ms.time.Sub(m.heard) < ms.wait()+maxSuspicion {
		ms.patience, ms.wrong = min(2*ms.wait(), maxSuspicion), ms.time
	}
	if !m.up {
		m.up, m.suspected, m.wellSince, m.keptUp = true, false, ms.time, ms.time
	}
	m.echoed, m.heard, m.lag = h.Stamp, ms.time, h.Lag+h.Pace/paceShare
}

func (ms *managers) wait() time.Duration {
	least := suspicion + min(ms.usualLag, suspicion/3)
	if ms.time.Sub(ms.wrong) < calm {
		return max(ms.patience, least)
	}
	return least
}

func (ms *managers) silent(since clock.Time) bool { return ms.time.Sub(since) > ms.wait() }

func (ms *managers) find(s wire.Session) *manager {
	if i := slices.IndexFunc(ms.list, func(m *manager) bool { return m.Session == s }); i >= 0 {
		return ms.list[i]
	}
	return nil
}

func (ms *managers) addr(s wire.Session) netip.AddrPort {
	if m := ms.find(s); m != nil {
		return m.addr
	}
	return netip.AddrPort{}
}

// refresh notes who is ill, and how many nodes each manager serves.
func (ms *managers) refresh(now clock.Time, enclaves []*enclave) {
	ms.list = slices.DeleteFunc(ms.list, func(m *manager) bool { return ms.time.Sub(m.heard) > forgotten })
	for _, m := range ms.list {
		m.load, m.overdue = 0, 0
		if m.up && ms.silent(m.heard) {
			m.up, m.suspected = false, true
		}
	}
	for _, e := range enclaves {
		t := &e.tenure
		if t.reported == 0 || e.heardLately(now) && t.summary.Roster != 0 {
			t.reported = ms.time
		}
		if m := cmp.Or(t.successor, ms.find(e.Manager)); m != nil {
			m.load += e.weight()
			m.overdue = max(m.overdue, ms.time.Sub(t.reported)-reportGrace)
			t.lag = m.lag
		}
	}
	ms.usualLag = ms.usual(func(m *manager) time.Duration { return m.lag })
	usualDelay := ms.usual((*manager).delay)
	for _, m := range ms.list {
		ms.examine(m, usualDelay)
	}
}

// delay also counts enclaves that are overdue. A link that loses only long datagrams passes
// every heartbeat, and no summary or roster.
func (m *manager) delay() time.Duration { return m.lag + m.overdue }

// usual returns the figure that a third of the managers match or beat. With the best as the
// measure, one quick manager could be left with the whole machine.
func (ms *managers) usual(figure func(*manager) time.Duration) time.Duration {
	var figures []time.Duration
	for _, m := range ms.list {
		if m.up {
			figures = append(figures, figure(m))
		}
	}
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/3]
}

func (ms *managers) examine(m *manager, usualDelay time.Duration) {
	if !m.up || !lease.ClearlySlower(m.delay(), usualDelay) {
		m.keptUp = ms.time
	}
	m.slow = ms.time.Sub(m.keptUp) > sluggish
	ill := m.suspected || m.slow || m.unreached != nil
	if ill && !m.ill {
		if ms.time.Sub(m.wellSince) > m.probation+calm {
			m.probation = steady
		} else {
			m.probation = min(2*m.probation, maxProbation)
		}
	}
	if ill {
		m.wellSince = ms.time
	}
	m.ill = ill
}

// trusted reports whether a manager has been well for long enough to be given enclaves that others serve.
func (ms *managers) trusted(m *manager) bool {
	return m.up && !m.ill && ms.time.Sub(m.wellSince) >= m.probation
}

// doubt orders managers by how likely they are to serve an enclave badly.
func (ms *managers) doubt(m *manager) int {
	switch {
	case m.unreached != nil:
		return 3
	case m.slow:
		return 2
	case m.probation > steady && !ms.trusted(m):
		return 1
	}
	return 0
}

// candidates returns the managers that could take an enclave from this one, the most promising first.
func (ms *managers) candidates(from *manager) (others []*manager) {
	for _, m := range ms.list {
		if m.up && m != from && ms.time.Sub(m.heard) < ms.wait()/2 {
			others = append(others, m)
		}
	}
	slices.SortStableFunc(others, func(a, b *manager) int { return cmp.Or(ms.doubt(a)-ms.doubt(b), a.load-b.load) })
	return others
}
