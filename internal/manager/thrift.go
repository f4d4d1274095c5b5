package manager

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/thrift"
	"wattlease/internal/protocol/wire"
)

// A node whose device has a budget of writes has a share like any other, but moves to it only when that is worth a write.
// Only such moves ever wait. A cut that an offer forces is made at once; see asks.go.

// ripeWait is how long raises wait for more room, if there is too little for all. Less makes each in more pieces.
const ripeWait = 4 * thrift.Deliberation

// firstWait is the longest that such a node's first grant waits for its raise, which would otherwise queue behind it and cost a write.
const firstWait = time.Second

// thrifty is what a member with a budget keeps.
type thrifty struct {
	thrift  thrift.Node
	lacks   power.Watts // the raise that it waits for
	lands   clock.Time  // its last write
	urgent  clock.Time  // since when the raise that it waits for has been; 0 if it is not
	lowered bool        // its next cut is for a lowering, and so leaves no debt
	surplus clock.Time  // since when others have waited for watts that it has above its share; 0 if they do not
}

// thriftyLimit is what a limit keeps for its members with budgets.
type thriftyLimit struct {
	budgeted []*member
	short    bool        // as in wire.Offer. The root says so of a shared limit, and each pass of any other
	lowering bool        // the root holds more than the limit has room for
	lacks    power.Watts // the room that their raises need
	patient  power.Watts // the part of that which is not urgent
	unheard  power.Watts // what stuck nodes hold beyond their offers
	leaves   power.Watts // what the room leaves each of them lacking
}

func (n *member) isBudgeted() bool { return n.WritesPerMin != 0 }

func (l *limit) findBudgeted() {
	l.budgeted = l.budgeted[:0]
	for _, n := range l.members {
		if n.isBudgeted() {
			l.budgeted = append(l.budgeted, n)
		}
	}
	l.pool.SetFine(len(l.budgeted) > 0)
}

// followThrift has this pass look at the budgeted nodes, if their wants have been renewed.
func (e *enclave) followThrift(now clock.Time) {
	renewed, due := e.thrift.Update(now, thrift.Machine{Ahead: e.manager.leaderAhead(), Level: e.level, Nodes: e.nodes, Short: e.whole().short})
	if e.due = min(e.due, due); renewed {
		for _, n := range e.whole().budgeted {
			n.list()
		}
	}
}

// resumeWrites takes in a claim. The node's writes under other managers count too, and one that is still landing is not undone.
func (n *member) resumeWrites(now clock.Time, r *wire.Report) {
	if !n.isBudgeted() {
		return
	}
	counted := r.Writes != wire.Writes{}
	if counted {
		n.thrift.Budget = thrift.ResumeBudget(n.WritesPerMin, now, r.Writes)
	}
	if counted && r.Granted != r.Landed {
		n.sent.headroom, n.lands = r.Granted, now.Add(n.Timing.Write)
		if n.lease.Lower(r.Granted); !n.enclave.ramped() {
			n.lease.Raise(min(r.Granted, n.lease.Held()))
		}
	}
	n.thrift.Claim(n.Floor+n.lease.Offer(), r.Sensed.AtBound)
}

// payForGrant is called with each grant's headroom, before that counts as sent.
func (n *member) payForGrant(now clock.Time, headroom power.Watts) {
	switch {
	case !n.isBudgeted():
	case !n.thrift.Budget.Begun() && n.sent.headroom > 0:
		n.thrift.Budget = thrift.InheritedBudget(n.WritesPerMin, now)
	case !n.thrift.Budget.Begun():
		n.thrift.Budget = thrift.NewBudget(n.WritesPerMin, now.Add(n.Timing.Write))
	case n.lowered && headroom < n.sent.headroom:
	case headroom != n.sent.headroom:
		n.thrift.Budget.Pay(now)
		n.lands = now.Add(n.Timing.Write)
	}
	n.lowered = false
}

func (n *member) isNew() bool {
	return n.isBudgeted() && !n.thrift.Budget.Begun() && n.sent.headroom == 0
}

// isWriting reports whether a new write would only queue behind the last.
func (n *member) isWriting(now clock.Time) bool {
	return now < n.lands || n.lease.Offer() != n.sent.headroom && !n.isNew()
}

// aboveShare returns by what part of its range the node's offer passes its share.
func (n *member) aboveShare() float64 {
	return float64(n.lease.Offer()-n.share()) / float64(max(n.Range.Span(), 1))
}

// moveBudgeted makes the cuts and the raises that are worth their writes.
func (e *enclave) moveBudgeted(now clock.Time) {
	all := e.whole().budgeted
	if len(all) == 0 {
		return
	}
	e.manager.looks += len(all)
	for _, l := range e.limits {
		l.lacks, l.patient = 0, 0
	}
	for _, n := range all {
		n.thrift.Setting, n.thrift.Share = n.Floor+n.lease.Offer(), n.Floor+n.share()
	}
	e.thrift.Weigh(now)
	for _, n := range all {
		n.weighRaise(now)
	}
	for _, l := range e.limits {
		if !l.pool.Shared() {
			l.short = l.Offered() && e.sumTargets(l) > l.Offer()+l.pool.Slack()
		}
	}
	for _, n := range all {
		n.cutIfWorth(now)
	}
	e.raiseBudgeted(now)
}

