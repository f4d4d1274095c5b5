package state

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/ledger"
)

// A manager keeps the ranges of its quarantined devices inside its own lease, so that it can test them. That reserve counts as
// part of the lease only once the manager has confirmed it. Until then it counts beside the lease, and nobody else is raised into it.

// Keeping says that an enclave's manager has made room in its leases for the reserves of some roster.
type Keeping struct {
	Enclave string
	Roster  uint64
}

// Reserve is what one line must keep for devices in quarantine.
type Reserve struct {
	Watts  power.Watts
	Unkept power.Watts // the part that may not be inside what the line holds
}

// knownReserves spares an entry that changes no node, such as a job's notice, a visit to every node in quarantine.
type knownReserves struct {
	byLine   map[*Line]Reserve
	revision uint64 // in which they were added up; 0 once some node's sums have changed since
}

func (s *State) knowsReserves() bool {
	revision := s.reserves.revision
	return revision != 0 && !slices.ContainsFunc(s.Enclaves, func(e *Enclave) bool { return e.Roster >= revision })
}

// Reserves returns those of all lines that have any. The caller must not change them.
func (s *State) Reserves() map[*Line]Reserve {
	if s.knowsReserves() {
		return s.reserves.byLine
	}
	return s.sumReserves()
}

func (s *State) sumReserves() map[*Line]Reserve {
	if len(s.onTrial) == 0 {
		return nil
	}
	reserves := map[*Line]Reserve{}
	for _, n := range s.onTrial {
		own := Reserve{n.counted.untested, s.unkept(budget{floorSums: n.counted})}
		if own.Watts == 0 {
			continue
		}
		for _, l := range s.linesOf(n) {
			reserves[l] = Reserve{reserves[l].Watts + own.Watts, reserves[l].Unkept + own.Unkept}
		}
	}
	return reserves
}

// unkept returns the budget's, by the rules of the log's format.
func (s *State) unkept(b budget) power.Watts {
	if s.Format() < Format7 {
		return 0
	}
	return b.unkept
}

// linesOf returns the lines that a member draws from.
func (s *State) linesOf(n *Node) []*Line {
	e := s.Enclave(n.Enclave)
	lines := []*Line{&e.Line}
	for c := range n.Circuit.Outward() {
		lines = append(lines, &e.Part(c).Line)
	}
	return lines
}

func (s *State) setKept(n *Node, watts power.Watts) {
	if watts != n.Kept {
		n.Kept = watts
		s.setOverdraw(n, n.Overdraw) // to keep the totals
		s.touchCircuits(n.Circuit)
	}
}

// keepAllReserves takes them to be where older formats did.
func (s *State) keepAllReserves() {
	for _, n := range s.onTrial {
		s.setKept(n, n.counted.untested)
	}
}

func (s *State) recordKeepings(keepings []Keeping) {
	for _, k := range keepings {
		if e := s.Enclave(k.Enclave); e != nil && k.Roster >= e.Wired {
			for _, n := range e.Members {
				s.setKept(n, n.counted.untested)
			}
		}
	}
}

// takeReserveBack follows a reserve's leaving its manager while the device is still in quarantine. That manager could
// otherwise give the watts to its other nodes, before the next one, or the roots, have made room for them.
func (s *State) takeReserveBack(n *Node, watts power.Watts) {
	if watts <= 0 || s.Format() < Format7 {
		return
	}
	for _, l := range s.linesOf(n) {
		l.Offer = max(l.Offer-watts, 0)
	}
	s.setKept(n, max(n.Kept-watts, 0))
}

// followReserves comes after all that an entry does to nodes and leases.
func (s *State) followReserves() {
	if len(s.onTrial) == 0 || s.Format() < Format7 {
		return
	}
	known := s.knowsReserves()
	if !known {
		s.reserves = knownReserves{s.sumReserves(), s.Revision}
	}
	reserves := s.reserves.byLine
	if !known || s.mayLoseKept(reserves) {
		s.followKept(reserves)
	}
	fitBesideReserves(s.Enclaves, s.Headroom(), reserves)
	for _, c := range s.touched {
		fitBesideReserves(c.Parts, s.CircuitHeadroom(c), reserves)
	}
}

// mayLoseKept reports whether followKept has anything to do, though no node has changed.
func (s *State) mayLoseKept(reserves map[*Line]Reserve) bool {
	for l, r := range reserves {
		if r.Unkept < r.Watts && l.Offer < r.Watts {
			return true
		}
	}
	return slices.ContainsFunc(s.Enclaves, func(e *Enclave) bool {
		r := reserves[&e.Line]
		return r.Unkept < r.Watts && e.Manager.Manager == 0 || r.Unkept > 0 && e.Wired != e.Roster
	})
}

// followKept stops counting a reserve as part of a lease that may lack it. A manager keeps only as much of it as it is offered.
func (s *State) followKept(reserves map[*Line]Reserve) {
	for _, n := range s.onTrial { // in any order
		s.takeReserveBack(n, n.Kept-n.counted.untested)
		e := s.Enclave(n.Enclave)
		for _, l := range s.linesOf(n) {
			if l.Offer < reserves[l].Watts || e.Manager.Manager == 0 && n.Hold() == 0 { // a vacant enclave holds only what its nodes with holds may have
				s.setKept(n, 0)
			}
		}
		if n.counted.unkept > 0 { // the next offer may have watts that only this roster keeps from other nodes
			e.Wired = e.Roster
		}
	}
}

// fitBesideReserves comes before fitOffers, and takes a lowering from what is offered beyond the reserves.
// A cut of a reserve would leave its watts to the other lines, and no cut makes its device draw less.
func fitBesideReserves[L leased](lines []L, headroom power.Watts, reserves map[*Line]Reserve) {
	var beyond power.Watts
	for _, l := range lines {
		reserve := reserves[l.line()].Watts
		beyond, headroom = beyond+max(l.line().Offer-reserve, 0), headroom-reserve
	}
	if headroom = max(headroom, 0); beyond <= headroom {
		return
	}
	for _, l := range lines {
		if line, reserve := l.line(), reserves[l.line()].Watts; line.Offer > reserve {
			line.Offer = reserve + ledger.Scale(line.Offer-reserve, headroom, beyond)
		}
	}
}

// unkeptByHalls returns the part of the halls' reserves that their loans do not have.
func (s *State) unkeptByHalls() (sum power.Watts) {
	if s.IsSite {
		for _, e := range s.Enclaves {
			sum += max(e.Hall.Untested()-e.Held, 0)
		}
	}
	return sum
}
