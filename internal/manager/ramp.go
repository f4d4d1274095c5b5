package manager

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ramp is the manager's part in bounding how fast the machine's draw rises.
type ramp struct {
	rate  power.Rate  // see wire.Offer
	band  power.Watts // see wire.Offer
	binds bool        // see wire.Offer.Ramping

	// These are as in wire.Summary.
	fallen, shed, uncovered power.Watts
	allowance               wire.Allowance
	unheard                 wire.Unheard

	returning     int // members, as of the last summary; see followReturn
	inherited     inheritance
	floorsCounted uint64     // as in the tenure's first offer
	changed       clock.Time // when unheard last rose

	awaited bool       // watts were given up that the root's offers may still have
	gaveUp  clock.Time // when that last happened
	told    clock.Time // when the first summary was sent that the leader has confirmed since then
}

// inheritance follows a takeover. What the first offer had beyond the settings that nodes claimed has fallen to
// the floors, as far as the nodes whose leases had run out can have had it. The rest was on its way to other nodes.
type inheritance struct{ firstOffer, claimed, lapsed power.Watts }

// confirm takes in an offer that confirms a renewal, and so comes from a leader that has followed that summary.
func (r *ramp) confirm(o *wire.Offer) {
	if o.Confirmed.Sent >= r.changed {
		r.unheard = wire.Unheard{}
	}
	if r.told < r.gaveUp || o.Allowance.Leader != r.allowance.Leader {
		r.told = o.Confirmed.Sent
	}
	// A leader may confirm a summary before it has shared the watts out again.
	r.awaited = r.awaited && o.Confirmed.Sent.Sub(r.told) < lease.RootRenewal
	r.allowance = o.Allowance
}

func (e *enclave) reportRamp(now clock.Time, s *wire.Summary) {
	r := &e.ramp
	s.Fallen, s.Shed, s.Uncovered, s.Unheard = r.fallen, r.shed, r.uncovered, r.unheard
	if !e.ramped() {
		return
	}
	r.returning = 0
	for _, n := range e.members {
		if now < n.trough.returnsUntil {
			r.returning++
		}
		if n.Leaving != 0 && !n.hasFallen(now) && !n.lost(now) { // one that hangs may never leave, and what it keeps is stuck
			s.Leaving += min(max(n.want()-n.Floor, 0), n.lease.Most())
		}
		if n.served(now) {
			s.Drawn += max(n.draw-n.Floor, 0)
		} else if !n.hasFallen(now) { // a silence that costs no lease must not pass for a dip
			s.Drawn += min(max(n.draw-n.Floor, 0), n.sent.headroom)
		}
		s.OffRamp += n.offRamp
		if n.regained(now) < n.Range.Max {
			s.Dipped++
		}
	}
	if e.confirmedLately(now) {
		s.Allowance = r.allowance
	}
}

// confirmedLately reports whether a root has answered within the term of a node's lease.
func (e *enclave) confirmedLately(now clock.Time) bool {
	return now.Sub(e.grants.Confirmed().Sent) < lease.NodeTerm
}

// setRampRate lets each node keep what it has regained at the old rate.
func (e *enclave) setRampRate(now clock.Time, rate power.Rate) {
	if rate == e.ramp.rate {
		return
	}
	for _, n := range e.members {
		if n.trough.low, n.trough.at = n.regained(now), now; rate == 0 {
			n.trough.low = 0
		}
	}
	e.ramp.rate = rate
	e.listAll()
}

func (e *enclave) ramped() bool { return e.ramp.rate != 0 }

// writesShowInRamp reports whether there is a ramp, and the node's device is so slow that a second write would swing the draw.
func (n *member) writesShowInRamp() bool { return n.enclave.ramped() && n.Timing.Write > overdue }

// cutMayOvershoot reports whether such a node's share comes from a level that is about to change.
// A cut to that could take it to its floor for a whole write.
func (n *member) cutMayOvershoot() bool {
	return n.writesShowInRamp() && n.enclave.whole().pool.AwaitsRoot()
}

// hasFallen reports whether, under a ramp, the node's lease has run out.
func (n *member) hasFallen(now clock.Time) bool {
	if !n.enclave.ramped() || n.lease.Run() == 0 || n.Keep {
		return false
	}
	return now >= n.sent.ends || n.delivery.cutOff && now.Sub(n.lastServed()) > lease.NodeTerm
}

// followLapse takes the node's word that its lease has run out since the last grant was made. The manager's own
// reckoning is late if that grant was lost, or if the node's clock is the faster.
func (n *member) followLapse(now clock.Time, r *wire.Report) {
	if n.sent.anchor < r.Until && r.Until <= r.Clock {
		n.sent.ends = min(n.sent.ends, now)
		n.giveUpIfFallen(now)
	}
}

