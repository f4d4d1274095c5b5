package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Upkeep is all that an enclave's leases need: renewals both ways, lowerings, takeovers, resends and calls.
// It is done in every turn in which it is due. It waits a moment for a pass, whose targets are better, but never depends on one.

const (
	// passWait is the longest that a renewal waits for the pass that may change it. It ends before the agent asks again.
	passWait = 15 * time.Millisecond
	// loweringWait is the longest that a lower offer waits for a pass. Less has many nodes written twice just when CPU is short.
	loweringWait = 60 * time.Millisecond
	// recheck spaces the looks at a node whose state has no known end, as under a ramp.
	recheck = 25 * time.Millisecond
	// alarmGap is the least time between two searches of an enclave's alarms.
	alarmGap = 4 * time.Millisecond
)

type upkeep struct {
	alarms    []clock.Time // by place: when time alone may next change what a node is due
	nextAlarm clock.Time   // no later than the first of those, but for alarmGap
	ringing   places       // scratch space
	unshared  clock.Time   // when the oldest offer came that no pass has followed; 0 if there is none

	keptUp, upkeepDue clock.Time
}

// renumber gives the members their places, after a new roster. Each is then looked at afresh.
func (e *enclave) renumber(now clock.Time) {
	count, waits := len(e.members), e.raises.byPlace
	for _, set := range []*places{&e.unreviewed, &e.reshared, &e.staying, &e.raises.waiting, &e.raises.fresh, &e.unsent, &e.moving, &e.doubtful, &e.ringing} {
		*set = newPlaces(count)
	}
	e.raises.byPlace, e.readings, e.alarms = make([]raise, count), make([]wire.Reading, count), slices.Repeat([]clock.Time{clock.Never}, count)
	e.floors = 0
	for place, n := range e.members {
		if n.rosterPlace >= 0 {
			e.raises.byPlace[place] = waits[n.rosterPlace]
		}
		n.rosterPlace, e.readings[place], e.floors = place, n.reading(now), e.floors+n.Floor
		n.ringBy(now.Add(passWait))
		e.doubtful.add(place)
		if n.inProgress() {
			e.moving.add(place)
		}
	}
	e.wakeAll()
}

func (e *enclave) nextUpkeep() clock.Time {
	due := min(e.upkeepDue, e.nextAlarm, e.summary.Renewal.Sent.Add(lease.RootRenewal))
	if e.urgent {
		due = min(due, e.keptUp.Add(coalesce))
	}
	if e.unshared != 0 {
		due = min(due, e.fitBy())
	}
	return due
}

func (e *enclave) fitBy() clock.Time { return e.unshared.Add(loweringWait + e.passGap()) }

func (e *enclave) keepUp(now clock.Time) {
	e.keptUp, e.upkeepDue = now, clock.Never
	e.followRescue(now)
	if e.unshared != 0 && now >= e.fitBy() {
		e.unshared = 0
		e.fit(now)
	}
	fitted, awaitsRoot := e.grants.Advance(now)
	if fitted { // the offers need another fit, and the deadlines may be extended
		e.unshared = now
		e.revisitAll(now)
	}
	e.urgent = e.urgent || awaitsRoot
	e.ringAlarms(now)
	e.summarize(now)
	e.reportProgress(now)
}

// fit has the kernel scale the last targets down, where they pass a limit.
func (e *enclave) fit(now clock.Time) {
	e.spareKeepers(now)
	if e.grants.Fit() {
		e.revisitAll(now)
	}
}

// spareKeepers first withdraws the offers of nodes that have fallen to their floors, as in an outage. They draw none of
// those watts, so the scaling would otherwise cut the nodes that have kept their settings for nothing.
func (e *enclave) spareKeepers(now clock.Time) {
	for _, l := range e.limits {
		if !l.OverOffered() || !slices.ContainsFunc(l.members, func(n *member) bool { return n.Keep }) {
			continue
		}
		for _, n := range l.members {
			if !n.Keep && n.lease.Offer() > 0 && 0 < n.sent.ends && n.sent.ends < now {
				n.lease.Lower(0)
				n.wake()
				n.queue(now)
			}
		}
	}
}

func (e *enclave) revisitAll(now clock.Time) {
	e.wakeAll()
	for _, n := range e.members {
		n.queue(now)
	}
}

func (e *enclave) ringAlarms(now clock.Time) {
	if now < e.nextAlarm {
		return
	}
	next := clock.Never
	for place, at := range e.alarms {
		if at <= now {
			e.ringing.add(place)
		} else {
			next = min(next, at)
		}
	}
	e.visit(e.ringing, func(n *member) {
		n.ring(now)
		next = min(next, e.alarms[n.rosterPlace])
	})
	clear(e.ringing)
	e.nextAlarm = max(next, now.Add(alarmGap))
}

func (n *member) ring(now clock.Time) {
	e := n.enclave
	if m := e.manager; m.lateness.overloaded() || m.backlog.behind { // thousands may ring at once, and the backlog bounds what a turn sends
		e.alarms[n.rosterPlace] = clock.Never
		n.queue(now)
	} else {
		n.serve(now)
	}
	n.list()
	if n.sharing && !n.answering(now) {
		e.dirty, e.lastFull = true, 0 // the root learns of silent nodes from the totals
	}
	e.dirty = e.dirty || n.corrected
}

// ringBy has the node served no later than some time.
func (n *member) ringBy(at clock.Time) {
	e := n.enclave
	e.alarms[n.rosterPlace], e.nextAlarm = min(e.alarms[n.rosterPlace], at), min(e.nextAlarm, at)
}

// resetAlarm follows each look at what the node is due.
func (n *member) resetAlarm(now clock.Time) {
	n.enclave.alarms[n.rosterPlace] = clock.Never
	n.ringBy(n.nextChange(now))
}

// nextChange returns when time alone may next change what the node is due. Alarms that rang more often
// would take a manager's whole core just when most of its nodes are silent, as in a start or an overload.
func (n *member) nextChange(now clock.Time) clock.Time {
	next := now.Add(silence)
	consider := func(at clock.Time) {
		if at > now {
			next = min(next, at)
		}
	}
	if n.corrected || n.enclave.manager.lateness.unread > 0 && now.Sub(n.lease.Heard()) >= silence+n.sent.pace {
		consider((now - now%clock.Time(recheck)).Add(recheck + n.enclave.pace())) // all such nodes share a turn
	}
	if !n.heardLately(now) {
		consider(n.nextCall())
		consider(n.lastServed().Add(lease.Stretch(lease.NodeTerm) + 1))
		return next
	}
	consider(n.lease.Heard().Add(silence + n.sent.pace))
	if n.owesAck() {
		consider(n.sent.at.Add(n.leeway() + n.settling() + resendGap))
		consider(n.awaited.Add(n.ackWait()))
	}
	if n.sent.resend {
		consider(n.sent.at.Add(n.leeway() + resendGap))
	}
	consider(n.heldBackUntil())
	return next
}
