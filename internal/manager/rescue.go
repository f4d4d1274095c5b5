package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// A rescue lasts from a takeover's roster until each node has had a full term again. Those leases have been running out since the
// predecessor failed, and need five or more turns of its successor. So their calls, claims, passes and grants wait in no line.
//
// Managers that are short of CPU also give way: they only renew and cut, from the first sign of a failure until its rescue
// is over, and while many of their own renewals are late. That shortens the turns of the roots, the successors and the agents. See journal/giving-way.md.

const (
	// unled is how long the leader's answers may be missing before a manager takes that for an election. Less stops the sharing for a hiccup.
	unled = 100 * time.Millisecond
	// A renewal is late if its lease has less than ampleLease left, which is about what a takeover needs when CPU is short. More stops the sharing in each large swing.
	ampleLease = 1500 * time.Millisecond
	// A late one outweighs lateWeight timely ones, and many are late once they lead by manyLate. So a few nodes on a bad link stop nothing.
	lateWeight, manyLate = 4, 100
)

type lateRenewals struct {
	lead  int
	until clock.Time // a round of renewals after many were last late
}

// note takes in how long a reporting node's lease has left.
func (l *lateRenewals) note(now clock.Time, left time.Duration) {
	if left <= 0 || left >= ampleLease {
		l.lead = max(l.lead-1, 0)
	} else if l.lead = min(l.lead+lateWeight, manyLate); l.lead == manyLate {
		l.until = now.Add(lease.NodeRenewal)
	}
}

// followRescue begins or ends the enclave's rescue. After a node term there is no lease left to save.
func (e *enclave) followRescue(now clock.Time) {
	e.rescuing = now.Sub(e.began) < lease.NodeTerm && slices.ContainsFunc(e.members, (*member).awaitsFullTerm)
}

func (n *member) awaitsFullTerm() bool { return n.Addr.IsValid() && (n.sent.seq == 0 || n.sent.brief) }

func (m *Manager) rescuing() bool {
	return slices.ContainsFunc(m.enclaves, func(e *enclave) bool { return e.rescuing })
}

// rescuesFirst orders enclaves.
func rescuesFirst(x, y *enclave) int {
	switch {
	case x.rescuing == y.rescuing:
		return 0
	case x.rescuing:
		return -1
	}
	return 1
}

// Awaits reports whether a rescue waits for the node's next report, which should then be read before others.
func (m *Manager) Awaits(node []byte) bool {
	if !m.rescuing() {
		return false
	}
	n := m.members[string(node)]
	return n != nil && n.enclave.rescuing && (n.lease.Unclaimed() || n.sent.brief)
}

func (m *Manager) givesWay(now clock.Time) bool {
	strained := m.pacer.pace() > 0 || m.lateness.overloaded()
	unanswered := now.Sub(m.welcomed)
	electing := unanswered > unled+m.lateness.turn
	return strained && (m.rescuing() || now < m.lateness.renewals.until || (electing || m.welcome.Alert) && unanswered < lease.NodeTerm)
}

// LeasesAtRisk reports whether leases wait for this manager's CPU: in a takeover, while reports are left unread, or while many renewals are late.
func (m *Manager) LeasesAtRisk(now clock.Time) bool {
	takesOver := func(e *enclave) bool {
		return e.rescuing || e.grants.Roster() == 0 && now.Sub(e.began) < lease.NodeTerm
	}
	return m.lateness.unread > longestQueue || now < m.lateness.renewals.until || slices.ContainsFunc(m.enclaves, takesOver)
}