// giveUpIfFallen has the root take a fallen node's watts off the ramp. They stay held for a while yet, and would
// otherwise be drawn again in one jump: by the node if it came back, or else by others. It must come before any grant.
func (n *member) giveUpIfFallen(now clock.Time) {
	if n.sent.headroom > 0 && n.hasFallen(now) {
		n.lease.Lower(0)
		n.followReturn(now)
		if n.lapsed += n.sent.headroom; n.Hold == 0 {
			n.giveUpUnheld(now, 0)
		}
		n.sent.headroom, n.trough.shown = 0, 0 // it cannot be raised until the root answers, so it takes only a trial from others
		n.wake()
	}
}

// giveUpUnheld leaves on the ramp what the node's hold keeps reserved. Those watts are part of the enclave's offer, so other nodes would pay for them.
func (n *member) giveUpUnheld(now clock.Time, held power.Watts) {
	if n.lapsed > held {
		n.enclave.giveUp(now, n.lapsed-held)
		n.lapsed = held
	}
}

// keepOffRamp is for a node that falls silent while watts that it does not draw are being cut. Those have left the ramp already.
// If they counted again for being stuck, other nodes would be cut for them, and would jump back when it answered.
func (n *member) keepOffRamp(now clock.Time, stuck power.Watts) {
	before := n.offRamp
	if n.offRamp = max(stuck-max(n.lease.Offer(), n.sent.headroom, n.lapsed, n.draw-n.Floor), 0); n.offRamp < before {
		n.enclave.giveUp(now, 0)
	}
}

// heldSinceFall returns the watts that a hold still keeps for a node that is back, until it acknowledges a grant. They left the ramp
// when it was heard. Unless they count as stuck from then on, the root takes them from the offer, and its neighbours pay.
func (n *member) heldSinceFall(now clock.Time) power.Watts {
	if !n.sharing || n.Hold == 0 || now >= n.trough.returnsUntil || n.lease.Offer() > 0 {
		return 0
	}
	return min(n.lease.Held(), n.lapsed+n.offRamp)
}

// followClaimUnderRamp takes in what has happened to a node since its last manager served it.
func (n *member) followClaimUnderRamp(now clock.Time, r *wire.Report) {
	e, t := n.enclave, &n.enclave.ramp.inherited
	t.claimed += n.sent.headroom
	switch {
	case n.lease.Inherited() && r.Until <= r.Clock:
		// Its watts may still be settling, and so be held for it. It could be raised to those at once.
		t.lapsed += max(n.lease.Most()-r.Holding, 0)
		e.giveUpUnclaimed(now, r.Holding)
	case r.Until > r.Clock && r.Floor != 0:
		n.followClaimedFloor(now, r)
	}
}

// endTakeoverUnderRamp gives up what was left in the reserve, as far as nodes have lost it.
// Even if none has, the reserve may have watts that the last manager gave up, so raises wait for the root.
func (e *enclave) endTakeoverUnderRamp(now clock.Time, reserve power.Watts) {
	t := &e.ramp.inherited
	for _, n := range e.members {
		if n.lease.Unclaimed() {
			t.lapsed += n.lease.Most()
		}
	}
	e.giveUpUnclaimed(now, min(reserve, t.lapsed))
}

// giveUpUnclaimed gives up at most so many of the watts that the enclave had when the takeover began, and that no node has now.
func (e *enclave) giveUpUnclaimed(now clock.Time, most power.Watts) {
	t := &e.ramp.inherited
	watts := min(most, max(t.firstOffer-t.claimed, 0))
	t.claimed += watts
	e.giveUp(now, watts)
}

// giveUp takes watts off the ramp, if there is one. It waits for the root even if they are none, as the root may have taken them off by itself.
func (e *enclave) giveUp(now clock.Time, watts power.Watts) {
	if r := &e.ramp; e.ramped() {
		r.fallen, r.unheard.Fallen = r.fallen+watts, r.unheard.Fallen+watts
		r.awaited, r.gaveUp, r.changed, e.urgent = true, now, now, true
	}
}

// loosenUnderRamp comes before stuck watts rejoin the sharing. No offer is under the stuck watts, so one
// that has nothing else may be above what the ramp allows. Nodes must not rise into it before the root has looked again.
func (e *enclave) loosenUnderRamp(now clock.Time) {
	if l := e.whole(); e.ramped() && l.Offer() <= max(l.outOfReach(), l.reported.Stuck) {
		e.giveUp(now, 0)
	}
}

// uncover has the ramp count watts that a floor no longer covers.
func (e *enclave) uncover(now clock.Time, watts power.Watts) {
	if r := &e.ramp; e.ramped() && watts > 0 {
		r.uncovered, r.unheard.Uncovered = r.uncovered+watts, r.unheard.Uncovered+watts
		r.changed, e.urgent = now, true
	}
}

// awaitsRamp reports whether watts were given up that the root's offers may still have. Nothing is raised until they have followed.
func (e *enclave) awaitsRamp() bool { return e.ramp.awaited }
