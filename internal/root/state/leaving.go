package state

import "wattlease/internal/base/power"

// A site keeps the base of a hall that has left reserved, until its operator removes the hall. Only the
// cluster's own cap holds it to that base. So the cap follows the base for as long as the hall is leaving.

func (s *State) planLeave(r *Request) (func(), *Refusal) {
	if s.Tie == nil && r.Force && s.FormerTie.HasLastWord() {
		return func() { s.FormerTie = s.formerOf(s.FormerTie) }, nil
	}
	if s.Tie == nil {
		return nil, refuse(Conflict, "this cluster is in no site")
	}
	return func() {
		s.leaveSite(r.Force)
		s.awaitTie(LeaveSite, true)
		if r.Force {
			s.endTie()
		}
	}, s.checkLeaving(r)
}

func (s *State) checkLeaving(r *Request) *Refusal {
	lowest := s.LowestCap()
	if s.Format() >= Format7 {
		lowest = s.Needed(nil) + s.CapRoom(Worst).Loads
	}
	switch {
	case s.Tie.Leaving || r.Force:
	case s.Bound() && s.Tie.Base.Watts == 0:
		return refuse(Conflict, "the site has not named this hall's base since the recovery; wait for that, or give --force to go by the last that is known")
	case s.Format() < Format5:
	case s.CapUnnamed():
		return refuse(Conflict, "the recovery has named no cap that leaving could lower; run `wattlease confirm` or `wattlease cap set` first")
	case s.partingCap() < min(lowest, s.Cap):
		return refuse(UnderFloors, "leaving lowers the cap to %v, and the floors and loads need %v; remove a load, or raise the base with `wattlease hall base` at the site", s.partingCap(), lowest)
	}
	return nil
}

// partingCap returns what the site reserves for the hall. The loads are no part of that: if one fell, the nodes would take its watts.
func (s *State) partingCap() power.Watts {
	switch base := s.Tie.LastBase(); {
	case base == 0:
		return power.Max
	case s.Format() < Format5:
		return max(base, s.LowestCap())
	case s.Bound() && s.Tie.Base.Watts == 0 || s.Recovering && s.Tie.Joining || s.CapUnnamed(): // the reserves may be a recovery's guesses
		return max(base, s.floors.lasting())
	case s.LevelsWithinBase():
		return base
	default:
		return max(base, s.floors.needed)
	}
}

// leaveSite makes the lower cap pending. A forced leaving waits for nothing else, so it does that even if an earlier change has set the cap.
func (s *State) leaveSite(forced bool) {
	tie := *s.Tie
	if s.Tie = &tie; forced && tie.LastBase() == 0 && (tie.UsedBy == 0 || tie.UsedBy == tie.Holder) {
		tie.Former = tie.Reserved // the site will never name a base now, so the ticket's is the last that is known
	}
	limit := s.partingCap()
	lowers, unfit := limit < s.Cap && !tie.Leaving, forced && !s.CapUnnamed() && s.Floors()+s.Held() > limit
	switch {
	case !lowers && !unfit:
	case s.CapGoal() < min(limit, s.Cap) && s.Format() >= Format5: // a ramp goes on to that goal
		s.Cap = min(limit, s.Cap)
		s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: SetCap, Cap: s.Cap})
	default:
		s.setCap(SetCap, min(limit, s.CapGoal()))
	}
	tie.Leaving = true
}

// highestCap returns the highest cap that a leaving allows, if there is one.
func (s *State) highestCap() power.Watts {
	if s.Tie == nil || !s.Tie.Leaving || s.Tie.Parted || s.Format() < Format5 {
		return power.Max
	}
	return s.partingCap()
}

// keepCapWithinBase follows a base that was named or lowered since the leaving was asked for.
func (s *State) keepCapWithinBase() {
	limit := s.highestCap()
	if s.CapUnnamed() {
		s.FormerCap = min(s.FormerCap, limit)
	} else if limit < s.Cap {
		if limit <= s.CapGoal() {
			s.endCapRamp(limit)
		}
		s.Cap = limit
	}
}

func (s *State) endTie() {
	s.keepCapWithinBase()
	if s.Format() >= Format5 && (s.Bound() || s.Tie.Parted || s.FormerTie == nil) { // a joining that failed must not hide the cluster's true place
		s.FormerTie = s.formerOf(s.Tie)
	}
	s.Tie = nil
}

// formerOf returns no more than says which hall the cluster was, and whether its keys have changed since.
func (s *State) formerOf(t *Tie) *Tie {
	former := &Tie{Ticket: Ticket{HallID: t.HallID, Digest: t.Digest}, Holder: t.Holder}
	if s.Format() >= Format7 {
		former.Key = t.Key
	}
	return former
}

// endTieWithLastWord ends a leaving that the site has heard of. The cluster keeps the ticket, so that it can tell the site again after a recovery there.
func (s *State) endTieWithLastWord() {
	former := Tie{Ticket: s.Tie.Ticket, Holder: s.Tie.Holder, LastWord: s.Terms(), Former: s.Tie.LastBase()}
	former.LastWord.Left = true
	if s.endTie(); s.Format() >= Format5 {
		s.FormerTie = &former
	}
}

// HasLastWord reports whether a FormerTie, which may be nil, has one.
func (t *Tie) HasLastWord() bool { return t != nil && t.LastWord.Left }

// KeepsLastWord reports whether a cluster that has left is still within what its site reserved.
func (s *State) KeepsLastWord() bool {
	reserved := max(s.FormerTie.LastBase(), s.FormerTie.LastWord.Needed())
	return !s.Recovering && !s.Doubts.Has(DoubtsThatFreeze) && max(s.Cap, s.mayDraw(s.capBudget()).Now) <= reserved
}

// HasParted reports whether the cluster has left its site, and keeps its tie only to tell of watched nodes. A higher cap or a joining ends that too.
func (m *Machine) HasParted() bool { return m.Tie != nil && m.Tie.Parted }

// MayPart reports whether a hall may tell the site that it has left, once it has no loan. The site keeps
// that last word for good, so it must be of a base that the hall keeps to.
func (s *State) MayPart() bool {
	room := s.CapRoom(Now).Under(s.partingCap()).Beside(0)
	loadsFit := s.Schedule.Loaded == 0 || s.Holds(room) // the site then stops counting them
	return s.Tie.Leaving && s.Tie.Settled && s.floors.overdrawn == 0 && s.DistrustFits(room) && loadsFit
}
