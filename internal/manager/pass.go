package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
)

// A pass shares an enclave's offer out again. It only sets its nodes' targets, and sends nothing.
// Passes get a bounded part of each turn, so too many of them make the targets stale and delay no lease; see upkeep.go.

const (
	// coalesce is the least time between two passes over an enclave. More saves CPU, and delays each hop of a handover.
	coalesce = time.Millisecond
	// sweep is the longest. Under a ramp, where time alone changes what nodes may have, a pass that often looks at them all.
	sweep = 100 * time.Millisecond
	// turnLooks is about how many nodes and limits the passes of one turn look at. More delays the leases' upkeep, and less tells the root of a swing in pieces.
	// Once turns have grown long they look at lateLooks, since a manager that is starved of CPU takes far longer over each.
	turnLooks, lateLooks = 48_000, 4000
	// claimWait is how long a successor waits for claims before it shares its offer out. Less cuts prompt
	// nodes for the sake of late ones, and more leaves less of their leases for the cuts to land in.
	claimWait = 200 * time.Millisecond
)

// passes is what an enclave keeps from one pass to the next. A pass looks only at the members to which something has happened.
type passes struct {
	unreviewed     places // their needs may have changed
	reshared       places // their shares may have changed
	staying        places // those that keep their offers, though their shares differ slightly
	raises         raises
	tight          bool // as in wire.Offer
	quick          bool // likewise
	loose          bool // likewise
	asks           bool // see asks.go
	slow, letsStay bool // see band.go
	hadTrial       bool // some member has been on trial

	reserveReturned clock.Time // when the roots last took over a quarantine's reserve; 0 for never
	confirmed       clock.Time // when the newest renewal that they have confirmed was sent

	passed, swept        clock.Time
	due                  clock.Time
	forced, forcedBefore clock.Time // when lower offers last forced cuts
	roomSince            clock.Time // when budgeted nodes first had room for their raises; 0 if they have not since the last
	dirty                bool       // something has happened that should not wait for the next sweep
}

// list has the next pass look at the node.
func (n *member) list() { n.enclave.unreviewed.add(n.rosterPlace) }

// wake also brings that pass forward.
func (n *member) wake() {
	n.list()
	n.enclave.dirty = true
}

func (e *enclave) listAll() {
	for place := range e.members {
		e.unreviewed.add(place)
	}
}

func (e *enclave) wakeAll() {
	e.listAll()
	e.dirty = true
}

// nextPass returns when a pass is due.
func (e *enclave) nextPass() clock.Time {
	if e.dirty {
		e.due = min(e.due, e.passed.Add(coalesce))
	}
	return max(e.due, e.passed.Add(e.passGap()))
}

// passGap returns how far apart the pace keeps passes. That delays each hop of a handover, so it is slight under a
// short pace. Under the slowest it is a quarter of that, since the passes' CPU is then all that is left to save.
func (e *enclave) passGap() time.Duration {
	return time.Duration(float64(e.pace()) * float64(e.pace()) / float64(4*slowest))
}

// share makes one turn's passes. The enclave that has gone longest without one is first.
func (m *Manager) share(now clock.Time) (sharedAll bool) {
	m.passing = m.passing[:0]
	for _, e := range m.enclaves {
		if now >= e.nextPass() {
			m.passing = append(m.passing, e)
		}
	}
	slices.SortStableFunc(m.passing, func(x, y *enclave) int { return cmp.Or(rescuesFirst(x, y), cmp.Compare(x.passed, y.passed)) })
	allowed := m.allowedLooks(now)
	if allowed > 0 {
		m.shared = now
	}
	m.looks, sharedAll = 0, true
	for _, e := range m.passing {
		if m.looks < allowed || m.looks < lateLooks && e.rescuing && !e.grants.Fitted() {
			e.pass(now)
		} else {
			sharedAll = false
		}
	}
	if m.lateness.overloaded() || m.givesWay(now) {
		m.makeRoom(now)
	}
	return sharedAll
}

// makeRoom follows the lower offers that no pass had time for, since their nodes get no renewal until then.
// The kernel's own fit comes later, and rewrites every node.
func (m *Manager) makeRoom(now clock.Time) {
	for _, e := range m.enclaves {
		if slices.ContainsFunc(e.limits, (*limit).OverOffered) {
			e.lower(now)
		}
	}
}

// allowedLooks returns how much of this turn the passes may have.
func (m *Manager) allowedLooks(now clock.Time) int {
	unread := m.lateness.unread
	switch {
	case unread > 0 && now.Sub(m.shared) < max(passWait, m.pacer.pace(), unread/4):
		return 0
	case m.givesWay(now):
		return 0
	case m.lateness.overloaded():
		return lateLooks
	}
	return turnLooks
}

