package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const (
	// rampLead is how much of the ramp the nodes may have in hand, above their wants.
	rampLead = time.Second

	// rampPassing is how much of the ramp may pass in a second from nodes whose demand falls to others.
	// Small jobs end and dip all the time, and would otherwise take the machine down to its floors.
	rampPassing = 5 * time.Second
)

// ramp bounds how fast the machine's draw rises. A node may draw its whole setting at any moment, so it is the
// settings that are bounded, by an allowance for their sum.
//
// The allowance rises at the rate, towards what the nodes want and the limits let them have. It follows that down at
// once, less the watts that are in transit. Who has the watts does not matter to it, so a handover costs nothing.
// While nodes want more than the allowance, a fall does not show in their sum, so managers report each one as well.
type ramp struct {
	allowed float64    // watts above the floors
	raised  clock.Time // until when that has been raised
	binds   bool       // it holds nodes under their wants, and the ceiling would not

	band     band
	passable float64 // watts; see rampPassing

	reach   power.Watts // the most that the next rebalances could share out, if a site lent that much
	shared  power.Watts // what the last rebalance shared out
	falls   recent      // watts that nodes have lost, which may still be held for them
	fellFar bool        // those are more than may pass to other nodes in a second

	transits transits
	inUse    recent // the sums of the settings that may yet be the highest of late, highest first

	inherited wire.Allowance // the last leader's, as far as it is known
	logged    wire.Allowance // the last leader's, in its last entry
	unlogged  bool           // the allowance has counted more than the log says; see rampcounts.go
}

// recent lists amounts of watts that count only for a while.
type recent []timedWatts

type timedWatts struct {
	watts power.Watts
	at    clock.Time
}

func (r *recent) add(now clock.Time, watts power.Watts) {
	if watts > 0 {
		*r = append(*r, timedWatts{watts, now})
	}
}

// sumSince forgets the amounts from before a time, and returns the sum of the others.
func (r *recent) sumSince(since clock.Time) (sum power.Watts) {
	*r = slices.DeleteFunc(*r, func(t timedWatts) bool { return t.at < since })
	for _, t := range *r {
		sum += t.watts
	}
	return sum
}

// lower takes off watts that nodes have stopped drawing.
func (r *ramp) lower(fallen power.Watts) { r.allowed = max(r.allowed-float64(fallen), 0) }

// extend adds watts that nodes were drawing already, and that the allowance did not count.
func (r *ramp) extend(now clock.Time, watts power.Watts) {
	r.allowed += float64(watts)
	r.transits.floors.add(now, watts)
	for i := range r.inUse {
		r.inUse[i].watts += watts
	}
	r.transits.fromHeadroom += max(watts, 0) // an entry may take the allowance before the next rebalance
}

// shed takes in watts that nodes have stopped wanting. Those that may not pass to other nodes come off the ramp.
func (r *ramp) shed(watts power.Watts) {
	if r.band.watts != 0 {
		r.band.shed += watts
		return
	}
	passed := min(float64(watts), r.passable)
	r.passable -= passed
	r.lower(watts - power.Watts(passed))
}

// rampPerNode returns one node's even part of the ramp, rounded up.
func (l *leader) rampPerNode() power.Rate {
	nodes := power.Rate(max(l.state.NodeCount(), 1))
	return (l.state.Schedule.Ramp + nodes - 1) / nodes
}

// allowance returns what the next leader goes on from, as of the offer with that number, or nothing if there is no ramp.
func (l *leader) allowance(seq uint64) wire.Allowance {
	if l.state.Schedule.Ramp == 0 {
		return wire.Allowance{}
	}
	return wire.Allowance{Leader: l.fence.Revision, Seq: seq, Headroom: power.Watts(l.ramp.allowed), InTransit: l.ramp.transits.sum()}
}

// beginRamp goes on from the last leader's offers, until a manager tells of its allowance.
func (l *leader) beginRamp(now clock.Time) {
	var offers power.Watts
	for _, e := range l.enclaves {
		if e.lapsed = e.Counted.Lapsed; e.Counted.Fence == e.Fence {
			e.tenure.summary.OffRamp = e.Counted.OffRamp
		} else {
			e.lapsed += e.Counted.OffRamp
		}
		e.drawn, e.unsure = max(e.Offer-e.Counted.Lapsed-e.Counted.OffRamp, 0), true
		offers += e.drawn
	}
	for _, e := range l.enclaves { // any of them may be the one that wants the watts which no offer has yet
		e.wanted = timedWatts{e.Offer + l.state.Allowance.Headroom - offers, now}
	}
	// Watts that were cut for waiting floors stay in the allowance until managers grant those.
	waiting := max(l.neededFloors()-l.state.Floors(), 0)
	inTransit := l.loggedTransits()
	allowed := max(offers, min(l.state.Allowance.Headroom, offers+waiting+inTransit+l.state.Schedule.Band))
	l.ramp = ramp{
		allowed: float64(allowed), raised: now, transits: transits{neededFloors: l.state.Floors()}, band: band{watts: l.state.Schedule.Band, perNode: l.state.Schedule.Band},
		inherited: wire.Allowance{Headroom: allowed, InTransit: inTransit}, logged: l.state.Allowance,
	}
	l.ramp.transits.unknown.add(now, inTransit)
}

