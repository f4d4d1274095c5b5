package root

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// A site's leader logs what its halls say of their loads, and decides what each is credited with. state/credits.go keeps that safe.

// changedHallLoads returns what a site's next entry should say of its halls' own loads.
func (l *leader) changedHallLoads(now clock.Time) (changed []state.HallLoads) {
	if !l.state.IsSite || l.state.Format() < state.Format6 {
		return nil
	}
	s := l.state
	for i := range s.Schedule.Loads {
		if hall, isSum := s.Schedule.Loads[i].Hall(); isSum && l.byName[hall] == nil {
			changed = append(changed, state.HallLoads{Hall: hall})
		}
	}
	var atWorst, atPresent *creditDivision
	var allOwed power.Watts
	room := s.RoomForCredits()
	for _, e := range l.enclaves {
		saved, credit := s.Schedule.LoadsOf(e.Name), s.CreditOf(e.Name)
		next := state.HallLoads{Hall: e.Name, Loads: e.loads(now)}
		if s.Format() >= state.Format7 && !e.Hall.Outside() {
			if atWorst == nil && next.WhenSilent > 0 {
				atWorst, atPresent = l.divideCredits(now, countedLoads, state.Worst), l.divideCredits(now, countedLoads, state.Now)
				for _, other := range l.enclaves {
					allOwed += atWorst.owed(other)
				}
			}
			var due, fitsNow, owed power.Watts
			if atWorst != nil {
				due, fitsNow, owed = atWorst.due(e), atPresent.due(e), atWorst.owed(e)
			}
			next.Credit = e.nextCredit(now, credit, due, min(owed+max(room-allOwed, 0), room))
			if e.tenure.ping.KeepsCredit && e.whole().use.Stuck <= e.Held { // or its silent nodes have what it would pay
				next.Credit.Paid = max(fitsNow-due, 0)
			}
			next.Credit.Paid = max(next.Credit.Paid, min(e.hasPaid(credit), next.Counted-due))
		}
		if next.Loads != saved || next.Credit != (state.CreditUpdate{Watts: credit.Published.Watts, Held: credit.Held, Paid: credit.Paid}) || s.IsOutdated(credit) {
			changed = append(changed, next)
		}
	}
	return changed
}

// loads returns what a hall's loads must count for.
func (e *enclave) loads(now clock.Time) wire.Loads {
	if e.Hall.Outside() { // its own cap holds its nodes and its loads within its base
		return wire.Loads{}
	}
	loads := e.tenure.ping.Loads
	if e.tenure.ping.Serial == 0 {
		loads = e.leader.state.Schedule.LoadsOf(e.Name)
	}
	if loads.Margin = min(loads.Margin, loads.Metered); e.leader.state.Format() < state.Format7 {
		loads.Margin = 0
	}
	if e.sendsNoPings(now) {
		loads.WhenSilent = max(loads.WhenSilent, e.tenure.rival.loads.WhenSilent) // a restore speaks for the hall only once it is confirmed
		loads.Counted = loads.WhenSilent
	}
	return loads
}

// hasPaid returns how much of its loads a hall says that it has taken off its own nodes. An older summary may not say that those cuts are unproven.
func (e *enclave) hasPaid(c state.LoadCredit) power.Watts {
	ping := &e.tenure.ping
	switch paid := max(ping.Loads.Counted-ping.Unpaid, 0); {
	case !ping.KeepsCredit:
		return 0
	case e.tenure.summary.Roster < ping.Revision:
		return min(paid, c.Paid)
	default:
		return paid
	}
}

// sendsNoPings reports whether a hall's loads may have gone to their fallbacks unheard. A hall applies one 10 s ahead, which leaves time for this wait and for a lowering.
func (e *enclave) sendsNoPings(now clock.Time) bool {
	return now.Sub(max(e.tenure.pinged, e.tenure.offered, e.leader.elected)) > offers.GiveUpAfter
}

// unpayable returns how much of some loads would not fit a hall's base, with all its nodes at their floors.
func (e *enclave) unpayable(loads power.Watts) power.Watts {
	h := e.Hall
	return max(loads-max(min(h.Base, h.Reserved)-h.Terms.Floors-h.Terms.Untested, 0), 0)
}

