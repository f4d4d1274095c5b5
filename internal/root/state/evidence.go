package state

import (
	"cmp"
	"slices"
)

// A cap, a limit or a new node that the ledger fits is enforced only once the sensors have confirmed the cuts that made it fit. A device that
// ignores its grants acknowledges them all the same, and "enforced" cannot be taken back from a script that has acted on it.

// AwaitingSensors returns the oldest and the newest revision whose cuts some change waits to see confirmed, or zeros.
func (s *State) AwaitingSensors() (oldest, newest uint64) {
	for _, p := range s.Pending {
		if p.Fitted != 0 {
			oldest, newest = min(cmp.Or(oldest, p.Fitted), p.Fitted), max(newest, p.Fitted)
		}
	}
	return oldest, newest
}

// unproven returns the oldest revision whose cuts are unconfirmed after an entry, or 0. Only the leader's entries know.
// A request that fits at once has needed no cut, unless it rests on those that an earlier change waits for.
func (s *State) unproven(u *Update) uint64 {
	if u != nil {
		return u.Unproven
	}
	oldest, _ := s.AwaitingSensors()
	return oldest
}

// awaitsSensors takes a change that waits for nothing else.
func (s *State) awaitsSensors(p *Pending, unproven uint64) bool {
	p.Fitted = cmp.Or(p.Fitted, s.Revision)
	setsLimit := p.Kind.setsCap() || p.Kind == AddLimit || len(p.Limits) > 0
	needsRoom := p.Kind == AddNodes || p.Kind == NodesOn // their machines are powered on this word
	return (setsLimit || needsRoom) && unproven != 0 && p.Fitted >= unproven
}

// skipLimitsInForce reports whether all of a change's circuits fit their limits. Those that do stay in its list, as
// their sensors may yet object. They go to its end, so that the next entry need look only at the first.
func (s *State) skipLimitsInForce(p *Pending) (all bool) {
	i := slices.IndexFunc(p.Limits, s.awaitsLimit)
	switch {
	case s.legacy && i < 0:
		p.Limits = nil
	case s.legacy:
		p.Limits = p.Limits[i:]
	case i > 0:
		p.Limits = slices.Concat(p.Limits[i:], p.Limits[:i])
	}
	return i < 0
}
