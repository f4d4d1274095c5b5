package root

import (
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// suspicion is the silence after which a manager's enclaves go to others. A wrong
	// suspicion is harmless, but it doubles the wait for a while, up to maxSuspicion.
	suspicion    = 300 * time.Millisecond
	maxSuspicion = 1200 * time.Millisecond
	calm         = 10 * time.Second
	// forgotten is the silence after which a manager is no longer listed.
	forgotten = 30 * time.Second
	// steady is how long a manager must have been up to be given enclaves that others serve.
	steady = time.Second
	// deserted is how long a leader goes unanswered by every manager before it offers
	// to hand over to a root that they do reach. One that was never answered waits a
	// RootTerm more, or leaders in turn would keep the inherited leases from lapsing.
	deserted = time.Second
	// review spaces the checks of who serves what.
	review = 10 * time.Millisecond
	// maxLeap is the most that one Hello advances the managers' time.
	maxLeap = 50 * time.Millisecond
)

// managers tracks which managers are up.
//
// Silence is measured on a time that runs only while some manager is being heard.
// So a leader that is itself paused, starved or cut off suspects nobody.
type managers struct {
	list     []*manager // in order of first hearing
	time     clock.Time
	advanced clock.Time // on the leader's clock
	yieldAt  clock.Time // on the leader's clock too; see deserted
	patience time.Duration
	wrong    clock.Time // when a suspicion last proved wrong
	reviewed clock.Time
	respread clock.Time
}

type manager struct {
	wire.Session
	addr      netip.AddrPort
	echoed    clock.Time // the newest stamp that came back
	since     clock.Time // when it last came up
	up        bool
	suspected bool
	load      int // nodes

	neighbourLimit uint64 // from its last heartbeat
}

// hear takes in a heartbeat and returns the stamp for its answer.
func (ms *managers) hear(now clock.Time, from netip.AddrPort, h *wire.Hello, leader lease.Fence) clock.Time {
	m := ms.find(h.Session)
	if m == nil {
		m = &manager{Session: h.Session, echoed: ms.time}
		ms.list = append(ms.list, m)
	}
	m.addr, m.neighbourLimit = from, h.NeighbourLimit
	if h.Leader != leader {
		return ms.time
	}
	ms.time, ms.advanced = ms.time.Add(min(now.Sub(ms.advanced), maxLeap)), now
	if h.Stamp > m.echoed {
		m.echoed, ms.yieldAt = h.Stamp, now.Add(deserted)
	}
	if !m.up && !ms.silent(m.echoed) {
		if m.suspected && ms.time.Sub(m.since) < maxSuspicion {
			ms.patience, ms.wrong = min(2*ms.wait(), maxSuspicion), ms.time
		}
		m.up, m.suspected, m.since = true, false, ms.time
	}
	return ms.time
}

func (ms *managers) wait() time.Duration {
	if ms.time.Sub(ms.wrong) < calm {
		return max(ms.patience, suspicion)
	}
	return suspicion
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

// refresh notes who has fallen silent, and how many nodes each manager serves.
func (ms *managers) refresh(enclaves []*enclave) {
	ms.list = slices.DeleteFunc(ms.list, func(m *manager) bool { return ms.time.Sub(m.echoed) > forgotten })
	for _, m := range ms.list {
		if m.load = 0; m.up && ms.silent(m.echoed) {
			m.up, m.suspected, m.since = false, true, ms.time
		}
	}
	for _, e := range enclaves {
		if m := ms.find(e.Manager); m != nil {
			m.load += e.weight()
		}
	}
}

// idlest returns the least loaded manager that has been up for that long, other than not.
func (ms *managers) idlest(upFor time.Duration, not *manager) (best *manager) {
	for _, m := range ms.list {
		if m.up && m != not && ms.time.Sub(m.since) >= upFor && ms.time.Sub(m.echoed) < ms.wait()/2 && (best == nil || m.load < best.load) {
			best = m
		}
	}
	return best
}

func (e *enclave) weight() int { return max(e.Size, 1) }

// assign finds managers for the enclaves that need one, and otherwise evens out
// the load, one enclave at a time.
func (l *leader) assign(now clock.Time) (assignments []state.Assignment) {
	ms := &l.managers
	if now.Sub(ms.reviewed) < review {
		return nil
	}
	ms.reviewed = now
	ms.refresh(l.enclaves)
	give := func(e *enclave, to *manager) {
		to.load += e.weight()
		assignments = append(assignments, state.Assignment{Enclave: e.Name, Manager: to.Session})
	}
	for _, e := range l.enclaves {
		if from := ms.find(e.Manager); ms.failed(e, from) || e.abandoned(now) {
			if to := ms.idlest(0, from); to != nil {
				if !ms.failed(e, from) {
					e.fled, e.nextFlight = e.Manager.Manager, now.Add(flightGap)
				}
				give(e, to)
			}
		}
	}
	if idlest := ms.idlest(steady, nil); len(assignments) == 0 && idlest != nil && ms.time.Sub(ms.respread) > suspicion/3 {
		if e := l.surplus(now, idlest); e != nil {
			ms.respread = ms.time
			give(e, idlest)
		}
	}
	return assignments
}

// failed reports whether an enclave lacks a working manager. A new leader gives
// the managers time to find it, and a new cluster gives them time to start.
func (ms *managers) failed(e *enclave, m *manager) bool {
	if m == nil {
		return ms.silent(0) || e.Fence == 0 && ms.time > clock.Time(2*maxLeap)
	}
	return ms.silent(m.echoed)
}

// surplus returns an enclave whose move to an idle manager would even the load.
// If a node does not answer, a successor keeps every unclaimed watt reserved. So such
// an enclave is left alone until its stuck watts have been freed and handed on.
func (l *leader) surplus(now clock.Time, idle *manager) (best *enclave) {
	heaviest := 0
	for _, e := range l.enclaves {
		m := l.managers.find(e.Manager)
		if m != nil && m.load > heaviest && m.load-idle.load > e.weight()*5/4 && e.movable(now) && e.fled != idle.Manager {
			best, heaviest = e, m.load
		}
	}
	return best
}

func (e *enclave) movable(now clock.Time) bool {
	if e.hasLeavers() || e.leader.probes.concern(e.Name) { // a successor would begin the wait for a silent one anew
		return false
	}
	t := &e.tenure
	return e.settled(now) && (int(t.summary.Totals.Answering) == len(e.Members) || now.Sub(t.stuck) > steady)
}

func (e *enclave) hasLeavers() bool {
	return slices.ContainsFunc(e.Members, func(n *state.Node) bool { return n.Leaving != 0 })
}

// settled reports whether the enclave's manager is in touch with it and has no watts stuck.
func (e *enclave) settled(now clock.Time) bool {
	return e.heardLately(now) && e.stuck() == 0 && e.tenure.summary.Roster != 0
}