func countedLoads(l wire.Loads) power.Watts { return l.Counted }
func silentLoads(l wire.Loads) power.Watts  { return l.WhenSilent }

// creditClaim is a claim on the room above the bases, in the order in which its parts are met.
type creditClaim struct {
	kept   power.Watts // the hall is out of reach, so its credit cannot be lowered
	needed power.Watts // its own nodes cannot give that
	rest   power.Watts
}

// claimCredit returns the hall's claim for loads of some size.
func (e *enclave) claimCredit(now clock.Time, size power.Watts) creditClaim {
	needed := e.unpayable(size)
	if e.sendsNoPings(now) || e.tenure.hall.Alone {
		kept := e.leader.state.CreditOf(e.Name).Held
		return creditClaim{kept: kept, needed: max(needed-kept, 0)}
	}
	return creditClaim{needed: needed, rest: size - needed}
}

// creditDivision says how the room above the bases goes to the halls' loads of some size.
type creditDivision struct {
	now     clock.Time
	size    func(wire.Loads) power.Watts
	metered bool        // the site's own meter sees the loads, so they need no room
	claimed creditClaim // by all halls
	left    creditClaim // for each part, once those before it have been met
}

// divideCredits credits what a hall can pay itself only as far as that fits with an outlook.
// A credit goes by the worst, since the hall may be cut off when a later limit or a fallback comes.
func (l *leader) divideCredits(now clock.Time, size func(wire.Loads) power.Watts, when state.Outlook) *creditDivision {
	s := l.state
	d := &creditDivision{now: now, size: size, metered: s.Schedule.MeterSeesHalls()}
	if d.metered {
		return d
	}
	for _, e := range l.enclaves {
		c := e.claimCredit(now, size(e.loads(now)))
		d.claimed = creditClaim{d.claimed.kept + c.kept, d.claimed.needed + c.needed, d.claimed.rest + c.rest}
	}
	taken := l.books.Cap().Stuck.Sum() + d.claimed.kept
	d.left.needed = max(s.RoomForHallsLoads(state.Now)-taken, 0)
	d.left.rest = max(s.RoomForHallsLoads(when)-taken-d.claimed.needed, 0)
	return d
}

// due returns a hall's credit.
func (d *creditDivision) due(e *enclave) power.Watts {
	loads := e.loads(d.now)
	if d.metered {
		return loads.WhenSilent
	}
	c := e.claimCredit(d.now, d.size(loads))
	return min(c.kept+inProportion(c.needed, d.claimed.needed, d.left.needed)+inProportion(c.rest, d.claimed.rest, d.left.rest), d.size(loads))
}

// owed returns what a hall's credit lacks for loads that its own nodes cannot pay. Room that comes free goes to that first.
func (d *creditDivision) owed(e *enclave) power.Watts {
	return max(min(d.due(e), e.unpayable(d.size(e.loads(d.now))))-e.leader.state.CreditOf(e.Name).Held, 0)
}

// inProportion returns what one claim gets, when all together ask for sum.
func inProportion(claim, sum, room power.Watts) power.Watts {
	if sum <= room {
		return claim
	}
	return power.Watts(float64(claim) * float64(room) / float64(sum))
}

// creditRaise is one that has room in the ledger, and waits for the sensors to show the cuts that made it.
type creditRaise struct {
	watts power.Watts
	fall  uint64 // the site's revision that they must confirm

	revision uint64 // the hall's, in place of the watts; see provenRoom
}

// nextCredit moves a hall's credit towards what is due, as far as the room for credits allows.
func (e *enclave) nextCredit(now clock.Time, c state.LoadCredit, due, room power.Watts) state.CreditUpdate {
	s, ping, raise := e.leader.state, &e.tenure.ping, &e.tenure.raise
	next := state.CreditUpdate{Watts: c.Published.Watts, Held: c.Held}
	acknowledged, unpaid := ping.Credit.Version == c.Published.Version, ping.Unpaid
	if ping.Serial != 0 && !ping.KeepsCredit {
		acknowledged, unpaid = e.inferAcknowledgement(now, c.Published)
	}
	acknowledged = acknowledged && c.Published.IsKept()
	switch {
	case !acknowledged: // which is news only after a recovery or an upgrade
		next.Held = max(c.Held, ping.Credit.Watts)
	case e.tenure.summary.Roster >= ping.Revision: // an older summary may not say that the hall's cuts are unproven
		next.Held = min(c.Held, max(unpaid, next.Watts))
	}
	fits := min(due, max(c.Held+room, next.Watts))
	switch {
	case !c.Published.IsKept(): // the hall has been going by what was due
		next.Watts = fits
	case fits <= next.Watts:
		if *raise = (creditRaise{}); acknowledged { // or one that keeps falling would never be freed
			next.Watts = fits
		}
	default:
		if raise.watts == 0 {
			*raise = creditRaise{watts: fits, fall: s.LastFall()}
		}
		if s.Confirmed() >= raise.fall {
			next.Watts, *raise = max(min(raise.watts, fits), next.Watts), creditRaise{}
		}
	}
	return next
}

