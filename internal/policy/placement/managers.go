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
	// While all are short of CPU the wait goes on doubling, up to strainedSuspicion, although leases do not outlast that. A successor
	// would be as late, and later for the takeover, so that it would lose its own enclaves next, and all leases would run out.
	strainedSuspicion = 4 * maxSuspicion
	// A silence must also be gapsToSuspect times the gaps that are usual. A gap is forgotten in gapMemory times its length.
	gapsToSuspect, gapMemory = 3, 5
	// But gaps alone make the wait no longer than gappySuspicion. A manager with long turns renews late, so more leaves its successor no lease to save.
	gappySuspicion = 900 * time.Millisecond
	// While all are short of CPU, up to strainedStep of each of the leader's own turns counts as silence. Less would stretch the wait a second time.
	strainedStep = 200 * time.Millisecond
	// backoffMemory is how long a wrong suspicion, or a manager's relapse, lengthens the next wait.
	backoffMemory = 10 * time.Second
	// unlistedAfter is how long a dead manager stays listed, so that operators can see it.
	unlistedAfter = 30 * time.Second
	// An overloaded manager's pace delays only small changes, so one part in paceShare counts as lag.
	paceShare = 10
)

// Managers tracks which managers are up. health.go judges how well each is doing.
type Managers struct {
	// This is advanced by any manager's heartbeat, so a leader that is itself cut off suspects nobody.
	// All times here and in manager are on it, unless they say otherwise.
	clock.Listening
	// That clock starts a round trip late, and crawls while managers' turns are long. This one follows the leader's own steps from the first heartbeat on.
	sinceFirst clock.Listening
	// Before has what the leader found of the managers' silence while it followed.
	Before Silences
	knocks knocks

	list          []*manager // in order of first hearing
	processes     []*process // of those, as of the last refresh
	bySession     map[wire.Session]*manager
	usualLag      time.Duration // see usual
	slowestPace   time.Duration
	usualGap      time.Duration // the usual one of the managers' longest gaps
	mostAreUp     bool
	anyOverdue    bool
	allStrained   bool    // see judgeStrain
	leastUnserved float64 // the lowest share of its nodes that any manager leaves unserved

	lastMistake   clock.Time    // when a suspected manager last turned out to be up
	longSuspicion time.Duration // the wait for backoffMemory after that
}

// manager is one run of a manager, or of one of its loops.
type manager struct {
	wire.Session
	process   *process
	addr      netip.AddrPort
	echoed    clock.Time    // the newest stamp that came back, on the leader's own clock
	heard     clock.Time    // when it did
	first     clock.Time    // when the leader first heard of this run, on its own clock
	up        bool          // false too until its first echo
	suspected bool          // it was up, and fell silent
	load      int           // nodes
	unserved  int           // of those nodes
	gap       time.Duration // the longest lately between two of its echoes, on the leader's own clock
	arrived   clock.Time    // when the last came, on that clock
	health

	hello wire.Hello // its last heartbeat
}

// Hear takes in a heartbeat. Only one that echoes a newer answer shows that messages pass both ways.
func (ms *Managers) Hear(now clock.Time, from netip.AddrPort, h *wire.Hello, leader lease.Fence) {
	m := ms.bySession[h.Session]
	if m == nil {
		m = &manager{Session: h.Session, echoed: -clock.Never, heard: ms.Time, first: now, health: health{probation: minProbation}}
		m.process = ms.processOf(h)
		ms.list = append(ms.list, m)
		ms.index()
	}
	m.addr, m.hello = from, *h
	if h.Leader != leader || h.Stamp <= m.echoed {
		return
	}
	ms.AdvanceUpTo(now, ms.listeningStep())
	ms.knocks.hearEcho(h.Session, h.Stamp)
	// A manager that is back after much longer was really gone, and no wait would have kept it.
	if m.suspected && ms.Since(m.heard) < ms.suspicion()+maxSuspicion {
		ms.longSuspicion, ms.lastMistake = min(2*ms.suspicion(), ms.longestSuspicion()), ms.Time
	}
	if gap := now.Sub(m.arrived); m.arrived != 0 {
		m.gap = max(min(gap, maxSuspicion), m.gap-gap/gapMemory)
	}
	m.arrived = now
	if !m.up {
		m.up, m.suspected, m.wellSince, m.keptUp = true, false, ms.Time, ms.Time
	}
	if h.Pace > 0 {
		m.strainedUntil = ms.Time.Add(strainMemory)
	}
	m.echoed, m.heard, m.lag = h.Stamp, ms.Time, h.Lag+h.Pace/paceShare
}

