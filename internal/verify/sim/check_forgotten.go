package sim

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// A node that is switched off and on forgets its machine, and keeps one floor for whichever is heard next. If the
// machine is powered up before that, it is owed this floor until another that has its name is heard first.

// absence is what the checker knows of a machine that was said to be off, and has not been heard since.
type absence struct {
	saidOff   bool // the last record of it had that word, though its node was on again
	forgotten bool // that record is now of no machine
}

// unclaimed returns what is reserved under a name for a machine that has yet to be heard.
func unclaimed(s *state.State, name string) (reserved power.Watts) {
	if saved := s.Node(name); saved != nil && saved.Hardware == nil && !saved.Addr.IsValid() {
		reserved = saved.Reserved
	}
	for _, stray := range s.StraysOf(name) {
		if stray.Hardware == nil {
			reserved = max(reserved, stray.Floor)
		}
	}
	return reserved
}

// followAbsence is called after each entry. u is nil unless that was an update.
func (n *watchedNode) followAbsence(s *state.State, u *state.Update) {
	hasItsName := func(a state.Announcement) bool { return a.Node == n.name }
	switch saved := s.Node(n.name); {
	case n.hasLeaseOf(saved):
		n.absence = absence{saidOff: saved.WasDown}
	case !n.saidOff:
	case slices.ContainsFunc(s.StraysOf(n.name), n.is):
		n.absence = absence{}
	case unclaimed(s, n.name) > 0:
		n.forgotten = true
	default:
		claimed := n.forgotten && u != nil && slices.ContainsFunc(u.Announcements(), hasItsName)
		n.absence, n.counted = absence{}, n.counted && !claimed
	}
}
