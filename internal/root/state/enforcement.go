package state

import "wattlease/internal/base/power"

// This file decides what "enforced" means, for the machine's ceiling and for each circuit's limit. A limit is enforced when
// the ledger fits it, no device under it is known to ignore its grants, and the sensors have confirmed all cuts up to
// the entry at which that became true. The outcomes of changes, `status`, the page and the metrics all go by it.

// Standing says whether a limit is enforced, or else the first reason why it is not. The API shows these words.
type Standing string

// The standings of a limit.
const (
	Over        Standing = "over"        // the floors and leases under it, and what joining halls may have, add up to more
	Disobeyed   Standing = "disobeyed"   // some device under it draws more than it was granted, or has fallen silent since it did
	Probation   Standing = "probation"   // all such devices are within their grants again, but have not been for long enough
	Recovering  Standing = "recovering"  // the roots are listening for machines that they may have lost
	Unconfirmed Standing = "unconfirmed" // the devices have acknowledged their cuts, and some sensor has yet to show that
	Watched     Standing = "watched"     // some machine under it is only watched, and draws what it likes
	InForce     Standing = "enforced"
)

// ledgerStanding judges a limit by all but the sensors' confirmation.
func (s *State) ledgerStanding(limit power.Watts, b budget) Standing {
	switch draw := s.mayDraw(b); {
	case b.committed() > limit:
		return Over
	case !b.obeyed():
		return Disobeyed
	case draw.AfterCuts > limit, draw.Now > limit && s.Format() >= Format6:
		return Over
	case s.Recovering:
		return Recovering
	}
	return InForce
}

// obeyed reports whether the ledger bounds what is drawn under a limit. It does not while a device ignores its grants.
func (b budget) obeyed() bool { return b.overdrawn == 0 }

// holds reports whether a limit waits for nothing but the sensors.
func (s *State) holds(limit power.Watts, b budget) bool { return s.ledgerStanding(limit, b) == InForce }

// unconfirmed reports whether the sensors have yet to confirm some cut up to that revision.
func (s *State) unconfirmed(revision uint64) bool { return s.Unproven != 0 && revision >= s.Unproven }

// Enforcement is the verdict on one limit.
type Enforcement struct {
	Standing Standing
	Watts    power.Watts // the lowest limit that is known to hold, if that is above the limit itself

	budget  budget
	inBases power.Watts // of the overdraws under a site, what its budget covers already
}

// CeilingEnforcement judges the machine's ceiling, and with it the cap and the named limits.
func (s *State) CeilingEnforcement() Enforcement {
	e := s.enforcement(s.promisedBudget(), &s.proofs.ceiling)
	e.inBases = s.asideInBases()
	return e
}

// CircuitEnforcement judges a circuit's limit.
func (s *State) CircuitEnforcement(c *Circuit) Enforcement {
	return s.enforcement(c.budget(), &c.proof)
}

// promisedBudget is the cap's budget with the waiting floors that are sure to be reserved.
func (s *State) promisedBudget() budget {
	b := s.capBudget()
	b.reserved += s.Promised()
	return b
}

func (s *State) enforcement(b budget, p *proof) Enforcement {
	e := Enforcement{Standing: s.ledgerStanding(b.limit, b), Watts: b.limit, budget: b}
	draw := s.mayDraw(b)
	e.allow(max(draw.Now+b.uncapped, draw.AfterCuts))
	if b.watched > 0 && e.Standing != Disobeyed {
		e.Standing = Watched
	}
	if falls := p.fallsAfter(s.proofs.confirmed); len(falls) > 0 {
		e.allow(falls[0].from)
		if e.Standing == InForce {
			e.Standing = Unconfirmed
		}
	}
	return e
}

// allow notes that the nodes may draw so much, as far as their hardware can. An enclave's lease may be more than
// its nodes can take, and still counts the watts of a node whose whole range has just been set aside.
func (e *Enforcement) allow(watts power.Watts) { e.Watts = max(e.Watts, min(watts, e.budget.capacity)) }

// Watched returns how many machines under the limit are only watched.
func (e Enforcement) Watched() int { return e.budget.watched }

// Sighting is what the newest readings say of the devices under a limit. The log may not have it yet.
type Sighting struct {
	Excess power.Watts // what devices that ignore their grants draw above them
	Mended int         // how many of the devices on record are within their grants now
}

// With returns the verdict in the light of newer readings. They can make no limit enforced.
func (e Enforcement) With(seen Sighting) Enforcement {
	e.allow(e.budget.committed() + seen.Excess - e.inBases)
	switch {
	case e.Standing == Disobeyed && seen.Mended >= e.budget.overdrawn && seen.Excess == 0:
		e.Standing = Probation
	case e.Standing != Over && seen.Excess > 0:
		e.Standing = Disobeyed
	}
	return e
}
