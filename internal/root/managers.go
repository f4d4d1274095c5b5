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
	listeningClock

	list     []*manager    // in order of first hearing
	usualLag time.Duration // see usual

	lastMistake   clock.Time    // when a suspected manager last turned out to be up
	longSuspicion time.Duration // the wait for backoffMemory after that
}

// manager is one run of a manager.
type manager struct {
	wire.Session
	addr      netip.AddrPort
	echoed    clock.Time // the newest stamp that came back, on the leader's own clock
	heard     clock.Time // when it did
	first     clock.Time // when the leader first heard of this run, on its own clock
	up        bool       // false too until its first echo
	suspected bool       // it was up, and fell silent
	load      int        // nodes
	health

	// These are from its last heartbeat.
	neighbourLimit uint64
	version        string
	rules          wire.Rules
}

// hear takes in a heartbeat. Only one that echoes a newer answer shows that messages pass both ways.
func (ms *managers) hear(now clock.Time, from netip.AddrPort, h *wire.Hello, leader lease.Fence) {
	m := ms.find(h.Session)
	if m == nil {
		m = &manager{Session: h.Session, echoed: -clock.Never, heard: ms.time, first: now, health: health{probation: minProbation}}
		ms.list = append(ms.list, m)
	}
	m.addr, m.neighbourLimit, m.version, m.rules = from, h.NeighbourLimit, h.Version, h.Rules
	if h.Leader != leader || h.Stamp <= m.echoed {
		return
	}
	ms.advance(now)
	// A manager that is back after much longer was really gone, and no wait would have kept it.
	if m.suspected && ms.since(m.heard) < ms.suspicion()+maxSuspicion {
		ms.longSuspicion, ms.lastMistake = min(2*ms.suspicion(), maxSuspicion), ms.time
	}
	if !m.up {
		m.up, m.suspected, m.wellSince, m.keptUp = true, false, ms.time, ms.time
	}
	m.echoed, m.heard, m.lag = h.Stamp, ms.time, h.Lag+h.Pace/paceShare
}

// suspicion returns the silence after which a manager is suspected. It is a little longer if all lag.
func (ms *managers) suspicion() time.Duration {
	least := minSuspicion + min(ms.usualLag, minSuspicion/3)
	if ms.since(ms.lastMistake) < backoffMemory {
		return max(ms.longSuspicion, least)
	}
	return least
}

func (ms *managers) silent(heard clock.Time) bool { return ms.since(heard) > ms.suspicion() }

func (ms *managers) find(s wire.Session) *manager {
	if i := slices.IndexFunc(ms.list, func(m *manager) bool { return m.Session == s }); i >= 0 {
		return ms.list[i]
	}
	return nil
}

// restarted reports whether a later run with a manager's id has taken its place. If both go on answering, they are two managers.
func (ms *managers) restarted(m *manager) bool {
	return slices.ContainsFunc(ms.list, func(later *manager) bool { return later.Manager == m.Manager && later.first > max(m.first, m.echoed) })
}

func (ms *managers) addr(s wire.Session) netip.AddrPort {
	if m := ms.find(s); m != nil {
		return m.addr
	}
	return netip.AddrPort{}
}

// refresh notes who is up, how many nodes each manager serves, and how well.
func (ms *managers) refresh(now clock.Time, enclaves []*enclave) {
	ms.list = slices.DeleteFunc(ms.list, func(m *manager) bool { return ms.since(m.heard) > unlistedAfter })
	for _, m := range ms.list {
		m.load, m.overdue = 0, 0
		if m.up && ms.silent(m.heard) {
			m.up, m.suspected = false, true
		}
	}
	for _, e := range enclaves {
		t := &e.tenure
		// While jobs keep changing a sound manager may never have the newest roster, but it keeps getting newer ones.
		getsRosters := t.summary.Roster >= max(t.roster.version, 1) || t.summary.Roster > t.hadRoster
		if t.reported == 0 || e.heardLately(now) && getsRosters {
			t.reported, t.hadRoster = ms.time, t.summary.Roster
		}
		if m := cmp.Or(t.successor, ms.find(e.Manager)); m != nil {
			m.load += e.weight()
			m.overdue = max(m.overdue, ms.since(t.reported)-reportGrace)
			t.lag = m.lag
		}
	}
	ms.usualLag = ms.usual(func(m *manager) time.Duration { return m.lag })
	usualDelay := ms.usual((*manager).delay)
	for _, m := range ms.list {
		ms.judge(m, usualDelay)
	}
}

// lacksManager reports whether an enclave needs another manager than m, which is nil if the leader has not heard it.
func (ms *managers) lacksManager(e *enclave, m *manager) bool {
	if m != nil {
		return ms.silent(m.heard)
	}
	// A new leader gives a manager that it has not heard the usual wait, from its own start. An enclave that never
	// had one waits only for a few heartbeats, so that the first manager to be heard does not get them all.
	return ms.silent(0) || e.Fence == 0 && ms.since(0) > 2*maxListeningStep
}
