package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

// share is the policy's part of a pass. It forecasts, finds the levels, and hands the books each node's share as a target.
func (e *enclave) share(now clock.Time) {
	e.forecast(now)
	for _, n := range e.awake {
		n.seat.Set(n.need(now))
	}
	for _, l := range e.limits {
		l.pool.SetBudget(max(l.promised-l.outOfReach(), 0))
	}
	if e.books.Collecting() {
		return
	}
	e.cut(now)
	hurried := false
	for _, l := range e.limits {
		if l.OverOffered() {
			l.pool.Hurry(now)
			hurried = true
		}
	}
	if hurried { // the policy's cuts are better than those of Books.Fit
		e.cut(now)
	}
	if e.books.Fit() {
		e.listAll()
	}
	e.raise(now)
}

// need returns the node's part in the sharing.
func (n *member) need(now clock.Time) allocate.Need {
	if !n.sharing {
		return allocate.Need{}
	}
	return n.underRamp(now, allocate.Need{
		Priority: n.Priority, Span: max(n.Range.Span(), 1), Want: n.want() - n.Floor, Peak: n.estimate.Peak - n.Floor, Most: n.usable(now),
	})
}

// cut finds the levels, and lowers the offers that are above them.
func (e *enclave) cut(now clock.Time) {
	e.due = min(e.due, e.whole().pool.Pour(now, func(place int) { e.members[place].list() }))
	for _, n := range e.awake {
		if n.sharing {
			n.Lower(n.target())
		}
	}
}

// target returns the offer that the books are asked to give the node.
func (n *member) target() power.Watts {
	if distort := n.enclave.manager.config.Distort; distort != nil {
		return distort(n.share())
	}
	return n.share()
}
