package root

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// circuit is the sharing of one circuit. It is Shared if its parts compete for it. Otherwise
// each has a constant offer, which its manager splits with no word from the root.
type circuit struct {
	budget
	depth     int
	outermost string // the circuit around it that lies in no other, or itself
}

// circuits follows the state's circuits and their parts.
type circuits struct {
	list  []*circuit // each before those around it
	known map[*state.Circuit]*circuit
	lines map[*state.Part]*line

	sharedParts int // of all shared circuits
}

// syncCircuits must come before anything is sent or proposed under a new state.
func (l *leader) syncCircuits(now clock.Time) {
	if !l.books.FollowCircuits(now) {
		return
	}
	cs, old := &l.circuits, l.circuits
	*cs = circuits{list: old.list[:0], known: map[*state.Circuit]*circuit{}, lines: map[*state.Part]*line{}}
	for _, saved := range l.state.Circuits {
		c := cmp.Or(old.known[saved], &circuit{budget: budget{Limit: l.books.Circuit(saved)}})
		cs.list, cs.known[saved], c.lines, c.depth = append(cs.list, c), c, c.lines[:0], saved.Depth()
		for around := range saved.Outward() {
			c.outermost = around.Name
		}
	}
	for _, e := range l.enclaves { // as in the books
		for _, p := range e.Parts {
			n, c := old.lines[p], cs.known[p.Circuit]
			if n == nil {
				n = &line{Line: l.books.Part(p), budget: &c.budget, enclave: e}
			}
			c.lines, cs.lines[p] = append(c.lines, n), n
		}
		e.syncParts(cs.lines)
	}
	for _, c := range cs.list {
		c.delegate()
		if c.Shared {
			cs.sharedParts += len(c.lines)
		}
	}
	// Circuits that share nodes follow each other, so that a division fetches the wants of those from memory only once.
	slices.SortStableFunc(cs.list, func(a, b *circuit) int { return cmp.Or(cmp.Compare(a.outermost, b.outermost), b.depth-a.depth) })
	l.rebalanceSoon()
}

func (e *enclave) syncParts(lines map[*state.Part]*line) {
	kept := slices.EqualFunc(e.lines[1:], e.Parts, func(n *line, p *state.Part) bool { return n.Part() == p.ID })
	if !kept {
		e.rewired, e.rewiredAfter = e.Roster, e.leader.books.Seq()
		e.shape++
	}
	e.lines = e.lines[:1]
	for _, p := range e.Parts {
		n := lines[p]
		n.outer = e.whole()
		if p.Circuit.Parent != nil {
			n.outer = lines[e.Part(p.Circuit.Parent)]
		}
		e.lines = append(e.lines, n)
	}
	if e.measured == e.Roster || len(e.Parts) == 0 {
		return
	}
	e.measured = e.Roster
	for _, n := range e.lines {
		n.most = 0
	}
	innermost := map[*state.Circuit]*line{}
	for _, p := range e.Parts {
		innermost[p.Circuit] = lines[p]
	}
	for _, member := range e.Members {
		most := max(member.Grantable().Max-member.Published, 0)
		for n := innermost[member.Circuit]; n != nil; n = n.outer {
			n.most += most
		}
	}
}

// most returns the headroom that takes all the circuit's nodes to their highest settings.
func (c *circuit) most() (most power.Watts) {
	for _, n := range c.lines {
		most += n.most
	}
	return most
}

// delegate decides whether the circuit is shared. It is not if it lies within one enclave, or if it cannot bind.
func (c *circuit) delegate() {
	if shared := len(c.lines) > 1 && c.most() > c.Headroom(); shared != c.Shared {
		c.Shared = shared
		for _, n := range c.lines {
			n.enclave.shape++
		}
	}
}

// aim sets the constant targets of a circuit that is not shared. A silent node with a hold
// may have more than its range now allows, so its part is offered those watts too, as far as the circuit has them to spare.
func (c *circuit) aim(now clock.Time) {
	spare := max(c.Headroom()-c.most(), 0)
	for _, n := range c.lines {
		most := n.most
		if n.enclave.lease.Hold() != 0 {
			stuck := min(n.use.Stuck, spare)
			most, spare = most+stuck, spare-stuck
		}
		if n.enclave.heardLately(now) {
			n.Aim(min(most, c.Headroom()))
		} else {
			n.Aim(min(most, n.Offer()))
		}
	}
}

// wantsAreWhole reports whether the last summary was made for the parts that the enclave has now. A shared part's
// wants are not among its enclave's, so an older one may lack those of a part that has ended. Nor are they whole
// while a shared part's are unknown: the summary that first had them may have been lost, and later ones have only news.
func (e *enclave) wantsAreWhole() bool { return e.tenure.summary.Roster >= e.rewired && !e.partUnheard }

// knowsItsOffers reports whether the last summary was made under an offer for each part. Until a new part has
// had one, its wants count only up to what the enclave held when it was made.
func (e *enclave) knowsItsOffers() bool { return e.tenure.summary.Seen > e.rewiredAfter }
