package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A cluster that is a hall has a base, which is committed here, and a loan, which only its leader's books know. The state keeps
// the floors within the base. Package offers keeps the leases within what the base has to spare, and the loan.
//
//	no Tie ── join ──▶ joining ── the site names a base ──▶ member ── leave ──▶ Leaving ── the site has heard that ──▶ no Tie
//
// joining.go and leaving.go have the two requests, and halls.go has the site's side.

// Tie is a hall's tie to its site. It is replaced whole, so a reader may keep it.
type Tie struct {
	Ticket
	Listed  wire.RootsVersion // of the ticket's Roots, once the site has changed them
	Joined  uint64            // revision
	Holder  uint32            // tells this cluster from any other that is given the same ticket
	Joining bool              // the site has yet to name a base, and the cluster's own cap is all that holds it
	Leaving bool              // it borrows nothing more
	Parted  bool              `cbor:",omitempty"` // it has left, and only tells the site when no node is watched any more

	Base    wire.Base
	Former  power.Watts `cbor:",omitempty"` // the base before a recovery
	Awaited wire.Base   `cbor:",omitzero"`  // the first base, while the hall is Joining and borrows before it takes that
	Settled bool        // as in wire.HallTerms
	New     bool        `cbor:",omitempty"` // it has never been Settled, so its nodes may have what its own cap gave them
	Found   bool        `cbor:",omitempty"` // it has found floors since it was last Settled, for which the site may hold nothing

	// The site frees a silent hall's loan after Known. No node that lingers for longer may get a borrowed watt.
	Linger   wire.Linger // what the site is being told
	Declared uint64      // revision that set Linger, or that joined again
	Known    wire.Linger // the least that the site may have on record

	Unanswered bool `cbor:",omitempty"` // it has joined again, and the site has yet to echo Declared

	Told *wire.SiteWord `cbor:",omitempty" format:"6"` // the last; nil until the site has been heard

	Credit wire.Credit `cbor:",omitzero" format:"7"` // see credits.go

	LoadsRose uint64 `cbor:",omitempty" format:"6"` // the revision of the last reading that passed the hall's credit
	RoomMade  uint64 `cbor:",omitempty" format:"6"` // the site's feed has room for the loads up to this revision

	FallbacksRose uint64 `cbor:",omitempty" format:"7"` // the revision of the last fallback that the base cannot pay

	Outgrown []uint32 `cbor:",omitempty" format:"7"` // the Digests of the last keys that spares have replaced

	LastWord wire.HallTerms `cbor:",omitzero"` // in a FormerTie: the terms with which it left, if the site has heard that
}

// TieUpdate is what a hall's leader has to commit about its site.
type TieUpdate struct {
	Joined  uint64         // the Tie that this is about
	Base    wire.Base      `cbor:",omitzero"`             // as in the site's offer
	Awaited wire.Base      `cbor:",omitzero" format:"5"`  // that base, if the hall is not to take it yet
	Heard   uint64         `cbor:",omitempty"`            // that offer's Declared
	Left    bool           `cbor:",omitempty"`            // as in that offer
	Parted  bool           `cbor:",omitempty" format:"5"` // in the place of Left, if the site has watched nodes on record
	Linger  *wire.Linger   `cbor:",omitempty"`            // that of the hall's nodes, if it has changed
	Fit     *power.Watts   `cbor:",omitempty"`            // all leases fit the loan and the base, which leaves this much AboveFloors
	Roots   *wire.RootList `cbor:",omitempty"`            // the site's, if they have changed
	Told    *wire.SiteWord `cbor:",omitempty" format:"6"` // likewise

	RoomMade uint64 `cbor:",omitempty" format:"6"` // as in the Tie, if that waits for it

	Credit wire.Credit `cbor:",omitzero" format:"7"` // the site's, if it is newer
}

// LastBase returns the last base that the hall knows of, which a recovery may have outdated, or 0.
func (t *Tie) LastBase() power.Watts { return cmp.Or(t.Base.Watts, t.Awaited.Watts, t.Former) }

// awaitTie makes a joining or a leaving pending. One that repeats those of its kind undoes none of them.
func (s *State) awaitTie(kind Kind, repeats bool) {
	keeps := repeats && !s.pendingIsFull() && s.Format() >= Format5
	s.markReplaced(func(p Pending) bool { return (p.Kind == JoinSite || p.Kind == LeaveSite) && (p.Kind != kind || !keeps) })
	s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: kind})
}

// awaitsSite reports whether p is a joining or a leaving that is not over.
func (s *State) awaitsSite(p Pending) bool {
	if p.Kind == JoinSite {
		return !s.Tie.Settled || s.FallbacksAwaitSite() || s.Format() >= Format5 && (s.Tie.Unanswered || !s.floorsFitBase() || s.floors.overdrawn > 0)
	}
	return p.Kind == LeaveSite && s.Tie != nil && !s.Tie.Parted
}

