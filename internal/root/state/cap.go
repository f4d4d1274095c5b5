package state

import "wattlease/internal/base/power"

func (s *State) planCap(limit power.Watts) (func(), *Refusal) {
	if limit > s.Feed && !s.format1 {
		return nil, aboveFeed(limit, s.Feed)
	}
	lowest := s.LowestCap()
	if !s.format1 {
		lowest = max(lowest, 1) // 0 stands for a cap that nobody has named
	}
	if limit < lowest {
		return nil, underFloors(limit, lowest)
	}
	return func() { s.setCap(SetCap, limit) }, nil
}

func (s *State) setCap(kind Kind, limit power.Watts) {
	s.markReplaced(func(p Pending) bool {
		undone := p.Cap != 0 && p.Cap < limit
		return p.Kind.setsCap() && (undone || s.crowded())
	})
	s.Cap = limit
	// A backup from before a lowering of the feed would otherwise let the next cap pass the true one.
	if s.FeedInDoubt && limit != 0 {
		s.Feed, s.FeedInDoubt = limit, false
	}
	s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: kind, Cap: limit})
}

func (k Kind) setsCap() bool { return k == SetCap || k == Restored }

func aboveFeed(limit, feed power.Watts) *Refusal {
	return refuse(AboveFeed, "a cap of %v is above the feed of %v; if the building delivers more, an admin can say so with `wattlease feed set`", limit, feed)
}

func (s *State) planFeed(feed power.Watts) (func(), *Refusal) {
	switch {
	case feed <= 0 || feed > power.Max:
		return nil, refuse(Invalid, "a feed must be above 0 W and at most %v, not %v", power.Max, feed)
	case feed < s.Cap:
		return nil, refuse(AboveFeed, "a feed of %v is under the cap of %v; lower the cap first", feed, s.Cap)
	}
	return func() { s.Feed, s.FeedInDoubt = feed, false }, nil
}

// LowestCap returns the lowest cap that a request may set.
func (s *State) LowestCap() power.Watts { return s.lowestLimit(s.floors) }

// Floors returns the sum of all reserved floors.
func (s *State) Floors() power.Watts { return s.floors.reserved }

// Excess returns by how much the reserved floors pass the cap. No request makes them;
// a machine that is heard does, or a restore.
func (s *State) Excess() power.Watts { return max(s.floors.reserved-s.Cap, 0) }

// Headroom returns what the root may lease out.
func (s *State) Headroom() power.Watts { return s.headroom(s.Cap, s.floors) }

// Held returns the most that all nodes may still have above their floors.
func (s *State) Held() power.Watts {
	var held power.Watts
	for _, e := range s.Enclaves {
		held += e.Held
	}
	return held
}
