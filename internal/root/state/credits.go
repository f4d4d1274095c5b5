package state

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A hall pays for its loads out of its base and its loan, but for its credit: the room that the site has made for them.
// A credit has no expiry, so it changes as a floor does. For a load that goes from 0 to 2 MW and back:
//
//	                                      the site counts  Held  Published  the hall pays
//	the hall saves the reading            0                0     0          2 MW
//	the site hears of it, and cuts loans  2 MW             0     0          2 MW
//	the sensors show those cuts           2 MW             2 MW  2 MW       2 MW
//	the hall saves its credit             2 MW             2 MW  2 MW       0
//	the site hears that the load is gone  2 MW             2 MW  0          0
//	the hall says that it has saved that  0                0     0          0
//
// So whichever message is lost, and whoever leads next, no watt is spent twice.

// LoadCredit is a site's record of one hall's credit.
type LoadCredit struct {
	Published wire.Credit
	Held      power.Watts // the most that the hall may be counting on

	// Paid is the part of the loads that the hall pays for, and that the site therefore does not count. It has room now but not under a later
	// limit or fallback, or else it has none and the hall has said that its nodes have made some.
	Paid power.Watts `cbor:",omitempty"`
}

// CreditUpdate is what a site's leader wants of a credit.
type CreditUpdate struct {
	Watts power.Watts `cbor:",omitempty"` // a raise is made only as far as there is room
	Held  power.Watts `cbor:",omitempty"` // by the hall's word
	Paid  power.Watts `cbor:",omitempty"`
}

// CreditOf returns a site's record of a hall's credit. Its version is zero while a site that was upgraded has yet to publish one.
func (s *State) CreditOf(hall string) LoadCredit {
	l, found := s.Schedule.Load(hallLoadPrefix + hall)
	switch {
	case s.Format() < Format7:
	case !found:
		l.Credit.Published.Version = s.FenceAt(1)
	case !l.Credit.Published.IsKept(): // the hall may still go by the site's last word
		l.Credit.Held = l.WhenSilent()
	}
	return l.Credit
}

// IsOutdated reports whether a credit must be published anew, since the hall may have a later version that a recovery has lost.
func (s *State) IsOutdated(c LoadCredit) bool {
	version := c.Published.Version
	return s.Format() >= Format7 && (version.Revision == 0 || version.Epoch != s.Epoch)
}

// RoomForCredits returns by how much a site's credits may rise now: what no load, base, loan or other credit has.
func (s *State) RoomForCredits() power.Watts {
	switch {
	case s.frozen():
		return 0
	case s.Schedule.MeterSeesHalls():
		return power.Max
	case !s.keepsPromises(): // or a hall would call its load enforced in a later limit's room
		return 0
	}
	draw := s.mayDraw(s.capBudget())
	room := s.RoomForHallsLoads(Now) - max(draw.Now-draw.OnceRaised, 0)
	for i := range s.Schedule.Loads {
		room -= s.Schedule.Loads[i].Credit.Held
	}
	return max(room, 0)
}

// RoomForHallsLoads returns what a site's own loads and its bases leave, with its sign.
func (s *State) RoomForHallsLoads(when Outlook) power.Watts {
	room := s.CapRoom(when)
	for l := range s.Schedule.Counted() {
		if _, isSum := l.Hall(); isSum {
			room.Loads -= s.Schedule.takes(l, when)
		}
	}
	return room.Beside(s.mayDraw(s.capBudget()).OnceRaised)
}

// creditAfter takes the record from before an update.
func (s *State) creditAfter(c LoadCredit, u CreditUpdate) LoadCredit {
	watts := u.Watts
	if watts > c.Published.Watts {
		watts = min(watts, c.Held+s.RoomForCredits())
	}
	if watts != c.Published.Watts || s.IsOutdated(c) {
		c.Published = wire.Credit{Watts: watts, Version: s.FenceAt(s.Revision)}
	}
	if max(u.Held, watts) < c.Held { // the hall may have cut its nodes for that, which its sensors must show
		s.proofs.lastFall = s.Revision
	}
	c.Held, c.Paid = max(u.Held, watts), u.Paid
	return c
}