// toldCredit is one that a hall of 0.6.0 has been told of since some time, with no break in the link.
type toldCredit struct {
	wire.Credit
	since clock.Time
}

// inferAcknowledgement is for a hall that sends none. It has the credit once it has gone on borrowing for longer than it would without the site's answers.
func (e *enclave) inferAcknowledgement(now clock.Time, credit wire.Credit) (acknowledged bool, unpaid power.Watts) {
	t := &e.tenure
	if t.told.Credit != credit || t.hall.Alone || t.unanswered || !e.heardLately(now) {
		t.told = toldCredit{credit, now}
	}
	unused := max(e.Hall.Floors()+e.Offer-t.summary.Totals.Setting, 0)
	return now.Sub(t.told.since) > offers.GiveUpAfter, max(t.ping.Loads.Counted-unused, 0)
}

// tellOfLoads completes the answer to a ping of the hall.
func (e *enclave) tellOfLoads(now clock.Time, ping *wire.HallPing, told *wire.CeilingForHall) {
	l, s := e.leader, e.leader.state
	credit, counted := s.CreditOf(e.Name).Published, ping.Loads.Counted
	var due power.Watts
	if ping.Loads.WhenSilent > 0 {
		due = l.divideCredits(now, countedLoads, state.Worst).due(e)
	}
	if e.unpayable(ping.Loads.WhenSilent) > 0 && !s.Schedule.MeterSeesHalls() && !e.Hall.Outside() {
		told.Lowering = uint32(math.Ceil(s.LoweringTime(s.Slowest().Write).Seconds()))
	}
	takenIn := e.Hall.Outside() || s.HasTakenIn(e.Name, ping.Loads)
	if credit.IsKept() && ping.KeepsCredit {
		if takenIn {
			told.RoomMade = ping.Revision
		}
		if told.Credit, told.Unfit = credit, max(counted-due, 0); ping.Loads.WhenSilent > 0 {
			told.Counts = l.divideCredits(now, silentLoads, state.Worst).due(e)
		}
		return
	}
	// One side still follows the rules of 0.6.0, so the hall takes this word for its credit.
	if !credit.IsKept() {
		credit.Watts = due
	}
	told.Counts, told.Unfit = credit.Watts, max(counted-credit.Watts, 0)
	switch suffices := credit.Watts >= e.unpayable(counted); {
	case e.Hall.Outside() || credit.IsKept() && suffices && (takenIn || ping.Loads.WhenSilent == ping.Loads.Metered):
		told.RoomMade = ping.Revision
	case !credit.IsKept() && ping.Leader == e.Manager:
		told.RoomMade = e.provenRoom(ping, suffices)
	}
}

// provenRoom returns the RoomMade of a site that keeps no credits yet, or 0. Like the raise of a credit, that waits for the sensors.
func (e *enclave) provenRoom(ping *wire.HallPing, suffices bool) (revision uint64) {
	s, raise := e.leader.state, &e.tenure.raise
	if raise.revision == 0 && suffices && s.Schedule.LoadsOf(e.Name).Counted >= ping.Loads.Counted && s.Holds(max(s.Ceiling(), s.Floors())) {
		*raise = creditRaise{fall: s.LastFall(), revision: ping.Revision}
	}
	if s.Confirmed() >= raise.fall && s.Holds(max(s.Ceiling(), s.Floors())) {
		revision, *raise = raise.revision, creditRaise{}
	}
	return revision
}
