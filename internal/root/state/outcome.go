package state

import "slices"

// Outcome says what has become of a revision. If no field is set, it is still under way.
type Outcome struct {
	Enforced   bool   // every node concerned has obeyed it, and has settled
	ReplacedBy uint64 // the revision that undid it, on some nodes at least, before then
	Lost       bool   // if it was ever saved, the recovery in ReplacedBy lost it
	Forgotten  bool   // it was either enforced or replaced, and the history does not say which
}

// Outcome returns what has become of the change that was saved at revision.
func (s *State) Outcome(revision uint64) Outcome {
	for _, gap := range s.Gaps {
		if gap.After < revision && revision < gap.Recovery {
			return Outcome{ReplacedBy: gap.Recovery, Lost: true}
		}
	}
	i, found := s.findChange(revision)
	if found && s.History[i].ReplacedBy != 0 {
		return Outcome{ReplacedBy: s.History[i].ReplacedBy}
	}
	waits := slices.ContainsFunc(s.Pending, func(p Pending) bool { return p.Revision == revision })
	if waits || revision > s.Revision {
		return Outcome{}
	}
	if outcome, known := s.Schedule.Outcomes.of(revision, found); known {
		return outcome
	}
	// Only its entry says that a change was replaced or refused. Without that, a lowering
	// that never took effect would look enforced.
	if revision <= s.Dropped || found && s.History[i].Doubted {
		return Outcome{Forgotten: true}
	}
	return Outcome{Enforced: true}
}

// Enforced is short for Outcome(revision).Enforced.
func (s *State) Enforced(revision uint64) bool { return s.Outcome(revision).Enforced }

// markReplaced ends the wait of the pending changes that this entry undoes.
func (s *State) markReplaced(replaced func(Pending) bool) { s.markReplacedBy(s.Revision, replaced) }

func (s *State) markReplacedBy(revision uint64, replaced func(Pending) bool) {
	copied := false
	s.Pending = slices.DeleteFunc(s.Pending, func(p Pending) bool {
		if !replaced(p) {
			return false
		}
		if i, found := s.findChange(p.Revision); found {
			if !copied { // readers share the history
				s.History, copied = slices.Clone(s.History), true
			}
			s.History[i] = s.History[i].replacedBy(revision)
		}
		return true
	})
}

func (c *Change) replacedBy(revision uint64) *Change {
	marked := *c
	marked.ReplacedBy = revision
	return &marked
}