// followRamp takes in a summary before it becomes the tenure's newest.
func (e *enclave) followRamp(now clock.Time, s *wire.Summary) {
	r, last := &e.leader.ramp, &e.tenure.summary
	e.count(s)
	r.transits.leaving += max(s.Leaving-last.Leaving, 0) // or these would hide as many watts whose nodes have just left
	e.drawn = max(s.Drawn, min(e.drawn, s.Drawn+e.unsurveyed(now, s)))
	e.unsure = e.drawn > s.Drawn
	if !e.inheritedUnheard() {
		r.extend(now, s.Uncovered-last.Uncovered)
		e.fall(now, e.notYetLapsed(s.Fallen-last.Fallen))
		r.shed(s.Shed - last.Shed)
		return
	}
	// The sums count from the tenure's start, and an earlier leader has followed them. Followed
	// again, hours of dips would send the whole machine to its floors at each election.
	if r.inherited.Before(s.Allowance) {
		r.inherit(now, s.Allowance)
	}
	uncounted := e.uncounted(s)
	r.extend(now, uncounted.Uncovered)
	e.fall(now, uncounted.Fallen)
}

// notYetLapsed returns the part of a reported fall that is still on the ramp. A successor gives up the watts that a hold
// frees, and cannot know if the root took them off when the enclave had no manager.
func (e *enclave) notYetLapsed(fallen power.Watts) power.Watts {
	if e.lease.Hold() == 0 {
		return fallen
	}
	freed := max(min(fallen, e.lapsed-e.stuck()), 0)
	e.lapsed -= freed
	return fallen - freed
}

// unsurveyed returns the most that a summary's Drawn leaves out, because a successor has yet to hear some of its nodes.
func (e *enclave) unsurveyed(now clock.Time, s *wire.Summary) power.Watts {
	if s.Totals.Answering > 0 && now.Sub(e.tenure.offered) > lease.NodeTerm {
		return 0
	}
	return e.stuck()
}

// inherit takes in an allowance that a manager has had lately. The log's may be newer, if the managers that had that one have died too.
func (r *ramp) inherit(now clock.Time, a wire.Allowance) {
	if !r.logged.Before(a) {
		a = r.logged
	}
	r.allowed = max(r.allowed+float64(a.Headroom-r.inherited.Headroom), 0)
	r.transits.unknown.add(now, a.InTransit-r.inherited.InTransit)
	r.inherited, r.inUse = a, nil
}

// fall takes watts that an enclave's nodes have lost off the ramp. It takes no more than the enclave and its leaving nodes hold, because
// the root and a manager may each tell of the same fall. Its offer is no bound, as that may have been cut for another enclave's fall.
func (e *enclave) fall(now clock.Time, watts power.Watts) {
	watts = min(watts, max(e.whole().Held()-e.lapsed, 0)+e.tenure.summary.Leaving)
	if r := &e.leader.ramp; watts > 0 {
		e.kept = e.lease.Kept()
		r.lower(min(watts, max(power.Watts(r.allowed)-e.leader.keptDraw(), 0)))
		r.falls.add(now, watts)
	}
}

// keptDraw returns the watts that nodes go on drawing with no lease. No fall can take those off the ramp.
func (l *leader) keptDraw() (sum power.Watts) {
	for _, e := range l.enclaves {
		sum += min(e.drawn, e.kept)
	}
	return sum
}

// lapse takes an enclave off the ramp once its lease has run out, but for what its nodes keep.
func (e *enclave) lapse(now clock.Time) {
	kept := e.lease.Kept()
	e.fall(now, e.whole().Offer()-kept)
	e.lapsed, e.drawn = e.whole().Held()-kept, min(e.drawn, kept)
}

// keepOffRamp is for an enclave that falls silent, or gets a new manager, while watts that its nodes have lost are being cut. Those have
// left the ramp already. If they counted again for being out of reach, other enclaves would be cut for them, and would then jump back.
func (e *enclave) keepOffRamp(now clock.Time) {
	undrawn := e.whole().Held() - max(e.whole().Offer(), e.drawn)
	e.lapsed = max(e.lapsed, min(undrawn, e.leader.ramp.falls.sumSince(e.leader.handoverBegan(now))))
}

