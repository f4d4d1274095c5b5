package placement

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
	// A manager is suspected, and loses its enclaves, after minSuspicion of silence: seven heartbeats.
	// Less would move enclaves at each hiccup, and more would leave a dead manager's watts where they are.
	// A wrong suspicion is safe, but doubles that wait for backoffMemory, up to maxSuspicion.
	minSuspicion, maxSuspicion = 300 * time.Millisecond, 1200 * time.Millisecond
	// backoffMemory is how long a wrong suspicion, or a manager's relapse, lengthens the next wait.
	backoffMemory = 10 * time.Second
	// unlistedAfter is how long a dead manager stays listed, so that operators can see it.
	unlistedAfter = 30 * time.Second
	// An overloaded manager's pace delays only small changes, so one part in paceShare counts as lag.
	paceShare = 10
)

// managers tracks which managers are up. health.go judges how well each is doing.
type managers struct {
	// This is advanced by any manager's heartbeat, so a leader that is itself cut off suspects nobody.
	// All times here and in manager are on it, unless they say otherwise.
	clock.Listening

	list     []*manager    // in order of first hearing
	usualLag time.Duration // see usual
	meanLoad int           // over those that are up

	lastMistake   clock.Time    // when a suspected manager last turned out to be up
	longSuspicion time.Duration // the wait for backoffMemory after that
}

// manager is one run of a manager.
type manager struct {
	wire.Session
	addr      netip.AddrPort
	echoed    clock.Time // the newest stamp that came back, on the leader's own clock
	heard     clock.Time // when it did
	up        bool       // false too until its first echo
	suspected bool       // it was up, and fell silent
	load      int        // nodes
	health

	// These are from its last wire.Hello.
	neighbourLimit uint64
	version        string
	guards         bool
}

// Hear takes in a heartbeat. Only one that echoes a newer answer shows that messages pass both ways.
func (ms *managers) Hear(now clock.Time, from netip.AddrPort, h *wire.Hello, leader lease.Fence) {
	m := ms.find(h.Session)
	if m == nil {
		m = &manager{Session: h.Session, echoed: -clock.Never, heard: ms.Now(), health: health{probation: minProbation}}
		ms.list = append(ms.list, m)
	}
	m.addr, m.neighbourLimit, m.version, m.guards = from, h.NeighbourLimit, h.Version, h.Guards
	if h.Leader != leader || h.Stamp <= m.echoed {
		return
	}
	ms.Advance(now)
	// A manager that is back after much longer was really gone, and no wait would have kept it.
	if m.suspected && ms.Since(m.heard) < ms.suspicion()+maxSuspicion {
		ms.longSuspicion, ms.lastMistake = min(2*ms.suspicion(), maxSuspicion), ms.Now()
	}
	if !m.up {
		m.up, m.suspected, m.wellSince, m.keptUp = true, false, ms.Now(), ms.Now()
	}
	m.echoed, m.heard, m.lag = h.Stamp, ms.Now(), h.Lag+h.Pace/paceShare
}

// suspicion returns the silence after which a manager is suspected. It is a little longer if all lag.
func (ms *managers) suspicion() time.Duration {
	least := minSuspicion + min(ms.usualLag, minSuspicion/3)
	if ms.Since(ms.lastMistake) < backoffMemory {
		return max(ms.longSuspicion, least)
	}
	return least
}

func (ms *managers) silent(heard clock.Time) bool { return ms.Since(heard) > ms.suspicion() }

func (ms *managers) find(s wire.Session) *manager {
	if i := slices.IndexFunc(ms.list, func(m *manager) bool { return m.Session == s }); i >= 0 {
		return ms.list[i]
	}
	return nil
}

// Addr returns where a manager listens, or the zero address if it has not been heard.
func (ms *managers) Addr(s wire.Session) netip.AddrPort {
	if m := ms.find(s); m != nil {
		return m.addr
	}
	return netip.AddrPort{}
}

// refresh notes how each enclave stands, who is up, how many nodes each manager serves, and how well.
func (ms *managers) refresh(now clock.Time, enclaves []*Enclave) {
	ms.list = slices.DeleteFunc(ms.list, func(m *manager) bool { return ms.Since(m.heard) > unlistedAfter })
	up, load := 0, 0
	for _, m := range ms.list {
		m.load, m.overdue = 0, 0
		if m.up && ms.silent(m.heard) {
			m.up, m.suspected = false, true
		}
		if m.up {
			up++
		}
	}
	for _, e := range enclaves {
		t := &e.tenure
		e.status = e.source.Status(now)
		load += e.weight()
		if t.reported == 0 || e.status.Reporting {
			t.reported = ms.Now()
		}
		if m := cmp.Or(t.successor, ms.find(e.status.Manager)); m != nil {
			m.load += e.weight()
			m.overdue = max(m.overdue, ms.Since(t.reported)-reportGrace)
			t.lag = m.lag
		}
	}
	ms.meanLoad = load / max(up, 1)
	ms.usualLag = ms.usual(func(m *manager) time.Duration { return m.lag })
	usualDelay := ms.usual((*manager).delay)
	for _, m := range ms.list {
		ms.judge(m, usualDelay)
	}
}

// lacksManager reports whether an enclave needs another manager than m, which is nil if the leader has not heard it.
func (ms *managers) lacksManager(e *Enclave, m *manager) bool {
	if m != nil {
		return ms.silent(m.heard) || !m.mayServe(e)
	}
	// A new leader gives a manager that it has not heard the usual wait, from its own start. An enclave that never
	// had one waits only for a few heartbeats, so that the first manager to be heard does not get them all.
	return ms.silent(0) || !e.status.Assigned && ms.Since(0) > 2*clock.MaxListeningStep
}

func (m *manager) mayServe(e *Enclave) bool { return m.guards || !e.status.Guarded }

// AllTooOld reports whether managers are up, and none of them may serve a real node.
func (ms *managers) AllTooOld() bool {
	up := func(m *manager) bool { return m.up }
	return slices.ContainsFunc(ms.list, up) && !slices.ContainsFunc(ms.list, func(m *manager) bool { return m.up && m.guards })
}

// UsualLag returns the lag that a third of the managers match or beat.
func (ms *managers) UsualLag() time.Duration { return ms.usualLag }

// ManagerView describes one run of a manager.
type ManagerView struct {
	wire.Session
	Addr string
	Up   bool

	Slow      bool     // it lags far behind the others
	Unreached []string // some nodes that it misses and another manager reaches

	NeighbourLimit uint64 // see wire.Hello
	Version        string
}

// View describes the managers to operators.
func (ms *managers) View(now clock.Time) (views []ManagerView) {
	for _, m := range ms.list {
		// The managers' clock stands still when none is heard.
		up := m.up && now.Sub(ms.Advanced) < maxSuspicion
		views = append(views, ManagerView{m.Session, m.addr.String(), up, m.slow, m.unreached.names(), m.neighbourLimit, m.version})
	}
	return views
}