// Bound reports whether the cluster keeps to a base and a loan.
func (m *Machine) Bound() bool { return m.Tie != nil && !m.Tie.Joining }

// Spare returns what may be leased out with no loan, as far as the base goes. Headroom bounds the leases too.
func (s *State) Spare() power.Watts {
	if !s.Bound() {
		return power.Max
	}
	return s.SpareOf(s.Tie.Base.Watts)
}

// SpareOf returns what a base would leave above the floors, and the loads that the hall pays for.
func (s *State) SpareOf(base power.Watts) power.Watts {
	return max(s.AboveFloors(base)-s.Uncredited(), 0)
}

// AboveFloors is SpareOf before any load is paid for, so no reading changes it.
func (s *State) AboveFloors(base power.Watts) power.Watts { return s.roomBeside(base, s.floors) }

// PaidFromLoan returns what a hall's uncredited loads take beyond its base.
func (s *State) PaidFromLoan() power.Watts {
	if !s.Bound() {
		return 0
	}
	return max(s.Uncredited()-s.AboveFloors(s.Tie.Base.Watts), 0)
}

// FitWord returns the value for a TieUpdate's Fit. Floors rise only on a word that is lower by the Watts of the LentRaises.
func (s *State) FitWord() power.Watts {
	if !s.Bound() {
		return power.Max
	}
	return s.AboveFloors(s.Tie.Base.Watts)
}

// LentRaises are waiting floors for which a hall's base keeps no watts, as those are needed for the test of a quarantine.
type LentRaises struct {
	Watts power.Watts
	Loan  power.Watts // with which the hall has room for both
}

// LentRaises returns the hall's. Loan is also set if only the quarantine needs one.
func (s *State) LentRaises() LentRaises {
	if !s.Bound() || !s.FloorsWait() || !s.floors.distrusts() || s.Format() < Format7 {
		return LentRaises{}
	}
	base, sound := s.Tie.Base.Watts, s.floors
	sound.untested = 0
	return LentRaises{
		Watts: s.AboveFloors(base) - s.roomBeside(base, sound),
		Loan:  max(-s.baseRoom(Now).Beside(s.mayDraw(budget{floorSums: s.floors}).OnceRaised), 0),
	}
}

// Terms returns what the site must know of a hall, but for whether it has left.
func (s *State) Terms() wire.HallTerms {
	t, f := s.Tie, s.floors
	f.watched = max(f.watched, f.wasWatched)       // a node counts as capped only once its sensor shows that
	if (t.Leaving || t.Parted) && f.watched == 0 { // the hall's last word must still hold when those come on
		for _, n := range s.off {
			if n.Sheet.Mode == datasheet.Watch {
				f.watched++
			}
		}
	}
	if s.LevelsWithinBase() {
		f.needed = t.LastBase()
	}

	// The site keeps the last word for good, so an overdraw or a guessed floor would never end there.
	if t.Parted {
		if s.Format() >= Format6 && !s.DistrustFits(s.partingCap()) {
			f.watched = max(f.watched, 1)
		}
		f.watched, f.aside, f.untested, f.overdrawn = max(f.watched, f.overdrawn), 0, 0, 0
		if f.needed > max(t.LastBase(), f.lasting()) {
			f.watched = max(f.watched, 1)
		}
	}
	terms := wire.HallTerms{
		Base: t.Base, Settled: t.Settled, Linger: t.Linger, Declared: t.Declared, KnowsBase: t.Awaited.Watts != 0,
		Floors: f.needed + f.aside, Aside: f.aside, Untested: f.untested, Capacity: f.capacity, Overdrawn: uint32(f.overdrawn), Watched: uint32(f.watched),
	}
	if t.New {
		terms.Joining = min(max(s.Cap, s.capBudget().committed()), f.capacity)
	} else if t.Found {
		terms.Joining = min(s.capBudget().committed(), f.capacity)
	}
	if terms.Joining != 0 && terms.Untested != 0 {
		terms.Joining, terms.Untested = max(terms.Joining, terms.Floors+terms.Untested), 0
	}
	return terms
}

// LevelsWithinBase reports whether a hall's old and new floors pass its base only together. They never are together: see baseHasRoom.
func (s *State) LevelsWithinBase() bool {
	if s.Format() < Format5 || s.Tie == nil || s.floors.aside+s.floors.untested > 0 { // those are counted from the new floors
		return false
	}
	base := s.Tie.LastBase()
	raisesWait := s.Bound() && !s.Tie.Parted && s.Tie.Base.Watts == base || s.Tie.Parted && s.Cap <= base
	return raisesWait && s.floors.needed > base && s.floors.staged() <= base
}

// AwaitsFit reports whether something waits for the leader's word that the leases fit the base and the loan.
func (s *State) AwaitsFit() bool {
	return s.Tie.Base.Watts != 0 && (!s.Tie.Settled || s.FloorsWait())
}

// FloorsWait reports whether some floor waits for its turn to rise.
func (s *State) FloorsWait() bool { return len(s.turns) > 0 }

