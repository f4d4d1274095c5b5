package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// changedHallLoads returns what a site's next entry should say of its halls' own loads.
func (l *leader) changedHallLoads(now clock.Time) (changed []state.HallLoads) {
	if !l.state.IsSite || l.state.Format() < state.Format6 {
		return nil
	}
	sc := &l.state.Schedule
	for _, load := range sc.Loads {
		if hall, isSum := load.Hall(); isSum && l.byName[hall] == nil {
			changed = append(changed, state.HallLoads{Hall: hall})
		}
	}
	for _, e := range l.enclaves {
		saved := sc.LoadsOf(e.Name)
		if loads := e.loads(now, saved); loads != saved {
			changed = append(changed, state.HallLoads{Hall: e.Name, Loads: loads})
		}
	}
	return changed
}

// loads returns what a hall's loads must count for.
func (e *enclave) loads(now clock.Time, saved wire.Loads) wire.Loads {
	if e.Hall.Outside() { // its own cap holds its nodes and its loads within its base
		return wire.Loads{}
	}
	loads := saved
	if e.tenure.ping.Serial != 0 {
		loads = e.tenure.ping.Loads
	}
	// A hall applies a fallback 10 s ahead, which leaves time for this wait and for a lowering.
	if now.Sub(max(e.tenure.pinged, e.tenure.offered, e.leader.elected)) > offers.GiveUpAfter {
		loads.Counted = loads.WhenSilent
	}
	return loads
}

// roomForLoads follows one ping's loads at a time, until they are saved, the site's ledger fits them, and the sensors agree.
type roomForLoads struct {
	made uint64 // the hall's revision in the last ping that got that far

	revision uint64      // the hall's, in the ping that is followed; 0 for none
	loads    power.Watts // in that ping
	saved    bool
	ceiling  power.Watts // the site's, once they were saved
	fits     bool
	fall     uint64 // the site's revision that the sensors must confirm, once the ledger fits
}

// followRoom returns the hall's revision up to which the site has made room for its loads. The hall finds room for unfit itself.
func (e *enclave) followRoom(unfit power.Watts) uint64 {
	s, ping, r := e.leader.state, &e.tenure.ping, &e.tenure.room
	if e.Hall.Outside() || s.Format() < state.Format6 { // the site does not count them
		return ping.Revision
	}
	if r.revision == 0 {
		r.revision, r.loads = ping.Revision, ping.Loads.Counted
	}
	if !r.saved && s.Schedule.LoadsOf(e.Name).Counted >= min(r.loads, ping.Loads.Counted) {
		r.saved, r.ceiling = true, s.Ceiling()
	}
	if r.saved && !r.fits && s.Holds(max(r.ceiling, s.Ceiling()+unfit)) {
		r.fits, r.fall = true, s.LastFall()
	}
	if r.fits && s.Confirmed() >= r.fall {
		*r = roomForLoads{made: r.revision}
	}
	return r.made
}

// roomMade returns the revision up to which there is room for the hall's loads, if the log waits for that word, or else 0.
func (b *borrower) roomMade() uint64 {
	s, made := b.leader.state, b.siteMade
	if !s.AwaitsRoomAtSite() {
		return 0
	}
	b.followWord()
	alone := b.loan.Stage() == offers.Alone
	if alone { // it takes what the site does not count off its own nodes
		made = s.Revision
	}
	if made <= s.Tie.RoomMade || (alone || b.word.Unfit > 0) && !b.loan.Fits() {
		return 0
	}
	return made
}
