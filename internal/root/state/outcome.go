package state

import (
	"cmp"
	"slices"
)

// Outcome says what has become of a revision. If no field is set, it is still under way.
type Outcome struct {
	Enforced   bool   // every node concerned has obeyed it, and has settled
	Watched    bool   // with Enforced: it sets a limit over watched nodes, which only pretend to obey
	ReplacedBy uint64 // the revision that undid it, on some nodes at least, before then
	Missed     bool   // its limit ended by itself, at the entry in ReplacedBy, before it was met
	Lost       bool   // if it was ever saved, the recovery in ReplacedBy lost it
	Forgotten  bool   // it was either enforced or replaced, and the history does not say which
	Unsaved    bool   // no change was saved there: the request was refused, or the entry was no request
}

// Outcomes is what the outcomes of revisions are read from. A reader may keep it while the state goes on.
type Outcomes struct {
	known State
}

// Outcomes costs a step for each pending change.
func (s *State) Outcomes() *Outcomes {
	return &Outcomes{State{
		Machine: s.Machine, History: s.History, Denials: s.Denials, Gaps: s.Gaps,
		Pending: slices.Clone(s.Pending), notices: s.notices, readings: s.readings, floors: s.floors,
	}}
}

// Of is like State.Outcome.
func (o *Outcomes) Of(revision uint64) Outcome { return o.known.Outcome(revision) }

// Waiting returns how many changes and readings are still under way.
func (o *Outcomes) Waiting() int { return len(o.known.Pending) + len(o.known.Schedule.Outcomes.Unmet) }

// Outcome returns what has become of the change that was saved at revision.
func (s *State) Outcome(revision uint64) Outcome {
	for _, gap := range s.Gaps {
		if gap.After < revision && revision < gap.Recovery {
			return Outcome{ReplacedBy: gap.Recovery, Lost: true}
		}
	}
	i, found := s.findChange(revision)
	if found && s.History[i].ReplacedBy != 0 {
		return Outcome{ReplacedBy: s.History[i].ReplacedBy, Missed: s.History[i].Missed}
	}
	waits := slices.ContainsFunc(s.Pending, func(p Pending) bool { return p.Revision == revision })
	if waits || revision > s.Revision {
		return Outcome{}
	}
	result, recorded := s.resultAt(revision)
	if result.Refusal != nil {
		return Outcome{Unsaved: true}
	}
	if outcome, known := s.Schedule.Outcomes.of(revision, found); known {
		outcome.Watched = outcome.Enforced && s.Watched() > 0
		return outcome
	}
	// Only its record says that a change was replaced or refused. Without that, a lowering
	// that never took effect would look enforced.
	switch {
	case found && s.History[i].Doubted, !recorded && revision <= s.forgottenUntil():
		return Outcome{Forgotten: true}
	case !recorded:
		return Outcome{Unsaved: true}
	}
	return Outcome{Enforced: true, Watched: found && s.History[i].Watched || !found && s.startedWatched(revision)}
}

// resultAt looks for a request's result wherever those are kept.
func (s *State) resultAt(revision uint64) (_ Result, recorded bool) {
	for _, changes := range [][]*Change{s.History, s.Denials} {
		if i, found := FindChange(changes, revision); found {
			return changes[i].Result, true
		}
	}
	for _, notices := range [][]notice{s.notices, s.readings} {
		if i, found := slices.BinarySearchFunc(notices, revision, func(n notice, revision uint64) int { return cmp.Compare(n.Result.Revision, revision) }); found {
			return notices[i].Result, true
		}
	}
	return Result{}, false
}

// forgottenUntil returns the last revision at which a change may have been saved whose record is no longer kept.
func (s *State) forgottenUntil() uint64 {
	until := s.Dropped
	if len(s.notices) >= maxNotices {
		until = max(until, s.notices[0].Result.Revision)
	}
	if len(s.readings) >= maxReadings {
		until = max(until, s.readings[0].Result.Revision)
	}
	return until
}

// Enforced is short for Outcome(revision).Enforced.
func (s *State) Enforced(revision uint64) bool { return s.Outcome(revision).Enforced }

// markReplaced ends the wait of the pending changes that this entry undoes.
func (s *State) markReplaced(replaced func(Pending) bool) { s.markReplacedBy(s.Revision, replaced) }

func (s *State) markReplacedBy(revision uint64, replaced func(Pending) bool) {
	s.endWaits(replaced, func(c *Change) *Change { return c.replacedBy(revision) })
}

// markMissed ends the wait of the changes whose limits have run their course.
func (s *State) markMissed() {
	s.endWaits(s.Schedule.hasLifted, func(c *Change) *Change {
		marked := c.replacedBy(s.Revision)
		marked.Missed = s.Format() >= Format5
		return marked
	})
}

// endWaits drops some pending changes, and puts marked copies of them in the history.
func (s *State) endWaits(ends func(Pending) bool, marked func(*Change) *Change) {
	copied := false
	s.Pending = slices.DeleteFunc(s.Pending, func(p Pending) bool {
		if !ends(p) {
			return false
		}
		if i, found := s.findChange(p.Revision); found {
			if !copied { // readers share the history
				s.History, copied = slices.Clone(s.History), true
			}
			s.History[i] = marked(s.History[i])
		}
		return true
	})
}

func (c *Change) replacedBy(revision uint64) *Change {
	marked := *c
	marked.ReplacedBy = revision
	return &marked
}