func (ms *Managers) index() {
	ms.bySession = make(map[wire.Session]*manager, len(ms.list))
	for _, m := range ms.list {
		ms.bySession[m.Session] = m
	}
}

// suspicion returns the silence after which a manager is suspected. It is a little longer if all lag, and
// much longer while all are heard in fits and starts: the leader itself is then short of time, or everyone is.
func (ms *Managers) suspicion() time.Duration {
	least := max(minSuspicion+min(ms.usualLag, minSuspicion/3), min(gapsToSuspect*ms.usualGap, gappySuspicion))
	if ms.allStrained {
		least = max(least, suspicionUnder(lease.NodeRenewal))
	}
	if ms.Since(ms.lastMistake) < backoffMemory {
		return max(ms.longSuspicion, least)
	}
	return least
}

func (ms *Managers) listeningStep() time.Duration {
	if ms.allStrained {
		return strainedStep
	}
	return clock.MaxListeningStep
}

func (ms *Managers) longestSuspicion() time.Duration {
	if ms.allStrained {
		return strainedSuspicion
	}
	return maxSuspicion
}

// hasFallenSilent gives a manager that is short of CPU a few of its own long turns, if those are longer than the usual wait.
func (ms *Managers) hasFallenSilent(m *manager) bool {
	if ms.knocks.hasEnded(m.Session) && ms.Since(m.heard) > knockAfter {
		return true
	}
	if ms.allStrained && !ms.silent(m.process.heard) && ms.Since(m.heard) <= maxSuspicion { // its siblings show that it only waits for a core
		return false
	}
	withinItsTurns := ms.strained(m) && ms.Since(m.heard) <= max(min(gapsToSuspect*m.gap, gappySuspicion), suspicionUnder(m.hello.Pace))
	return ms.silent(m.heard) && !withinItsTurns
}

// suspicionUnder returns the least wait for a manager that has set a pace. Its machine may keep it from running for longer than it has yet.
func suspicionUnder(pace time.Duration) time.Duration { return minSuspicion + pace*3/4 }

func (ms *Managers) silent(heard clock.Time) bool { return ms.Since(heard) > ms.suspicion() }

// restarted reports whether a later run with a manager's id has taken its place. If both go on answering, they are two managers.
func (ms *Managers) restarted(m *manager) bool {
	return slices.ContainsFunc(ms.list, func(later *manager) bool {
		return later.Manager == m.Manager && later.process != m.process && later.first > max(m.first, m.echoed)
	})
}

// Addr returns where a manager's heartbeats come from. It is invalid for one that has not been heard.
func (ms *Managers) Addr(s wire.Session) netip.AddrPort {
	if m := ms.bySession[s]; m != nil {
		return m.addr
	}
	return netip.AddrPort{}
}

// Rules returns those of a manager, or 0 if it has not been heard.
func (ms *Managers) Rules(s wire.Session) wire.Rules {
	if m := ms.bySession[s]; m != nil {
		return m.hello.Rules
	}
	return 0
}

