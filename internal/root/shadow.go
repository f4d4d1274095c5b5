package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// An advisory limit with no node that enforces is leased like any other, so its nodes get just what they will once they do.
// With such a node it is lifted: each of its lines is offered all that it can take. The limit is still
// divided, but the shares go out only as advice, for the nodes in shadow.

// staleReadings is the age at which an enclave's readings no longer count towards the draw under a limit.
const staleReadings = 3 * inspectionGap

// followAdvice must come before any offer under a new state. Without the advice, a manager would hold enforcing nodes to the machine's level.
func (l *leader) followAdvice() {
	l.books.Cap().SetAdvice(wire.Advice{Given: l.state.Lifted()})
	if l.advisedLayout == l.books.Layout() {
		return
	}
	l.advisedLayout = l.books.Layout()
	for _, kept := range l.books.Circuits() {
		c, advised := kept.Circuit(), l.state.Standing.Advisory()
		for outer := range c.Parent.Outward() {
			advised = advised && outer.Standing.Advisory()
		}
		advised = advised && c.Census().Enforcing > 0
		kept.SetAdvice(wire.Advice{Given: advised && c.Standing.Advisory(), Apart: advised && !c.Standing.Advisory()})
	}
}

// room returns the watts that the policy divides under a limit.
func (l *leader) room(kept *offers.Limit) power.Watts {
	switch {
	case !kept.Advice().Given:
		return kept.Headroom()
	case kept.Circuit() == nil:
		return l.state.Room()
	}
	return l.state.CircuitRoom(kept.Circuit())
}

// give aims the line at a share, or only advises that if its limit is lifted.
func (n *line) give(share power.Watts) {
	if n.Limit().Advice().Given {
		n.Advise(share)
	} else {
		n.Aim(share, 0)
	}
}

// noteDraws sums the enclave's new readings under each advisory limit.
func (e *enclave) noteDraws() {
	r := &e.tenure.readings
	if r.draws = nil; !e.leader.anyAdvisory {
		return
	}
	r.draws = map[*state.Circuit]power.Watts{}
	for i, reading := range r.whole.Nodes {
		r.draws[nil] += reading.Draw
		for c := range e.Members[i].Circuit.Outward() {
			r.draws[c] += reading.Draw
		}
	}
}

// watchOverruns compares the real draw with each advisory limit once a second, and puts those that it passes in the next entry.
func (l *leader) watchOverruns(now clock.Time) {
	elapsed := now.Sub(l.compared)
	if elapsed < time.Second {
		return
	}
	advisory := func(c *state.Circuit) bool { return c.Standing.Advisory() }
	l.compared, l.anyAdvisory = now, l.state.Standing.Advisory() || slices.ContainsFunc(l.state.Circuits, advisory)
	if !l.anyAdvisory {
		return
	}
	l.root.Inspect(now)
	draws := map[*state.Circuit]power.Watts{}
	for _, e := range l.enclaves {
		if r := &e.tenure.readings; now.Sub(r.whole.At) < staleReadings {
			for c, draw := range r.draws {
				draws[c] += draw
			}
		}
	}
	compare := func(name string, st state.Standing, by power.Watts) {
		if u := &l.next.update; st.Advisory() && by > 0 && len(u.Overruns) < maxItems {
			u.Overruns, l.news = append(u.Overruns, state.Overrun{Circuit: name, For: min(elapsed, staleReadings), By: by}), true
		}
	}
	compare("", l.state.Standing, draws[nil]-l.state.DueCeiling())
	for _, c := range l.state.Circuits {
		compare(c.Name, c.Standing, draws[c]-c.Limit)
	}
}
