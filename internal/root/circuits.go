package root

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/root/state"
)

// circuit is the leader's view of one circuit. It is leased to its parts as the cap is to enclaves.
type circuit struct {
	*state.Circuit
	budget
	// shared is set if its parts compete for it. Otherwise each has a constant offer, which its
	// manager splits with no word from the root.
	shared bool
}

// circuits follows the state's circuits and their parts.
type circuits struct {
	list   []*circuit // each before those around it
	known  map[*state.Circuit]*circuit
	lines  map[*state.Part]*line
	wiring uint64 // the state's, when they were last followed

	sharedParts int // of all shared circuits
}

// syncCircuits must come before anything is sent or proposed under a new state.
func (l *leader) syncCircuits(now clock.Time) {
	cs := &l.circuits
	if cs.known != nil && cs.wiring == l.state.Wiring {
		return
	}
	old := *cs
	*cs = circuits{list: old.list[:0], known: map[*state.Circuit]*circuit{}, lines: map[*state.Part]*line{}, wiring: l.state.Wiring}
	for _, saved := range l.state.Circuits {
		c := cmp.Or(old.known[saved], &circuit{Circuit: saved})
		if old.known != nil && old.known[saved] == nil && len(saved.Parts) > 1 {
			c.measuring = now.Add(silence)
		}
		cs.list, cs.known[saved], c.lines = append(cs.list, c), c, c.lines[:0]
		for _, p := range saved.Parts {
			n := old.lines[p]
			if n == nil {
				n = c.open(l.byName[p.Enclave.Name], p.ID, &p.Line)
				n.inherit(now)
			}
			c.lines, cs.lines[p] = append(c.lines, n), n
		}
	}
	for p, n := range old.lines { // in any order
		if cs.lines[p] == nil {
			n.account.Close()
		}
	}
	for _, e := range l.enclaves {
		e.syncParts(cs.lines)
	}
	for _, c := range cs.list {
		c.setHeadroom(l.state.CircuitHeadroom(c.Circuit))
		c.delegate()
		if c.shared {
			cs.sharedParts += len(c.lines)
		}
	}
	slices.SortStableFunc(cs.list, func(a, b *circuit) int { return b.Depth() - a.Depth() })
	l.rebalanceSoon()
}

func (e *enclave) syncParts(lines map[*state.Part]*line) {
	kept := slices.EqualFunc(e.lines[1:], e.Parts, func(n *line, p *state.Part) bool { return n.part == p.ID })
	if !kept {
		e.rewired, e.rewiredAfter = e.Roster, e.leader.seq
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

// delegate decides whether the circuit is shared. It is not if it lies within one enclave, or if it cannot bind.
func (c *circuit) delegate() {
	var most power.Watts
	for _, n := range c.lines {
		most += n.most
	}
	c.shared = len(c.lines) > 1 && most > c.ledger.Limit()
	for _, n := range c.lines {
		n.shared = c.shared
	}
}

// rebalance makes the circuit's cuts, once it and all around it have been divided.
func (c *circuit) rebalance(now clock.Time) {
	if c.measure(now) {
		return
	}
	if c.shared {
		if !c.suffices() {
			c.cut()
		}
		return
	}
	for _, n := range c.lines {
		if n.enclave.heardLately(now) {
			n.give(min(n.most, c.ledger.Limit()))
		} else {
			n.give(min(n.most, n.account.Offer()))
		}
	}
}

// measure reports whether a new circuit's offers must still be kept back. They are a guess by the parts' ranges, and would cut
// a busy part of a circuit that binds nobody. So they first follow what each part says that it holds, if all of that fits.
func (c *circuit) measure(now clock.Time) bool {
	if c.measuring == 0 {
		return false
	}
	reported := !slices.ContainsFunc(c.lines, func(n *line) bool { return n.use.Part != n.part })
	cutsNobody := !slices.ContainsFunc(c.lines, func(n *line) bool { return n.sendable() < n.account.Held() })
	if now >= c.measuring || reported && (cutsNobody || !c.ledger.Fits()) {
		c.measuring = 0
		return false
	}
	for _, n := range c.lines {
		n.share = n.account.Held()
	}
	return true
}

// wantsAreWhole reports whether the last summary was made for the parts that the enclave has now. A shared part's
// wants are not among its enclave's, so an older one may lack those of a part that has ended. Nor are they whole
// while a shared part's are unknown: the summary that first had them may have been lost, and later ones have only news.
func (e *enclave) wantsAreWhole() bool { return e.tenure.summary.Roster >= e.rewired && !e.partUnheard }

// knowsItsOffers reports whether the last summary was made under an offer for each part. Until a new part has
// had one, its wants count only up to what the enclave held when it was made.
func (e *enclave) knowsItsOffers() bool { return e.tenure.summary.Seen > e.rewiredAfter }

// suffices reports whether the parts' shares fit the circuit and hold nobody back. While a limit
// further out binds first, new ones would cost offers and log entries, and move no watts.
func (c *circuit) suffices() bool {
	var shares power.Watts
	for i, n := range c.lines {
		if claim := &c.claims[i]; len(claim.Zones) == 0 || !claim.Suffices(n.share) {
			return false
		}
		shares += n.share
	}
	return shares <= c.ledger.Limit()
}

// gatherZones lists under each of the enclave's lines the wants that count against it.
func (e *enclave) gatherZones() {
	for _, n := range e.lines {
		n.zones = n.zones[:0]
	}
	e.partUnheard = false
	for _, n := range e.lines {
		if n.use.Wants == nil {
			e.partUnheard = e.partUnheard || n.shared
			continue
		}
		n.zone = allocate.Zone{Wants: n.use.Wants, Top: water.Top}
		for outer := n; outer != nil; outer = outer.outer {
			outer.zones = append(outer.zones, &n.zone)
		}
	}
}
