package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// turnGrants is about how many grants a manager sends before it reads again. Fewer cost more passes,
	// and more leave acknowledgements unread, and their watts unused.
	turnGrants = 1000
	// longestQueue is how long larger changes may keep an enclave waiting. Less serves in plain turns, whatever the watts.
	longestQueue = 150 * time.Millisecond
)

// backlog lists the enclaves whose passes have left something to send to their nodes.
//
// A grant costs far more than deciding it. When a large job swings, sending takes tens of
// milliseconds, and the level moves all the while. So the root hears of every enclave first, the
// largest changes go next, and the rest are sent late but once, at the level that they end at.
type backlog struct {
	queue  []*enclave
	grants int  // sent in this turn
	behind bool // the last turn left some in the queue

	worths []power.Watts // scratch space
}

// outbox is an enclave's part in the backlog.
type outbox struct {
	unsent places      // the nodes that may be due a grant
	queued clock.Time  // since when it has been in the backlog; 0 if it is not
	worth  power.Watts // of serving it: the sum of its nodes'
}

// queue has the node served in its enclave's next turn.
func (n *member) queue(now clock.Time) {
	e, change := n.enclave, n.lease.Offer()-n.sent.headroom
	e.unsent.add(n.rosterPlace)
	if change > 0 { // spare watts can wait
		change = max(min(change, n.want()-n.Floor-n.sent.headroom), 0)
	}
	n.setWorth(max(2*change, -change)) // a raise counts double: it ends a loss, where a cut only makes room for one
	e.queue(now)
}

func (n *member) setWorth(worth power.Watts) {
	n.enclave.worth += worth - n.worth
	n.worth = worth
}

func (e *enclave) queue(now clock.Time) {
	if b := &e.manager.backlog; e.queued == 0 {
		e.queued, b.queue = now, append(b.queue, e)
	}
}

func (e *enclave) serve(now clock.Time) {
	e.queued = 0
	e.visit(e.unsent, func(n *member) { n.serve(now) })
}

// serve does one turn's part.
func (b *backlog) serve(now clock.Time) {
	overdue := func(e *enclave) time.Duration { return max(now.Sub(e.queued), longestQueue) }
	slices.SortStableFunc(b.queue, func(x, y *enclave) int {
		return cmp.Or(rescuesFirst(x, y), cmp.Compare(overdue(y), overdue(x)), cmp.Compare(y.worth, x.worth))
	})
	b.grants = 0
	if len(b.queue) > 0 && !b.queue[0].rescuing && overdue(b.queue[0]) == longestQueue {
		b.serveLargest(now)
	}
	served := 0
	for ; served < len(b.queue) && b.grants < turnGrants; served++ {
		b.queue[served].serve(now)
	}
	b.queue = slices.Delete(b.queue, 0, served)
	b.behind = len(b.queue) > 0
}

// serveLargest fills the turn with the largest changes, if there are more than it has room for. The others in
// their enclaves go on waiting. Those that are nearly as large count too, so that neighbours still share datagrams.
func (b *backlog) serveLargest(now clock.Time) {
	waiting := 0
	for _, e := range b.queue {
		waiting += e.unsent.count()
	}
	if waiting <= turnGrants {
		return
	}
	b.worths = b.worths[:0]
	for _, e := range b.queue {
		for n := range e.among(e.unsent) {
			b.worths = append(b.worths, n.worth)
		}
	}
	slices.Sort(b.worths)
	least := b.worths[waiting-turnGrants] * 4 / 5
	for i := 0; i < len(b.queue) && b.grants < turnGrants && least > 0; i++ {
		for n := range b.queue[i].among(b.queue[i].unsent) {
			if n.worth >= least {
				n.serve(now)
			}
		}
	}
}
