package state

import "wattlease/internal/base/power"

// When a hall's base changes, the difference passes between that and its own loan in one entry, so that its nodes need no cut:
//
//	                                   Reserved  Published  loan
//	at first                           8 MW      8 MW       3 MW
//	a raise is saved                   10 MW     10 MW      1 MW
//	a lowering is saved                10 MW     8 MW       1 MW    the hall counts 3 MW as borrowed
//	the hall says that it has settled  8 MW      8 MW       3 MW    like any loan, that is then shared out anew
//
// The lowering is enforced once the hall has made the cuts of that sharing, and its sensors have shown them.

// LendsFrom returns the watts that a hall's loan counts from, or 0 if that is whichever base the hall has.
func (s *State) LendsFrom(h *Hall) power.Watts {
	if h == nil || h.Doubted || h.Outside() || s.Format() < Format5 {
		return 0
	}
	return h.Reserved
}

// lendFreedBases finishes the lowerings that halls have obeyed. It follows an entry's leases, which count from the old bases.
func (s *State) lendFreedBases(reports []HallReport) {
	for _, r := range reports {
		if e := s.Enclave(r.Hall); e != nil && s.LendsFrom(e.Hall) != 0 && e.Hall.Settled() {
			s.convert(e, *e.Hall, max(e.Hall.Reserved-max(e.Hall.Published.Watts, e.Hall.Terms.Floors), 0))
		}
	}
}

// raiseBasesFromLoans does not while the ceiling is passed, since only a loan can be taken back.
func (s *State) raiseBasesFromLoans() {
	if !s.IsSite || s.frozen() {
		return
	}
	if b := s.capBudget(); !s.floorsFit(b) || s.mayDraw(b).Now > b.limit {
		return
	}
	for _, e := range s.Enclaves {
		h := *e.Hall
		if raise := min(h.Base-h.Reserved, e.Held); raise > 0 && s.LendsFrom(&h) != 0 && h.Terms.Floors <= h.Reserved {
			s.convert(e, h, -raise)
		}
	}
}

// convert passes watts from a hall's base to its loan, or back if they are negative.
func (s *State) convert(e *Enclave, h Hall, watts power.Watts) {
	h.Reserved, h.Converted = h.Reserved-watts, h.Converted+watts
	if h.Unshared = h.Unshared || watts > 0; watts < 0 {
		s.publishBase(&h, h.Reserved)
	}
	e.Offer, e.Held = max(e.Offer+watts, 0), e.Held+watts
	s.setHall(e.Name, &h)
}
