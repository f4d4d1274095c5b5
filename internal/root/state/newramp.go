package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// Idle nodes have spare watts until a ramp is set, and could draw all of them at once. So a ramp is enforced only once the leader says that they have been taken back.

func (s *State) setRamp(rate power.Rate) {
	if rate == 0 || rate > s.Schedule.Ramp {
		s.markReplaced(isRamp)
	}
	if s.Schedule.Ramp = rate; rate != 0 && !s.legacy {
		s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: SetRamp})
	}
}

func isRamp(p Pending) bool { return p.Kind == SetRamp }

// AwaitedRamp returns the revision of the oldest ramp that is not yet enforced, or 0.
func (s *State) AwaitedRamp() uint64 {
	if i := slices.IndexFunc(s.Pending, isRamp); i >= 0 {
		return s.Pending[i].Revision
	}
	return 0
}

func (s *State) finishRamp(revision uint64) {
	if revision != 0 {
		s.Pending = slices.DeleteFunc(s.Pending, func(p Pending) bool { return isRamp(p) && p.Revision <= revision })
	}
}