func (e *enclave) pass(now clock.Time) {
	sweeps := now >= e.swept.Add(sweep)
	if sweeps {
		e.swept = now
		e.followScarcity()
		e.reviewStays()
	}
	if sweeps && (e.ramped() || !e.grants.Fitted()) { // a takeover may move on without any news of a node
		e.listAll()
	}
	e.passed, e.due, e.dirty = now, e.swept.Add(sweep), false
	e.manager.looks += len(e.limits)
	e.whole().pool.SetInertia(allocate.InertiaAt(now, e.pace()))
	e.updateWants(now)
	e.followThrift(now)
	for n := range e.among(e.unreviewed) {
		n.review(now)
		e.unreviewed.remove(n.rosterPlace)
		e.reshared.add(n.rosterPlace)
	}
	e.lower(now)
	e.moveBudgeted(now)
	e.raise(now)
	e.sumAsks(now)
	e.unshared, e.upkeepDue = 0, now
}

// lower finds the level and makes its cuts. Afterwards the offers fit under every limit.
func (e *enclave) lower(now clock.Time) {
	e.decideToAsk()
	for _, l := range e.limits {
		if l.noteUnheardCuts(); l.Forfeit {
			l.promised = l.Offer()
		}
		budget := l.promised
		if e.hadTrial && l.stuck > 0 { // The ledger cuts nobody for a quarantine's reserve, so neither a promise nor rounding may reach into it.
			budget = min(budget, l.Offer()) - l.pool.Slack()
		}
		l.pool.SetBudget(e.budgetAtLevel(now, l, max(budget-l.unshared()+e.leftToLapse(now, l), 0)))
	}
	e.cut(now)
	e.spareKeepers(now)
	hurried := false
	for _, l := range e.limits {
		if l.overflows() {
			l.pool.Hurry(now)
			hurried = true
		}
	}
	if hurried { // the policy's cuts are better than the kernel's
		e.cut(now)
		e.forceCuts(now)
		e.cutFewest(now)
	}
	e.fit(now)
}

// leftToLapse returns the unacknowledged cuts that no other node is to pay for. A leader spreads their cost over all enclaves.
// While it is silent, this one's nodes would bear it alone, although those watts end with their deadlines, in time for any lowering.
func (e *enclave) leftToLapse(now clock.Time, l *limit) (watts power.Watts) {
	if l.stuck == 0 || l.Held() <= l.Offer() || e.manager.leaderAnswers(now) {
		return 0
	}
	for _, n := range l.members {
		if !n.sharing && n.Hold == 0 {
			watts += max(n.stuck-n.lease.Offer(), 0)
		}
	}
	return watts
}

func (e *enclave) cut(now clock.Time) {
	e.due = min(e.due, e.whole().pool.Pour(now, e.reshared.add))
	collecting := e.collecting(now)
	for n := range e.among(e.reshared) {
		n.returned = n.returned && slices.ContainsFunc(n.limits, (*limit).awaitsLevel)
		waits := collecting || n.returned || n.cutWouldLapse(now) || n.cutMayOvershoot()
		if !waits {
			e.reshared.remove(n.rosterPlace)
		}
		if n.decideToStay(now); n.sharing && !waits && !n.isBudgeted() && !n.stays {
			n.lease.Lower(n.share())
		}
		n.awaitRoom(now)
		n.queue(now)
		e.manager.looks++
	}
}

func (l *limit) awaitsLevel() bool { return l.pool.AwaitsRoot() }

// cutWouldLapse reports whether, under a ramp, the node's lease may end before a cut could land, as at the end of an outage.
// A setting that is being cut is not renewed, so the node would fall to its floor and jump back. It is renewed first.
func (n *member) cutWouldLapse(now clock.Time) bool {
	e := n.enclave
	return e.ramped() && e.grants.Fitted() && !n.Keep && n.sent.ends.Sub(now) < lease.Landing(n.Timing)
}

// cutFewest makes the cuts that cannot wait for those renewals. Any cut costs such a node all its watts, so a few nodes give all.
func (e *enclave) cutFewest(now clock.Time) {
	for n := range e.among(e.reshared) {
		if n.cutWouldLapse(now) && n.lease.Offer() > n.share() && slices.ContainsFunc(n.limits, (*limit).OverOffered) {
			n.lease.Lower(0)
			n.trough.returnsUntil = now.Add(n.measuring())
			n.wake()
			n.queue(now)
		}
	}
}

// collecting reports whether the sharing should wait for the nodes' claims, and for the root's answer to them. The
// reserve begins as all that the root counts, with watts that have settled since, and the first to answer would pay for those.
func (e *enclave) collecting(now clock.Time) bool {
	return e.whole().Reserve() > 0 && now.Sub(e.began) < claimWait
}