// floorsFitBase reports whether all floors, reserved or asked for, need no loan. A floor has no expiry, so it cannot be borrowed.
func (s *State) floorsFitBase() bool {
	return !s.Bound() || s.floorsFit(budget{limit: s.baseRoom(Now).Beside(0), floorSums: s.floors}.withoutQuarantine())
}

// baseRoom is BaseRoom by the rules of the log's format.
func (s *State) baseRoom(when Outlook) Room {
	if s.Format() < Format7 {
		return Room{Limit: s.Tie.Base.Watts}
	}
	return s.BaseRoom(when)
}

// baseHasRoom reports whether the entry being applied may reserve floors, as far as the site goes.
func (s *State) baseHasRoom() bool { return !s.Bound() || s.raisesFit && s.floorsFitBase() }

// checkBaseGrowth refuses a request that makes a hall's floors need more than its base.
func (s *State) checkBaseGrowth(r rise) *Refusal {
	if !s.Bound() || s.Tie.Base.Watts == 0 { // after a recovery, floors wait until the site has named the base
		return nil
	}
	room := s.baseRoom(Worst)
	switch need := s.unmetNeed(budget{limit: room.Beside(0), floorSums: s.floors}, r); {
	case need == 0:
		return nil
	case room.Loads > 0:
		return refuse(UnderFloors, "this hall's base of %v does not fit floors of %v and the %v of its loads for which the site has no room; "+
			"raise the site's cap, or lower another hall's base", room.Limit, need, room.Loads)
	default:
		return refuse(UnderFloors, "this hall's base of %v does not fit the floors; they need a base of %v, which `wattlease hall base` sets at the site", room.Limit, need)
	}
}

// After returns the tie once an update has been applied at that revision, but for its Fit and its Left.
func (t Tie) After(u *TieUpdate, revision uint64) Tie {
	if t.Joining && u.Awaited.Watts != 0 {
		t.Awaited = u.Awaited
	}
	if t.Base.Version.Less(u.Base.Version) {
		t.Base, t.Awaited, t.Joining, t.Settled = u.Base, wire.Base{}, false, false
	}
	if u.Roots != nil {
		t.Listed, t.Roots = u.Roots.RootsVersion, slices.DeleteFunc(slices.Clone(u.Roots.Addresses[:]), func(a string) bool { return a == "" })
	}
	t.Told, t.RoomMade = cmp.Or(u.Told, t.Told), max(t.RoomMade, u.RoomMade)
	if t.Credit.Version.Less(u.Credit.Version) {
		t.Credit = u.Credit
	}
	if u.Heard == t.Declared {
		t.Known, t.Unanswered = t.Linger, false
	}
	if u.Linger != nil {
		t.Linger, t.Declared = *u.Linger, revision
		t.Known = t.Known.Least(t.Linger)
	}
	return t
}

// updateTie ends a leader's entry, since the rest of it may change the floors.
func (s *State) updateTie(u *TieUpdate) {
	if u == nil || s.Tie == nil || u.Joined != s.Tie.Joined {
		return
	}
	tie, wasJoining := s.Tie.After(u, s.Revision), s.Tie.Joining
	s.Tie = &tie
	s.leasesFit = u.Fit != nil && *u.Fit <= s.FitWord()
	s.raisesFit = s.leasesFit && *u.Fit <= s.FitWord()-s.LentRaises().Watts
	tie.Settled, tie.Parted = tie.Settled || s.leasesFit, tie.Parted || u.Parted && tie.Settled
	tie.New, tie.Found = tie.New && !tie.Settled, tie.Found && !tie.Settled
	if u.Left && tie.Leaving && (tie.Settled || s.Format() < Format5) {
		s.endTieWithLastWord()
	}
	if wasJoining {
		s.awaitFallbacks(0)
	}
}

// followTie takes the floors from before this entry, and comes before any is reserved that has waited for room. So a
// rise is of floors that were found. Nobody has been cut for those, and nodes with holds may never be.
func (s *State) followTie(reservedBefore power.Watts) {
	s.keepCapWithinBase()
	if s.HasParted() && s.Cap > s.partingCap() {
		s.endTie()
	}
	if s.Bound() && s.Tie.Base.Watts != 0 && s.Floors() > reservedBefore && !s.leasesFit && s.Format() >= Format5 {
		tie := *s.Tie
		tie.Settled, tie.Found, s.Tie = false, true, &tie
	}
}

// doubted returns a tie after a recovery, which may have lost a lowering of the base. Nothing is leased until the site has named it again.
func (t *Tie) doubted() *Tie {
	if t == nil {
		return nil
	}
	tie := &Tie{Ticket: t.Ticket, Outgrown: t.Outgrown, Joined: t.Joined, Holder: t.Holder, Leaving: t.Leaving, New: t.New, Former: t.LastBase()}
	if t.Parted { // its own cap holds it, so it waits for no site
		tie.Parted, tie.Joining, tie.Settled = true, true, true
	}
	return tie
}
