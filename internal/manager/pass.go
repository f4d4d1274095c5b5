package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// recheck is the grain of members' timers. More saves passes, and makes resends and calls late.
const recheck = 25 * time.Millisecond

// passes is what an enclave keeps from one pass to the next. A pass looks only at the members that are awake: those to which
// something has happened, for which something is left to do, or whose alarm has gone off. Fetching a member from memory is most of its cost.
type passes struct {
	awake     []*member
	alarms    []clock.Time // when each member must next be looked at, by its place
	nextAlarm clock.Time   // none is earlier

	passed  clock.Time
	due     clock.Time // of the next pass, apart from alarms and the enclave's renewal
	lowered bool       // since the last pass, the root's offer has fallen below the nodes' offers
}

// list has the next pass look at the node.
func (n *member) list() {
	if !n.awake {
		n.awake, n.enclave.awake = true, append(n.enclave.awake, n)
	}
}

// wake also brings that pass forward.
func (n *member) wake() {
	n.list()
	n.enclave.hurry()
}

// hurry asks for a pass in the next turn.
func (e *enclave) hurry() { e.due = 0 }

func (e *enclave) listAll() {
	e.awake = append(e.awake[:0], e.members...)
	for _, n := range e.members {
		n.awake = true
	}
}

func (e *enclave) listAlarmed(now clock.Time) {
	if now < e.nextAlarm {
		return
	}
	e.nextAlarm = clock.Never
	for place, at := range e.alarms {
		if at <= now {
			e.alarms[place], at = clock.Never, clock.Never
			e.members[place].list()
		}
		e.nextAlarm = min(e.nextAlarm, at)
	}
}

// setAlarm finds the first time at which the node may need something, if nothing is heard of it.
func (n *member) setAlarm(now clock.Time) {
	at := min(n.Heard().Add(nodeSilence+n.sent.pace), n.resendAt(now))
	switch {
	case !n.sharing || at < now:
		at = now
	case n.enclave.ramped(): // what it has regained grows all the time
		at = min(at, now.Add(lease.RootRenewal))
	}
	at = at.Add(recheck - at.Sub(0)%recheck)
	if n.sensed && n.estimate.Due > now { // one that is due has been listed
		at = min(at, n.estimate.Due)
	}
	e := n.enclave
	e.alarms[n.place], e.nextAlarm = at, min(e.nextAlarm, at)
}

// nextPass returns when a pass is due. A pace holds back only those that no lease waits for.
func (e *enclave) nextPass() clock.Time {
	if e.urgent || e.lowered {
		return 0
	}
	rested := e.passed.Add(e.pace() / passesPerPace)
	return min(max(min(e.due, e.nextAlarm), rested), e.summary.Renewal.Sent.Add(lease.RootRenewal))
}

// pass brings the nodes' offers up to date, tells the root, and queues the enclave to tell its nodes. Without the
// policy it does all that leases need: the last targets stand, scaled down if the root's offer has fallen below them.
func (e *enclave) pass(now clock.Time, withPolicy bool) {
	e.forgoStaleOffer(now)
	if !e.books.Fitted() {
		e.listAll()
	}
	e.listAlarmed(now)
	e.passed, e.due, e.lowered, e.unshared = now, clock.Never, false, cmp.Or(e.unshared, now)
	for _, n := range e.awake {
		n.review(now)
	}
	if withPolicy {
		e.unshared = 0
		e.share(now)
	}
	if !e.books.Collecting() && e.books.Fit() {
		e.listAll()
	}
	fitted, awaits := e.books.Advance(now)
	if e.urgent = e.urgent || awaits; fitted {
		e.hurry()
	}
	e.knowsWants = e.knowsWants || withPolicy && e.books.ClaimsAreIn(now)
	e.giveUpLapsed(now)
	e.advancePoll(now)
	e.summarize(now)
	e.manager.backlog.add(now, e)
}

// review decides whether the node shares in the offer, or its watts are stuck.
func (n *member) review(now clock.Time) {
	n.Lower(n.usable(now))
	answering := n.answering(now)
	n.sharing = answering && n.Leaving == 0
	stuck := n.Held()
	if answering {
		stuck = 0
	} else if n.hasFallen(now) {
		n.giveUp()
		stuck = 0
	}
	if stuck != n.stuck {
		for _, l := range n.limits {
			l.stuck += stuck - n.stuck
		}
		n.stuck = stuck
	}
}

// serve sends the nodes what the passes since the last time have changed.
func (e *enclave) serve(now clock.Time) {
	for _, n := range e.awake {
		n.serve(now)
		n.setAlarm(now)
	}
	e.reportProgress(now)
	if e.unshared != 0 || e.books.Collecting() { // the policy has yet to see to them
		return
	}
	e.awake = slices.DeleteFunc(e.awake, func(n *member) bool {
		n.awake = n.unfinished(now)
		return !n.awake
	})
}

// unfinished reports whether the node waits for a grant or to be reported to the root.
func (n *member) unfinished(now clock.Time) bool {
	return (n.asked || n.changed()) && n.heardLately(now) || n.inProgress()
}