// Credit returns a hall's. A site or a hall of 0.6.0 keeps none on record, and the site's last word then stands for it.
func (m *Machine) Credit() power.Watts {
	switch t := m.Tie; {
	case t == nil || t.Told == nil:
		return 0
	case t.Credit.IsKept():
		return t.Credit.Watts
	case t.Told.Unfit > 0:
		return max(min(t.Told.Counts, m.Schedule.Loaded-t.Told.Unfit), 0)
	default:
		return t.Told.Counts
	}
}

// Uncredited returns the part of a hall's loads that comes off its own nodes.
func (m *Machine) Uncredited() power.Watts { return max(m.Schedule.Loaded-m.Credit(), 0) }

// CanPay returns how much of its loads a hall has room for, with those watts held and that loan. A load has no
// expiry, so it must also fit the base once the loan is gone.
func (s *State) CanPay(held, loan power.Watts) power.Watts {
	draw, base := s.mayDraw(budget{floorSums: s.floors, held: held}), s.Tie.Base.Watts
	return max(min(base-draw.AfterCuts, base+loan-draw.Now), 0)
}

// awaitRoomAtSite follows a hall's reading, and takes the loads from before it. It is not enforced until the site's feed has room for it too.
func (s *State) awaitRoomAtSite(before power.Watts) {
	waits := s.Bound() && s.Tie.Told != nil && s.Schedule.Loaded > before
	if s.Format() >= Format7 {
		waits = s.Bound() && s.Uncredited() > 0
	}
	if waits {
		tie := *s.Tie
		tie.LoadsRose = s.Revision
		s.Tie = &tie
	}
}

// awaitFallbacks follows a change of a hall's loads, and takes their sum at the fallbacks from before it. No credit covers a fallback
// before it counts. So unless the base can pay it, a higher one waits for the site's word that it has taken no later limit's room.
func (s *State) awaitFallbacks(before power.Watts) {
	if !s.Bound() || s.Format() < Format7 {
		return
	}
	tie, loads := *s.Tie, s.Schedule.LoadsForSite()
	rose := loads.WhenSilent > before
	if !rose && !s.FallbacksAwaitSite() {
		return
	}
	left := s.AboveFloors(tie.Base.Watts) + s.Credit() - loads.WhenSilent
	switch {
	case loads.WhenSilent == loads.Metered && (loads.WhenSilent < before || !s.FallbacksAwaitSite()), // there is none, and no reading has overtaken one
		loads.WhenSilent <= s.Credit(), left >= 0 && left >= s.prospects().keptAboveFloors(nil):
		tie.FallbacksRose = 0
	case rose:
		tie.FallbacksRose = s.Revision
	}
	s.Tie = &tie
}

// FallbacksAwaitSite reports whether a hall waits for that word.
func (s *State) FallbacksAwaitSite() bool {
	return s.Bound() && !s.Tie.Parted && s.Tie.FallbacksRose > s.Tie.RoomMade
}

// HasTakenIn reports whether a site counts a hall's fallbacks, and has made room for them under its later limits.
func (s *State) HasTakenIn(hall string, loads wire.Loads) bool {
	return !s.frozen() && s.Schedule.LoadsOf(hall).WhenSilent >= loads.WhenSilent && !s.AwaitsPromises()
}

// AwaitsRoomAtSite reports whether the readings after the tie's RoomMade wait for a credit, for the hall's own cuts, or for that word.
func (s *State) AwaitsRoomAtSite() bool {
	return s.Bound() && !s.Tie.Parted && max(s.Tie.LoadsRose, s.Tie.FallbacksRose) > s.Tie.RoomMade
}