// rampedHeadroom returns how much of the headroom may be shared out now, among claims that have been gathered.
func (l *leader) rampedHeadroom(now clock.Time) power.Watts {
	r, rate, headroom := &l.ramp, l.state.Schedule.Ramp, l.headroom()
	if rate == 0 {
		*r = ramp{allowed: float64(headroom), raised: now, transits: transits{neededFloors: l.neededFloors()}, shared: headroom, reach: l.cap.Headroom()}
		return headroom
	}
	l.followTransits(now)
	l.followBand(now)
	perSecond, elapsed := float64(rate)/60, now.Sub(r.raised)
	passing := perSecond * rampPassing.Seconds()
	r.passable = min(r.passable+passing*elapsed.Seconds(), passing)
	rise := perSecond * min(elapsed, rampLead).Seconds()
	// Time in which no raise can be committed must not be saved up for a jump.
	if l.books.Proposing() && now.Sub(l.next.proposed) > rampLead {
		rise = 0
	}

	wanted, unheard, offRamp := l.sumClaims(now)
	inHand := float64(l.rampMargin(wanted)) + perSecond*rampLead.Seconds()
	goal := min(float64(wanted)+inHand, float64(headroom)) + float64(r.band.watts)
	// A hall's loan may follow the wants down during a move, but no move makes room under the cap.
	usable := min(min(float64(wanted+unheard)+inHand, float64(headroom))+float64(r.transits.fromWants), float64(l.cap.Headroom()))
	kept := min(r.allowed, usable+float64(r.transits.fromHeadroom+r.band.watts))
	r.allowed, r.raised = max(min(r.allowed+rise, goal), kept), now
	if inUse := l.mostInUse(now, perSecond); r.transits.sum() > 0 { // otherwise the wants tell, as a parallel job draws less than it needs
		r.allowed = min(r.allowed, inUse+inHand+float64(r.transits.fromHeadroom+r.band.watts))
	}
	r.binds = power.Watts(r.allowed) < min(wanted, headroom)
	r.shared, r.fellFar = min(power.Watts(r.allowed)+offRamp, headroom), float64(r.falls.sumSince(l.handoverBegan(now))) > passing
	r.reach = min(power.Watts(r.allowed+inHand)+offRamp, l.cap.Headroom())
	return r.shared
}

// rampMargin returns how far the allowance may stay above the wants, besides its lead. With none, the jitter of the wants would wear it
// down to the draw. But the margin can be drawn in one jump, as can the cushions that the wants have already, so those count towards it.
func (l *leader) rampMargin(wanted power.Watts) power.Watts {
	cushions := wanted
	for _, e := range l.enclaves {
		cushions -= e.drawn
	}
	fine, coarse := allocate.RoundingParts(l.cap.claims)
	return fine + coarse - min(max(cushions, 0), coarse)
}

// sumClaims returns what the enclaves want, and apart from that what is still held but has left the ramp, such as leases that have run out.
// Nodes that do not answer count only for what they hold, and unheard is how much more they wanted a moment ago.
func (l *leader) sumClaims(now clock.Time) (wanted, unheard, offRamp power.Watts) {
	for i, n := range l.cap.lines {
		claim, e := &l.cap.claims[i], n.enclave
		if !e.heardLately(now) {
			e.keepOffRamp(now)
		}
		stuck := claim.Fixed
		if len(claim.Zones) > 0 && len(e.lines) > 1 { // some may still count among its parts' wants
			stuck = max(stuck, min(e.stuck(), claim.Wanted()))
		}
		if e.lapsed > 0 {
			e.lapsed = min(e.lapsed, stuck, e.whole().Held()-e.lease.Kept()) // what nodes keep never lapses
		}
		off := min(e.lapsed+e.tenure.summary.OffRamp, stuck)
		wanted, offRamp = wanted+claim.Wanted()-off, offRamp+off
		if claim.Fixed == 0 && len(claim.Zones) > 0 && e.knowsItsOffers() {
			e.wanted = timedWatts{claim.Wanted(), now}
		} else if e.wanted.at >= l.handoverBegan(now) {
			unheard += max(e.wanted.watts-claim.Wanted(), 0)
		}
	}
	return wanted, unheard, offRamp
}

// restrainRaises sets the limit under which offers are raised. What is held above a ramp stops only the total from rising, since
// a ledger that is over its limit moves no watts at all. That will not do after a large fall, whose watts are held but not
// drawn. Raises into those would be drawn before the cuts that pay for them had settled.
func (l *leader) restrainRaises() {
	r, limit := &l.ramp, l.cap.Headroom()
	if l.state.Schedule.Ramp != 0 {
		limit = min(limit, max(r.shared, l.cap.Held()))
	}
	if r.fellFar {
		limit = min(limit, r.shared)
	}
	l.books.Restrain(limit)
}
