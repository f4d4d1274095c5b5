package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
)

const (
	// coalesce is the least time between two passes over an enclave. More saves CPU, and delays each hop of a handover.
	coalesce = time.Millisecond
	// sweep spaces the passes that look at every member, for what only time has changed. More saves
	// CPU, and notices a silent node later.
	sweep = 100 * time.Millisecond
	// recheck spaces those that look at the members with a timer running. More saves CPU, and makes resends and calls late.
	recheck = 25 * time.Millisecond
	// A pace of p also keeps an enclave's passes p/passesPerPace apart. Fewer save CPU, and delay each hop of a handover.
	passesPerPace = 15
	// claimWait is how long a successor waits for claims before it shares its offer out. Less cuts prompt
	// nodes for the sake of late ones, and more leaves less of their leases for the cuts to land in.
	claimWait = 200 * time.Millisecond
)

// passes is what an enclave keeps from one pass to the next. A pass looks only at the members
// that are awake: those to which something has happened, or for which something is left to do.
type passes struct {
	awake      []*member
	watched    []*member // for the next recheck
	tight      bool      // as in wire.Offer
	raiseWaits bool      // for room

	queued clock.Time  // since when it has been in the backlog; 0 if it is not
	worth  power.Watts // of serving it, as of the last pass

	passed, swept, rechecked clock.Time
	due                      clock.Time
	dirty                    bool // something has happened that should not wait for the next sweep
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
	n.enclave.dirty = true
}

// wakeAll makes the next pass a sweep, and brings it forward.
func (e *enclave) wakeAll() { e.swept, e.dirty = -clock.Never, true }

func (e *enclave) listAll() {
	e.awake, e.watched = append(e.awake[:0], e.members...), e.watched[:0]
	for _, n := range e.members {
		n.awake, n.watched = true, false
	}
}

func (e *enclave) listWatched(now clock.Time) {
	for _, n := range e.watched {
		n.watched = false
		n.list()
	}
	e.watched, e.rechecked = e.watched[:0], now
}

// nextPass returns when a pass is due.
func (e *enclave) nextPass() clock.Time {
	if e.dirty || e.urgent {
		e.due = min(e.due, e.passed.Add(coalesce))
	}
	due := min(e.due, e.summary.Renewal.Sent.Add(lease.RootRenewal))
	if len(e.watched) > 0 {
		due = min(due, e.rechecked.Add(recheck))
	}
	rest := e.pace() / passesPerPace
	if e.queued != 0 {
		rest = max(rest, queuedRest)
	}
	return max(due, e.passed.Add(rest))
}

// pass shares the offer out again, tells the root, and queues the enclave to tell its nodes.
func (e *enclave) pass(now clock.Time) {
	if now >= e.swept.Add(sweep) || !e.grants.Fitted() { // a takeover may move on without any news of a node
		e.swept = now
		e.followScarcity()
		e.listAll()
	}
	if now >= e.rechecked.Add(recheck) {
		e.listWatched(now)
	}
	e.passed, e.due, e.dirty = now, e.swept.Add(sweep), false
	e.whole().pool.SetInertia(allocate.InertiaAt(now, e.pace()))
	e.updateWants(now)
	for _, n := range e.awake {
		n.review(now)
	}
	e.lower(now)
	e.raise(now)
	fitted, awaitsRoot := e.grants.Advance(now)
	e.dirty, e.urgent = e.dirty || fitted, e.urgent || awaitsRoot
	e.summarize(now)
	e.manager.backlog.add(now, e)
}

// serve sends the nodes what the passes since the last time have changed.
func (e *enclave) serve(now clock.Time) {
	if e.dirty {
		e.pass(now)
	}
	for _, n := range e.awake {
		n.serve(now)
		if !n.watched && n.hasTimer(now) {
			n.watched, e.watched = true, append(e.watched, n)
		}
	}
	e.reportProgress(now)
	e.awake = slices.DeleteFunc(e.awake, func(n *member) bool {
		n.awake = n.unfinished(now)
		return !n.awake
	})
}

// lower finds the level and makes its cuts. Afterwards the offers fit under every limit.
func (e *enclave) lower(now clock.Time) {
	for _, l := range e.limits {
		l.pool.SetBudget(max(l.promised-l.outOfReach(), 0))
	}
	e.cut(now)
	hurried := false
	for _, l := range e.limits {
		if l.OverOffered() {
			l.pool.Hurry(now)
			hurried = true
		}
	}
	if hurried { // the policy's cuts are better than Fit's
		e.cut(now)
	}
	if e.grants.Fit() {
		e.listAll()
	}
}

func (e *enclave) cut(now clock.Time) {
	e.due = min(e.due, e.whole().pool.Pour(now, func(place int) { e.members[place].list() }))
	if e.collecting(now) {
		return
	}
	for _, n := range e.awake {
		if n.sharing {
			n.lease.Lower(n.share())
		}
	}
}

// collecting reports whether the sharing should wait for the nodes' claims, and for the root's answer to them. The
// reserve begins as all that the root counts, with watts that have settled since, and the first to answer would pay for those.
func (e *enclave) collecting(now clock.Time) bool {
	return e.whole().Reserve() > 0 && now.Sub(e.began) < claimWait
}

// raise hands out the room that there is, to the nodes that are below their shares.
func (e *enclave) raise(now clock.Time) {
	if !e.grants.Wired() {
		return
	}
	if e.awaitsRamp() {
		return
	}
	e.raiseStarving(now)
	// A margin is a small raise. Behind all the larger ones it would wait for as long as any cut is
	// settling, and until it comes its node cannot show that it wants more.
	for _, n := range e.awake {
		if n.nearlySatisfied() && !n.mustSettle() {
			n.lease.Raise(n.share())
		}
	}
	for _, n := range e.awake {
		if !n.mustSettle() {
			n.lease.QueueRaise(n.share())
		}
	}
	e.grants.MakeRaises()
	for _, n := range e.awake {
		n.noteWait(now)
	}
	e.raiseWaits = slices.ContainsFunc(e.awake, (*member).belowShare)
}

// unfinished reports whether the node waits for room, for a grant or to be reported to the root.
func (n *member) unfinished(now clock.Time) bool {
	unserved := (n.asked || n.changed()) && n.heardLately(now)
	return unserved || n.belowShare() || n.inProgress()
}

// hasTimer reports whether the node may soon need a call or a grant again, or a correction of its want end.
func (n *member) hasTimer(now clock.Time) bool {
	mayResend := n.owesAck() || n.sent.resend
	return mayResend || n.corrected || !n.heardLately(now)
}
