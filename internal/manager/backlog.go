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
	for n := range e.fetched(e.unsent) {
		n.serve(now)
	}
}

// serve does one turn's part.
func (b *backlog) serve(now clock.Time) {
	overdue := func(e *enclave) time.Duration { return max(now.Sub(e.queued), longestQueue) }
	slices.SortStableFunc(b.queue, func(x, y *enclave) int {
		return cmp.Or(cmp.Compare(overdue(y), overdue(x)), cmp.Compare(y.worth, x.worth))
	})
	served := 0
	for b.grants = 0; served < len(b.queue) && b.grants < turnGrants; served++ {
		b.queue[served].serve(now)
	}
	b.queue = slices.Delete(b.queue, 0, served)
	b.behind = len(b.queue) > 0
}
