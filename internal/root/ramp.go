package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
)

const (
	// rampLead is how much of the ramp the nodes may have in hand, above their wants.
	rampLead = time.Second

	// rampPassing is how much of the ramp may pass in a second from nodes whose demand falls to others.
	// Small jobs end and dip all the time, and would otherwise take the machine down to its floors.
	rampPassing = 5 * time.Second

	// outageSeconds is the gap in the log's time after which a new leader takes all nodes to be at their floors.
	outageSeconds = 4
)

// ramp bounds how fast the machine's draw rises. A node may draw its whole setting at any moment, so
// it is the settings that are bounded: their sum rises no faster than the rate, and follows what is used down.
// Otherwise an idle machine would have its whole headroom as spare watts, and could take them at once.
type ramp struct {
	allowed float64    // watts above the floors
	raised  clock.Time // until when that has been raised
	binds   bool       // it holds nodes under their wants, and the ceiling would not

	passable float64 // watts; see rampPassing
}

// lower takes off watts that nodes have stopped drawing.
func (r *ramp) lower(fallen power.Watts) { r.allowed = max(r.allowed-float64(fallen), 0) }

// shed takes in watts that nodes have stopped wanting. Those that may not pass to other nodes come off the ramp.
func (r *ramp) shed(watts power.Watts) {
	passed := min(float64(watts), r.passable)
	r.passable -= passed
	r.lower(watts - power.Watts(passed))
}

func (l *leader) ramped() bool { return l.state.Schedule.Ramp != 0 }

// rampPerNode returns one node's even part of the ramp, rounded up.
func (l *leader) rampPerNode() power.Rate {
	nodes := power.Rate(max(l.state.NodeCount(), 1))
	return (l.state.Schedule.Ramp + nodes - 1) / nodes
}

// beginRamp goes on from the last leader's offers, unless its leases may have run out since.
func (l *leader) beginRamp(now clock.Time) {
	l.ramp = ramp{raised: now}
	present, known := l.root.Now()
	outage := !known || present.From-l.state.Schedule.Now.From >= outageSeconds
	for _, e := range l.enclaves {
		l.ramp.allowed += float64(e.Offer)
		e.fallen = outage
	}
}

// watchFalls takes the offers of enclaves that may be at their floors, which would otherwise jump back up to them.
func (l *leader) watchFalls(now clock.Time) {
	for _, e := range l.enclaves {
		e.fallen = l.ramped() && (e.fallen || now.Sub(e.renewed) > lease.MayFall)
		if e.fallen {
			e.whole().account.Lower(0)
		}
	}
}

// rampedHeadroom returns how much of the headroom may be shared out now, among claims that have been gathered.
func (l *leader) rampedHeadroom(now clock.Time) power.Watts {
	r, rate, headroom := &l.ramp, l.state.Schedule.Ramp, l.cap.headroom
	if rate == 0 {
		*r = ramp{allowed: float64(headroom), raised: now}
		return headroom
	}
	used, wanted, abandoned := l.sumClaims()
	perSecond, elapsed := float64(rate)/60, now.Sub(r.raised)
	passing := perSecond * rampPassing.Seconds()
	r.passable = min(r.passable+passing*elapsed.Seconds(), passing)
	// Time in which no raise can be committed must not be saved up for a jump.
	stalled := l.next.open && now.Sub(l.next.proposed) > rampLead
	if !stalled {
		r.allowed += perSecond * min(elapsed, rampLead).Seconds()
	}
	inHand := float64(allocate.Rounding(l.cap.claims)) + perSecond*rampLead.Seconds()
	r.allowed = min(r.allowed, float64(used)+inHand, float64(headroom))
	r.raised, r.binds = now, power.Watts(r.allowed) < min(wanted, headroom)
	return min(power.Watts(r.allowed)+abandoned, headroom)
}

// sumClaims returns what the enclaves use of their shares, and what they want. Those that have fallen to their
// floors are summed apart: what they still hold is drawn by nobody, and must not pass to others.
func (l *leader) sumClaims() (used, wanted, abandoned power.Watts) {
	for i, n := range l.cap.lines {
		claim := &l.cap.claims[i]
		if n.enclave.fallen {
			abandoned += claim.Fixed
			n.enclave.fallen = claim.Fixed > 0 // once it holds nothing, it rises like any other
			continue
		}
		used += min(max(n.share, claim.Fixed), claim.Wanted())
		wanted += claim.Wanted()
	}
	return used, wanted, abandoned
}
