// Package manager splits enclaves' leases among their nodes, as a state machine
// that does no I/O. It keeps nothing on disk: a restarted manager is a new one.
package manager

import (
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// TurnGap is the least time between two Steps while messages keep coming. A wake-up costs as much
// as ten messages, so more saves CPU. It also delays each of the four hops of a handover between enclaves.
const TurnGap = 2 * time.Millisecond

// breathGap is how late a heartbeat may be while messages are read. Less takes time from the reading, and more looks like a failure.
const breathGap = 80 * time.Millisecond

// Config describes one run of a manager.
type Config struct {
	Session wire.Session
	Roots   []netip.AddrPort
	Memory  lease.Memory
	WarmKey func(wire.Handle) // if set, it is told of a grant shortly before that may be sent
}

// Stats describes a manager for monitoring.
type Stats struct {
	Enclaves, Nodes, Answering int
	Settling                   int // nodes in enclaves where cuts take time to settle
	Offer, Held                power.Watts
	Welcomed                   clock.Time // when a root leader last answered; 0 if none has
}

// Manager is one run of a manager.
type Manager struct {
	config Config
	out    wire.Outbox

	contact
	renewals lease.Renewals

	enclaves []*enclave
	members  map[string]*member // under its highest fence
	byHandle []*member          // those of members that have reported since it last changed
	paged    wire.PagedOffers
	pacer    pacer
	lateness lateness
	backlog  backlog
	metering

	stepped  clock.Time // when the last turn ended its reading
	caughtUp clock.Time // when a turn last found no work left over
	shared   clock.Time // when passes were last made
	looks    int        // by those passes

	// These are scratch space.
	passing []*enclave
	inTurn  []*member
	grant   wire.Grant

	introductions introductions
}

// New returns a manager that serves no enclave yet.
func New(config Config, out wire.Outbox) *Manager {
	return &Manager{
		config: config, out: out, members: map[string]*member{}, paged: wire.PagedOffers{},
		contact: contact{nextHello: -clock.Never, links: make([]link, len(config.Roots))},
	}
}

// Receive takes in an authenticated message. Call Step after a batch of them.
func (m *Manager) Receive(now clock.Time, from netip.AddrPort, msg wire.Message) {
	switch msg := msg.(type) {
	case *wire.Report:
		if n := m.senderOf(now, from, msg); n != nil {
			n.expectTallies(msg)
			n.receive(now, from, msg)
			n.receiveTallies(now, msg)
		}
	case *wire.Announce:
		m.receiveAnnounce(from, msg)
	case *wire.RelayedProbe:
		m.relayProbe(msg)
	case *wire.Questions:
		m.receiveQuestions(now, msg)
	case *wire.Welcome:
		m.receiveWelcome(now, from, msg)
		m.noteLeaderTime(now, msg)
	case *wire.Survey:
		m.ping(msg)
	case *wire.Pong:
		m.receivePong(now, msg)
	case *wire.Offer:
		m.receiveOffer(now, msg)
	case *wire.Roster:
		if e := m.serving(msg.Tenure); e != nil {
			e.receiveRoster(now, msg)
		}
	case *wire.Jobs:
		if e := m.serving(msg.Tenure); e != nil {
			e.receiveJobs(now, msg)
		}
	case *wire.PacesToKeep:
		if e := m.serving(msg.Tenure); e != nil {
			e.followPaces(now, msg.Paces)
		}
	case *wire.WholeJobs:
		if e := m.serving(msg.Tenure); e != nil {
			e.receiveWholeJobs(now, msg.Parts)
		}
	case *wire.Revoke:
		if e := m.serving(msg.Tenure); e != nil {
			m.drop(e)
		}
	}
}

// Step does what is due, and returns when it must be called next.
func (m *Manager) Step(now clock.Time) clock.Time {
	m.lateness.readAll, m.lateness.unread = now, 0
	return m.turn(now)
}

// StepBehind is Step for a turn that has left messages unread. Those come before the sharing, and the time for which they wait is not their senders' silence.
func (m *Manager) StepBehind(now clock.Time) clock.Time {
	m.lateness.unread = min(now.Sub(m.lateness.readAll), lease.NodeTerm)
	return m.turn(now)
}

// Breathe is called after each message. If the reading has become long, it does what StepBehind does, and reports that there is something to send.
// So only a manager that makes no progress falls silent. On a tenth of a core, emptying the socket can take over a second.
func (m *Manager) Breathe(now clock.Time) bool {
	if now.Sub(m.nextHello) < breathGap || !m.root.IsValid() {
		return false
	}
	stepped := m.stepped
	m.lateness.beat(now.Sub(stepped))
	m.StepBehind(now)
	m.stepped = stepped
	return true
}

func (m *Manager) turn(now clock.Time) clock.Time {
	m.stepped = now
	for _, e := range m.enclaves {
		e.ringAlarms(now) // first, so that the passes know what time has changed
	}
	if sharedAll := m.share(now); sharedAll && !m.backlog.behind && m.lateness.unread == 0 {
		m.caughtUp = now
	}
	next, soonest := m.KeepUp(now), now
	if m.allowedLooks(now) == 0 {
		soonest = now.Add(passWait)
	}
	for _, e := range m.enclaves {
		next = min(next, max(e.nextPass(), soonest))
	}
	return max(next, now)
}

// KeepUp is Step without the sharing. However long it stands in for Step, leases are renewed and lowerings enforced.
func (m *Manager) KeepUp(now clock.Time) clock.Time {
	if now >= m.nextHello {
		m.hello(now)
		m.tellRoots(now)
		for _, e := range m.enclaves {
			e.watchCongestion(now, m.beats)
		}
	}
	for _, e := range m.enclaves {
		if now >= e.nextUpkeep() {
			e.keepUp(now)
		}
	}
	m.backlog.serve(now)
	if m.backlog.behind {
		return now
	}
	next := m.nextHello
	for _, e := range m.enclaves {
		next = min(next, e.nextUpkeep())
	}
	return next
}

// Stats returns the current figures.
func (m *Manager) Stats() Stats {
	s := Stats{Enclaves: len(m.enclaves), Welcomed: m.welcomed}
	for _, e := range m.enclaves {
		s.Nodes += len(e.members)
		if e.settles() {
			s.Settling += len(e.members)
		}
		s.Answering += int(e.summary.Totals.Answering)
		s.Offer += e.whole().Offer()
		s.Held += e.whole().Held()
	}
	return s
}

func (m *Manager) serving(t wire.Tenure) *enclave {
	for _, e := range m.enclaves {
		if e.tenure == t {
			return e
		}
	}
	return nil
}

func (m *Manager) receiveOffer(now clock.Time, page *wire.Offer) {
	o := m.paged.Complete(page)
	if o == nil {
		return
	}
	if e := m.takeUp(now, o); e != nil {
		e.receiveOffer(now, o)
	}
}

// takeUp returns the enclave that an offer is for, and starts to serve it if it is new.
func (m *Manager) takeUp(now clock.Time, o *wire.Offer) *enclave {
	if e := m.serving(o.Tenure); e != nil {
		return e
	}
	if o.Session != m.config.Session || !m.root.IsValid() {
		return nil
	}
	if i := slices.IndexFunc(m.enclaves, func(e *enclave) bool { return e.tenure.Enclave == o.Enclave }); i >= 0 {
		if o.Fence.Less(m.enclaves[i].tenure.Fence) {
			return nil
		}
		m.drop(m.enclaves[i])
	}
	e := newEnclave(m, now, o)
	m.enclaves = append(m.enclaves, e)
	return e
}

func (m *Manager) drop(e *enclave) {
	for _, n := range e.members {
		m.forget(n)
	}
	delete(m.paged, e.tenure.Enclave)
	same := func(other *enclave) bool { return other == e }
	m.enclaves, m.backlog.queue = slices.DeleteFunc(m.enclaves, same), slices.DeleteFunc(m.backlog.queue, same)
}

func (m *Manager) forget(n *member) {
	if m.members[n.Node] == n {
		delete(m.members, n.Node)
		m.byHandle = m.byHandle[:0]
	}
}

// memberOf returns the member that a report names, or nil.
func (m *Manager) memberOf(r *wire.Report) *member {
	for len(m.byHandle) <= int(r.Handle) {
		m.byHandle = append(m.byHandle, nil)
	}
	if m.byHandle[r.Handle] == nil || r.Handle == 0 {
		m.byHandle[r.Handle] = m.members[r.Node]
	}
	return m.byHandle[r.Handle]
}