func (n *member) weighRaise(now clock.Time) {
	since := cmp.Or(n.urgent, now)
	if n.lacks, n.urgent = 0, 0; n.sharing && n.isWorthRaise(now, n.share()) {
		n.lacks = n.share() - n.lease.Offer()
		needs, urgent := max(n.share()-n.lease.Held(), 0), n.thrift.IsUrgent()
		if urgent {
			n.urgent = since
		}
		for _, l := range n.limits {
			l.lacks += needs
			if !urgent {
				l.patient += needs
			}
		}
	}
}

func (n *member) cutIfWorth(now clock.Time) {
	e, size := n.enclave, n.aboveShare()
	wanted := slices.ContainsFunc(n.limits, func(l *limit) bool { return l.short })
	if e.guardsReserve() && n.sharing && size > 0 && !e.collecting(now) {
		n.cutTo(now, n.share())
		return
	}
	cut, wait := n.thrift.Cut(now)
	if !wanted || !n.sharing || e.collecting(now) || n.isWriting(now) || cut == 0 {
		n.surplus = 0
		return
	}
	n.surplus = cmp.Or(n.surplus, now)
	if due := n.surplus.Add(wait); now < due {
		e.due = min(e.due, due)
		return
	}
	n.cutTo(now, n.lease.Offer()-cut)
}

// raiseBudgeted hands out the room that there is.
func (e *enclave) raiseBudgeted(now clock.Time) {
	if e.raisesAreRipe(now) && !e.awaitsRamp() && !e.returnsReserve() {
		e.raiseEvenly(now, true)
		e.raiseEvenly(now, false)
	}
}

// goesFirst reports whether room is saved up for the node's raise. Others would otherwise take each piece that is too small for its last write.
func (n *member) goesFirst(now clock.Time) bool {
	return n.urgent != 0 && n.lacks > 0 && (n.Priority == power.High || now.Sub(n.urgent) > n.patience(n.lacks)+time.Second)
}

// raiseEvenly serves the nodes that go first, or the others. It gives room to those that lack most, until they lack as little as the rest.
func (e *enclave) raiseEvenly(now clock.Time, first bool) {
	for _, l := range e.limits {
		l.leaves = l.evenLack(now, first)
	}
	for _, n := range e.whole().budgeted {
		if n.goesFirst(now) != first {
			continue
		}
		var left power.Watts
		for _, l := range n.limits {
			left = max(left, l.leaves)
		}
		lacks := n.stagedTarget() - n.lease.Offer()
		own := min(lacks, n.lease.Held()-n.lease.Offer()) // what a cut of its own has yet to free takes no room
		piece := max(lacks-left, own)
		if target := n.lease.Offer() + piece; piece > 0 && !n.thrift.IsCrumb(now, n.Floor+target) && !n.isWriting(now) && n.isWorthRaise(now, target) {
			n.rise(now, target)
			n.lacks = 0
			n.queue(now)
		}
	}
}

// raisesAreRipe has room stand for a moment before it is used, since cuts settle in batches. It waits longer if there is too little.
func (e *enclave) raisesAreRipe(now clock.Time) bool {
	if !slices.ContainsFunc(e.whole().budgeted, (*member).hasRoom) {
		e.roomSince = 0
		return false
	}
	wait := thrift.Deliberation
	if slices.ContainsFunc(e.limits, func(l *limit) bool { return l.lacks > 0 && l.room() < l.lacks-l.lacks/10 }) {
		wait = ripeWait
	}
	if e.roomSince = cmp.Or(e.roomSince, now); now < e.roomSince.Add(wait) {
		e.due = min(e.due, e.roomSince.Add(wait))
		return false
	}
	e.roomSince = 0
	return true
}

// hasRoom reports whether the node waits for a raise, and could have some of it.
func (n *member) hasRoom() bool {
	return n.lacks > 0 && (n.lease.OwesCut() || !slices.ContainsFunc(n.limits, (*limit).isFull))
}

// evenLack returns what each of the nodes that go first, or of the others, would still lack once they had shared the limit's room.
func (l *limit) evenLack(now clock.Time, first bool) power.Watts {
	return power.Watts(sort.Search(int(l.lacks), func(left int) bool {
		var needed power.Watts
		for _, n := range l.budgeted {
			switch lacks := n.stagedTarget() - n.lease.Held(); {
			case n.goesFirst(now) == first:
				needed += max(lacks-power.Watts(left), 0)
			case !first:
				needed += max(lacks, 0)
			}
		}
		return needed <= l.room()
	}))
}

func (n *member) isWorthRaise(now clock.Time, target power.Watts) bool {
	if target <= n.lease.Offer() {
		return false
	}
	if n.isNew() { // at a cold start, nodes get no more than their wants until all have answered
		return target > n.want()-n.Floor || n.heldBack != 0 && now.Sub(n.heldBack) > firstWait/2
	}
	if n.enclave.keepsForcing(now) && !n.thrift.Budget.Affords(now, 3) { // it must leave two writes for those cuts
		return false
	}
	if target == n.testHeadroom() && (n.testing() || n.quarantined()) { // no lower setting tests the device, however near
		return n.thrift.Budget.Affords(now, 1)
	}
	return n.thrift.WorthRaise(now, n.Floor+target)
}

// stagedTarget leaves out what is only kept ready for the node.
func (n *member) stagedTarget() power.Watts { return min(n.target(), n.thrift.Stage()-n.Floor) }

// target returns the headroom that the node is headed for.
func (n *member) target() power.Watts {
	if n.isBudgeted() || n.stays {
		return n.lease.Offer() + n.lacks
	}
	return n.share()
}
