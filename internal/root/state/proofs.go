package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// maxFalls bounds a proof's list, which grows for as long as one sensor holds up the confirmation.
const maxFalls = 64

// proofs has the limits' falls that the sensors have yet to confirm. A ceiling also falls with no request to wait on,
// as when a named limit starts. No entry's result depends on any of this, so snapshots leave it out.
type proofs struct {
	confirmed uint64 // the newest revision up to which all cuts have been confirmed
	lastFall  uint64 // the revision of the newest fall of any limit
	ceiling   proof
	unfit     map[*Circuit]bool // the circuits whose ledgers do not hold; the others change only when an entry touches them
}

// proof follows one limit's bound, which is the limit or what its ledger allows, whichever is more.
type proof struct {
	bound power.Watts // after the last entry; 0 if it is unknown, as for a new circuit
	holds bool        // the ledger's standing was InForce then
	falls []fall      // oldest and highest first
}

// fall says that the nodes may draw an earlier bound until the cuts up to a revision are confirmed.
type fall struct {
	from     power.Watts
	revision uint64
}

func (p *proof) fallsAfter(revision uint64) []fall {
	falls := p.falls
	for len(falls) > 0 && falls[0].revision <= revision {
		falls = falls[1:]
	}
	return falls
}

// followBounds ends each entry, and the reading of a snapshot. It takes the circuits that may have changed.
func (s *State) followBounds(changed []*Circuit) {
	all := &s.proofs
	if s.unconfirmed(s.Revision) {
		all.confirmed = max(all.confirmed, s.Unproven-1) // a new leader or manager knows less than the last
	} else {
		all.confirmed = s.Revision
	}
	s.followBound(&all.ceiling, s.promisedBudget())
	if all.unfit == nil && len(changed) > 0 {
		all.unfit = map[*Circuit]bool{}
	}
	for _, c := range changed {
		all.unfit[c] = true
	}
	for c := range all.unfit {
		if s.followBound(&c.proof, c.budget()); c.proof.holds || s.Circuit(c.Name) != c {
			delete(all.unfit, c)
		}
	}
	if len(all.unfit) == 0 { // an empty map that was once large is slow to walk
		all.unfit = nil
	}
}

func (s *State) followBound(p *proof, b budget) {
	was := *p
	if was.bound == 0 {
		was.bound = b.capacity
	}
	p.bound, p.holds = max(b.limit, b.committed()), s.holds(b.limit, b)
	p.falls = slices.DeleteFunc(p.fallsAfter(s.proofs.confirmed), func(f fall) bool { return f.from < p.bound })
	if p.bound < was.bound || p.bound == was.bound && p.holds && !was.holds {
		if len(p.falls) < maxFalls {
			p.falls = append(p.falls, fall{from: was.bound})
		}
		p.falls[len(p.falls)-1].revision, s.proofs.lastFall = s.Revision, s.Revision
	}
}

// Holds reports whether the machine's ledger fits a ceiling, which then waits for nothing but the sensors.
func (s *State) Holds(ceiling power.Watts) bool { return s.holds(ceiling, s.capBudget()) }

// LastFall returns the revision of the newest fall of any limit's bound.
func (s *State) LastFall() uint64 { return s.proofs.lastFall }

// Confirmed returns the revision up to which the sensors have confirmed all cuts.
func (s *State) Confirmed() uint64 { return s.proofs.confirmed }
