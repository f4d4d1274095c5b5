package manager

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Each rise of a share comes with cuts that pay for it, and those have settled one write and one settle later. If newer raises
// take these watts, the rise waits for the next cuts, and on a busy machine for the next again. So while nodes may stay (see band.go),
// a raise that has waited that long is overdue, and goes first. The root has the other enclaves' newer raises give way to it too.

// A raise of under one slightRaise-th of a range waits twice as long, since it takes a write all the same.
const slightRaise = 32

// waitingSince returns how long the watts of a raise have waited on average, once it has changed to that many.
// A node that was waiting for a few watts must not be ahead of the rest of its job with a thousand.
func (r *raise) waitingSince(now clock.Time, lacks power.Watts) clock.Time {
	if lacks <= r.lacks {
		return r.since
	}
	return now.Add(-time.Duration(float64(now.Sub(r.since)) * float64(r.lacks) / float64(lacks)))
}

// patience returns how long the node's raise may wait before it is overdue.
func (n *member) patience(lacks power.Watts) time.Duration {
	handover := n.Timing.Write + n.Timing.Settle
	if lacks < n.Range.Span()/slightRaise {
		return 2 * handover
	}
	return handover
}

func (r *raise) isOverdue(now clock.Time) bool { return now.Sub(r.since) > r.patience }

// givesWay reports whether the raise leaves the room that there is to overdue ones elsewhere.
func (r *raise) givesWay() bool {
	return slices.ContainsFunc(r.limits, func(l *limit) bool { return l.pressed })
}

// raiseOverdue comes before the other raises.
func (e *enclave) raiseOverdue(now clock.Time) {
	if e.letsStay && !e.whole().isFull() {
		ranked := e.raises.ranked(now, func(r *raise) bool { return r.isOverdue(now) })
		e.raiseInTurn(now, ranked, e.raises.evenLack(ranked, e.whole().room()))
	}
}

// sumOverdue finds what the overdue raises lack under each limit.
func (e *enclave) sumOverdue(now clock.Time) {
	for _, l := range e.limits {
		l.overdue = 0
	}
	for place := range e.raises.waiting.all {
		if r := &e.raises.byPlace[place]; r.isOverdue(now) {
			for _, l := range r.limits {
				l.overdue += r.lacks
			}
		}
	}
}

// markPatience says how much of the limit's ask may wait. While the root is pressed it does not ask for that part, and so hands back what its cuts free.
func (l *limit) markPatience() {
	due := l.ask.Held + l.overdue + l.pool.Slack()
	if l.pressed {
		l.ask.Watts = max(min(l.ask.Watts, due), 1)
	}
	l.ask.Patient = wire.PatientPart(l.ask.Watts-l.ask.Held-l.overdue, l.ask.Watts-l.ask.Held)
}