// refresh notes who is up, how many nodes each manager serves, and how well.
func (ms *Managers) refresh(now clock.Time, enclaves []*Enclave) {
	ms.list = slices.DeleteFunc(ms.list, func(m *manager) bool { return ms.Since(m.heard) > unlistedAfter })
	if len(ms.list) > 0 {
		ms.sinceFirst.AdvanceUpTo(now, ms.listeningStep())
	}
	if len(ms.list) != len(ms.bySession) {
		ms.index()
	}
	ms.slowestPace = 0
	for _, m := range ms.list {
		m.load, m.process.load, m.unserved, m.overdue, ms.slowestPace = 0, 0, 0, 0, max(ms.slowestPace, m.hello.Pace)
		m.process.takeovers = 0
		if m.up && ms.hasFallenSilent(m) {
			m.up, m.suspected = false, true
		}
	}
	for _, e := range enclaves {
		t := &e.tenure
		e.status = e.source.Status(now)
		// While jobs keep changing a sound manager may never have the newest roster, but it keeps getting newer ones.
		getsRosters := e.status.Roster >= max(e.status.SentRoster, 1) || e.status.Roster > t.hadRoster
		if t.reported == 0 || e.status.InTouch && getsRosters {
			t.reported, t.hadRoster = ms.Time, e.status.Roster
		}
		if e.manager = ms.bySession[e.status.Manager]; e.manager != nil && e.status.Deaf {
			e.manager.deaf = ms.Time
		}
		if m := cmp.Or(t.successor, e.manager); m != nil {
			m.carry(e.weight())
			if ms.isTakingOver(e) {
				m.process.takeovers++
			}
			m.unserved += e.unserved()
			m.overdue = max(m.overdue, ms.Since(t.reported)-reportGrace)
			t.lag = m.lag
		}
	}
	ms.groupLoops()
	ms.usualLag = ms.usual(func(m *manager) time.Duration { return m.lag })
	ms.usualGap = ms.usual(func(m *manager) time.Duration { return m.gap })
	ms.judgeStrain()
	usualDelay := ms.usual((*manager).delay)
	ms.leastUnserved = 1
	for _, m := range ms.list {
		if ms.judge(m, usualDelay); m.up {
			ms.leastUnserved = min(ms.leastUnserved, float64(m.unserved)/float64(max(m.load, 1)))
		}
	}
	ms.anyOverdue = slices.ContainsFunc(ms.list, func(m *manager) bool { return m.up && m.overdue > 0 && m.hello.Pace == 0 })
	up := 0
	for _, p := range ms.processes {
		up += min(len(p.loopsUp), 1)
	}
	ms.mostAreUp = 3*up >= 2*max(len(ms.processes), len(ms.Before.heard))
}

// lacksManager reports whether an enclave needs another manager than m, which is nil if the leader has not heard it.
func (ms *Managers) lacksManager(e *Enclave, m *manager) bool {
	if m != nil {
		return ms.hasFallenSilent(m)
	}
	// A new leader gives a manager that it has not heard the usual wait, or a slow turn's more. An enclave that never
	// had one waits only for a few heartbeats, so that the first manager to be heard does not get them all.
	silence, settled := ms.sinceFirst.Since(0)-clock.MaxListeningStep, ms.Since(0) > 2*clock.MaxListeningStep
	if settled && ms.mostAreUp {
		if ms.knocks.hasEnded(e.status.Manager) {
			return true
		}
		silence += ms.Before.of(e.status.Manager.Manager)
	}
	return silence > max(ms.suspicion(), suspicionUnder(ms.slowestPace)) || ms.silent(0) || !e.status.Assigned && settled
}

// UsualLag returns the lag that a third of the managers match or beat, as in wire.Hello.
func (ms *Managers) UsualLag() time.Duration { return ms.usualLag }

// Up yields the address and the last heartbeat of each manager that is up.
func (ms *Managers) Up(yield func(netip.AddrPort, *wire.Hello) bool) {
	for _, m := range ms.list {
		if m.up && !yield(m.addr, &m.hello) {
			return
		}
	}
}
