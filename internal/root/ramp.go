package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
)

const (
	// rampLead is how much of the ramp the nodes may have in hand, above their wants.
	rampLead = time.Second

	// rampPassing is how much of the ramp may pass in a second from nodes whose demand falls to others.
	// Small jobs end and dip all the time, and would otherwise take the machine down to its floors.
	rampPassing = 5 * time.Second

	// rearrangement is how long nodes may take to get their watts back after a step of a move, or a change of floors or
	// circuits, beyond the settling. For that long the ramp follows small falls of the draw only at its own rate.
	rearrangement = 2 * time.Second
)

// ramp bounds how fast the machine's draw rises. A node may draw its whole setting at any moment, so
// it is the settings that are bounded: their sum rises no faster than the rate, and follows what is used down.
// Otherwise an idle machine would have its whole headroom as spare watts, and could take them at once.
type ramp struct {
	allowed float64    // watts above the floors
	raised  clock.Time // until when that has been raised
	binds   bool       // it holds nodes under their wants, and the ceiling would not

	passable float64 // watts; see rampPassing

	used        float64 // what the enclaves use, or did before a rearrangement that is under way
	rearranging bool
	books       arrangement
	rearranged  clock.Time  // when books last changed
	ceiling     power.Watts // at the last rebalance
}

// arrangement changes with any floor, circuit or enclave's members.
type arrangement struct {
	wiring, roster uint64
	floors         power.Watts
}

// lower takes off watts that nodes have stopped drawing.
func (r *ramp) lower(fallen power.Watts) {
	r.allowed, r.used = max(r.allowed-float64(fallen), 0), max(r.used-float64(fallen), 0)
}

// shed takes in watts that nodes have stopped wanting. Those that may not pass to other nodes come off the ramp.
func (r *ramp) shed(watts power.Watts) {
	passed := min(float64(watts), r.passable)
	r.passable -= passed
	r.lower(watts - power.Watts(passed))
}

// rampPerNode returns one node's even part of the ramp, rounded up.
func (l *leader) rampPerNode() power.Rate {
	nodes := power.Rate(max(l.state.NodeCount(), 1))
	return (l.state.Schedule.Ramp + nodes - 1) / nodes
}

// beginRamp goes on from the last leader's offers. Managers tell of the leases that have run out since.
func (l *leader) beginRamp(now clock.Time) {
	l.ramp = ramp{raised: now, ceiling: l.state.Ceiling()}
	for _, e := range l.enclaves {
		l.ramp.allowed += float64(e.Offer)
	}
}

// followRamp takes in a summary before it becomes the tenure's newest.
func (e *enclave) followRamp(s *wire.Summary) {
	r, last := &e.leader.ramp, &e.tenure.summary
	// These count from the tenure's start, and an earlier leader has taken them off the ramp. Taken
	// again, hours of dips would send the whole machine to its floors at each election.
	if e.inheritedUnheard() {
		r.lower(s.Unanswered)
		return
	}
	r.lower(s.Fallen - last.Fallen - (s.Uncovered - last.Uncovered))
	r.shed(s.Shed - last.Shed)
}

// rampedHeadroom returns how much of the headroom may be shared out now, among claims that have been gathered.
func (l *leader) rampedHeadroom(now clock.Time) power.Watts {
	r, rate, headroom := &l.ramp, l.state.Schedule.Ramp, l.cap.headroom
	if rate == 0 {
		*r = ramp{allowed: float64(headroom), raised: now, ceiling: r.ceiling, books: r.books}
		return headroom
	}
	used, wanted := l.sumClaims()
	perSecond, elapsed := float64(rate)/60, now.Sub(r.raised)
	passing := perSecond * rampPassing.Seconds()
	r.passable = min(r.passable+passing*elapsed.Seconds(), passing)
	// Time in which no raise can be committed must not be saved up for a jump.
	stalled := l.next.open && now.Sub(l.next.proposed) > rampLead
	rise := perSecond * min(elapsed, rampLead).Seconds()
	if !stalled {
		r.allowed += rise
	}
	if r.rearranging {
		r.used = max(float64(used), r.used-rise)
	} else {
		r.used, r.allowed = float64(min(used, headroom)), min(r.allowed, float64(headroom))
	}
	inHand := float64(allocate.Rounding(l.cap.claims)) + perSecond*rampLead.Seconds()
	r.allowed = min(r.allowed, r.used+inHand)
	r.raised, r.binds = now, power.Watts(r.allowed) < min(wanted, headroom)
	return min(power.Watts(r.allowed), headroom)
}

// watchFalls notes whether nodes may be using less only for a moment, because floors, circuits or enclaves
// are changing. The ramp must not follow that down, or a harmless change would cost them their watts for minutes.
func (l *leader) watchFalls(now clock.Time) {
	r, s := &l.ramp, l.state
	books := arrangement{wiring: s.Wiring, floors: s.Ceiling() - l.cap.headroom}
	for _, e := range l.enclaves {
		books.roster = max(books.roster, e.Roster)
	}
	if books != r.books {
		r.books, r.rearranged = books, now
	}
	lowered := s.Ceiling() < r.ceiling || l.cap.headroom == 0
	r.ceiling = s.Ceiling()
	r.rearranging = !lowered && now.Sub(r.rearranged) < rearrangement+2*s.LongestSettle()
}

// sumClaims returns what the enclaves use of their shares, and what they want.
func (l *leader) sumClaims() (used, wanted power.Watts) {
	for i, n := range l.cap.lines {
		claim := &l.cap.claims[i]
		used += min(max(n.share, claim.Fixed), claim.Wanted())
		wanted += claim.Wanted()
	}
	return used, wanted
}
