package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// Cuts take time, so under a ceiling that keeps falling the ledger never fits the newest one. A raised floor or a
// reading therefore has to fit only the ceiling under which it was asked for. That delays no later lowering, as the
// offers for that were made with the floor's watts left out. Two rules keep such a floor from passing a lowering afterwards:
//
//   - A lowering is met only once it has room for the floors that may still be reserved under a higher ceiling.
//   - From then on, no earlier ceiling counts for more than it.

// maxPastCeilings is several seconds of every meter's readings. A change whose ceiling is dropped has to fit a later one.
const maxPastCeilings = 256

// PastCeiling is the highest ceiling that there has been since any revision before Until.
type PastCeiling struct {
	_     struct{} `cbor:",toarray"`
	Until uint64
	Watts power.Watts
}

// ceilingFor returns the ceiling that a change which was saved at that revision has to fit.
func (s *State) ceilingFor(revision uint64) power.Watts {
	for _, past := range s.PastCeilings {
		if revision < past.Until {
			return past.Watts
		}
	}
	return s.Ceiling()
}

// followCeiling takes the cap's budget from before this entry.
func (s *State) followCeiling(before budget) {
	now := s.capBudget()
	// Nobody has been cut for floors or overdraws that are only just found, nor for raises that do not fit.
	found := now.withoutQuarantine().mayDraw().AfterCuts > before.withoutQuarantine().mayDraw().AfterCuts
	unfit := !s.floorsFit(before) || !s.floorsFit(now)
	waiting := len(s.turns) + len(s.Pending) + len(s.Schedule.Outcomes.Unmet)
	switch {
	case found || unfit || waiting == 0 || s.frozen():
		s.PastCeilings = nil
	case now.limit < before.limit:
		kept := s.PastCeilings[max(len(s.PastCeilings)+1-maxPastCeilings, 0):]
		s.PastCeilings = append(slices.Clip(kept), PastCeiling{Until: s.Revision, Watts: before.limit})
	default:
		s.PastCeilings = s.ceilingsAbove(now.limit)
	}
}

// followLoads takes by how much this entry has raised the loads. A meter that keeps climbing would otherwise keep every cap waiting.
func (s *State) followLoads(rise power.Watts) {
	for i := range s.Pending {
		switch p := &s.Pending[i]; {
		case len(s.PastCeilings) == 0: // only the present loads count then
			p.Risen = 0
		case p.Cap != 0 && p.Revision != s.Revision && !s.OnItsRamp(*p):
			p.Risen = max(p.Risen+rise, 0)
		}
	}
}

func (s *State) ceilingsAbove(limit power.Watts) []PastCeiling {
	above := 0
	for above < len(s.PastCeilings) && s.PastCeilings[above].Watts > limit {
		above++
	}
	return s.PastCeilings[:above]
}

// raisesAbove returns the watts of the waiting floors that may be reserved under a higher ceiling than limit.
func (s *State) raisesAbove(limit power.Watts) (watts power.Watts) {
	above := s.ceilingsAbove(limit)
	for _, t := range s.turns {
		if len(above) == 0 || t.since >= above[len(above)-1].Until {
			break
		}
		watts += t.watts
	}
	return watts
}

// Promised returns the watts of the waiting floors that may be reserved before the ledger fits
// the ceiling. The ceiling is in force only if it has room for them too. No floor is reserved
// beyond its own ceiling, so the part that must first be taken from leases is left out.
func (s *State) Promised() power.Watts {
	if len(s.turns) == 0 {
		return 0
	}
	room := s.ceilingFor(s.turns[0].since) - s.capBudget().committed()
	return min(s.raisesAbove(s.Ceiling()), max(room, 0))
}

// meet reports whether the ledger fits a ceiling, and if so keeps it from ever passing that for an earlier change.
func (s *State) meet(ceiling power.Watts, machine budget) bool {
	if standing := s.ledgerStanding(ceiling-s.raisesAbove(ceiling), machine); standing == Over || standing == Disobeyed {
		return false
	}
	if above := len(s.ceilingsAbove(ceiling)); above > 0 {
		s.PastCeilings = slices.Clone(s.PastCeilings[above-1:])
		s.PastCeilings[0].Watts = ceiling
		s.PastCeilings = s.ceilingsAbove(s.Ceiling())
	}
	return true
}
