package root

import (
	"slices"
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

	// rampMemory is how long watts that were in the devices may be out of them, and still come back at once. It outlasts
	// a handover between the slowest devices. With the 5 s that a lower offer may take, it must fit the 10 s that are promised.
	rampMemory = 4 * time.Second

	// rampStep is the share of the nodes' ranges by which the offers may be ahead of the devices, besides
	// rampMemory's worth of the ramp. It is promised, and less than the policy's rounding would stall the ramp.
	rampStep = 0.02

	// outageSeconds is the gap in the log's time after which a new leader takes all nodes to be at their floors.
	outageSeconds = 4
)

// ramp bounds how fast the sum of the settings rises. The promise rests on two rules: what is allowed rises
// no faster than the rate, and is never far ahead of what the devices are known to be set to.
//
// The rest is there to keep the draw close to that sum, and is done with the sharing: see allocate.Ramp.
type ramp struct {
	allowed float64    // watts above the floors
	raised  clock.Time // until when that has been raised
	binds   bool       // it holds nodes under their wants, and the ceiling would not

	passable float64     // watts; see rampPassing
	shedding power.Watts // comes off at the next division, which knows whom to take it from
	briefed  power.Watts // what the last division was told is allowed, before that came off

	// What the last leader allowed beyond its offers was on its way between enclaves. It counts
	// as used until this leader has had the time to hear who wants it.
	inTransit power.Watts
	began     clock.Time

	sums []landedSum // of the last rampMemory; each is lower than the one before it
}

// landedSum is what the devices were known to be set to at one time, above their floors.
type landedSum struct {
	watts power.Watts
	at    clock.Time
}

// highestLanded takes in the present sum, and returns the highest that is remembered.
func (r *ramp) highestLanded(now clock.Time, watts power.Watts) power.Watts {
	over := func(s landedSum) bool { return s.watts <= watts || now.Sub(s.at) > rampMemory }
	r.sums = append(slices.DeleteFunc(r.sums, over), landedSum{watts, now})
	return r.sums[0].watts
}

// lower takes off watts that nodes have stopped drawing.
func (r *ramp) lower(fallen power.Watts) { r.allowed = max(r.allowed-float64(fallen), 0) }

// shed takes in watts that nodes have stopped wanting. Those that may not pass to other nodes come off the ramp.
func (r *ramp) shed(watts power.Watts) {
	passed := min(float64(watts), r.passable)
	r.passable -= passed
	r.shedding += watts - power.Watts(passed)
}

// ramped is false under a lifted cap, as a ramp would hold enforcing nodes back.
func (l *leader) ramped() bool { return l.state.Schedule.Ramp != 0 && !l.state.Lifted() }

// rampPerNode returns one node's even part of the ramp, rounded up.
func (l *leader) rampPerNode() power.Rate {
	if !l.ramped() {
		return 0
	}
	nodes := power.Rate(max(l.state.NodeCount(), 1))
	return (l.state.Schedule.Ramp + nodes - 1) / nodes
}

// beginRamp goes on from what the last leader allowed, unless its leases may have run out since.
func (l *leader) beginRamp(now clock.Time) {
	present, known := l.root.Now()
	gap := min(max(present.From-l.state.Schedule.Now.From, 0), outageSeconds)
	outage := !known || gap == outageSeconds
	var offered power.Watts
	for _, e := range l.enclaves {
		offered += e.Offer
		e.fallen = outage
	}
	allowed := offered
	if !outage {
		allowed = max(offered, l.state.Ramped)
	}
	// That stands in for what the last leader knew of the devices, as of the log's last time.
	l.ramp = ramp{
		allowed: float64(allowed), raised: now, inTransit: allowed - offered, began: now,
		sums: []landedSum{{allowed, now.Add(-time.Duration(gap) * time.Second)}},
	}
}

// perSecond returns how many watts the ramp may allow in a second on this root's clock.
func (l *leader) perSecond() float64 {
	const fastestClock = 1.05
	return float64(l.state.Schedule.Ramp) / 60 / fastestClock
}

// advanceRamp brings what is allowed up to date.
func (l *leader) advanceRamp(now clock.Time) {
	for _, e := range l.enclaves {
		// An enclave that may be at its floors would jump back up to its offer. Once it holds nothing, it rises like any other.
		e.fallen = l.ramped() && (e.fallen && e.whole.Held() > 0 || now.Sub(e.lease.Renewed()) > lease.MayFall)
	}
	r, headroom := &l.ramp, l.books.Cap().Headroom()
	if !l.ramped() {
		*r = ramp{allowed: float64(headroom), raised: now, sums: append(r.sums[:0], landedSum{headroom, now})}
		return
	}
	perSecond, elapsed := l.perSecond(), now.Sub(r.raised)
	passing := perSecond * rampPassing.Seconds()
	r.passable = min(r.passable+passing*elapsed.Seconds(), passing)
	// Time in which no raise can be committed must not be saved up for a jump.
	stalled := l.next.open && now.Sub(l.next.proposed) > rampLead
	landed, outOfReach := l.sumLanded(now)
	ahead := rampStep*float64(l.sharing.ranges) + perSecond*rampMemory.Seconds()
	// Watts that never reach the devices, because grants are lost or writes fail, must not pile up for one either.
	// Those that are out of reach earn no rise, but stay until their leases have run out, so that a takeover cuts nobody.
	most := max(float64(r.highestLanded(now, landed))+ahead, min(r.allowed, float64(landed+outOfReach)+ahead))
	if !stalled {
		r.allowed += perSecond * min(elapsed, rampLead).Seconds()
	}
	r.allowed, r.raised = min(r.allowed, most, float64(headroom)), now
}

// sumLanded returns what the devices are known to be set to above their floors, and what others may be.
func (l *leader) sumLanded(now clock.Time) (landed, outOfReach power.Watts) {
	for _, e := range l.enclaves {
		fixed, frozen := e.whole.unmovable(now)
		if !e.fallen {
			outOfReach += fixed
		}
		if use := &e.whole.use; !frozen {
			landed += use.Holding - use.Stuck - e.tenure.summary.Unlanded
		}
	}
	return landed, outOfReach
}

// briefRamp returns what a division must know of the ramp, or nil if there is none.
func (l *leader) briefRamp(now clock.Time) *allocate.Ramp {
	if !l.ramped() {
		return nil
	}
	r := &l.ramp
	r.briefed = power.Watts(r.allowed)
	brief := &allocate.Ramp{Allowed: max(r.briefed-r.shedding, 0), Lead: power.Watts(l.perSecond() * rampLead.Seconds())}
	if r.shedding = 0; now.Sub(r.began) < takeoverTime {
		brief.InTransit = r.inTransit
	}
	return brief
}

// follow takes in what a division made of its brief.
func (r *ramp) follow(answer *allocate.Ramp) {
	if answer == nil {
		return
	}
	if r.binds = answer.Binds; answer.Allowed < r.briefed {
		r.allowed = min(r.allowed, float64(answer.Allowed))
	}
}

// keepToRamp holds the enclaves' targets to what is allowed, however old the last division is.
func (l *leader) keepToRamp() {
	if !l.ramped() {
		return
	}
	allowed := power.Watts(l.ramp.allowed)
	room := allowed - l.books.Cap().Held()
	var shares, raises power.Watts
	for _, e := range l.enclaves {
		if e.fallen {
			e.whole.Aim(0, 0)
			room += e.whole.Held()
		}
		shares += e.whole.Promised()
	}
	// A share includes the watts that are stuck in its enclave, whatever the budget, and
	// the manager would grant those again as soon as their nodes answered.
	share := func(n *line) power.Watts { return partOf(n.Promised(), allowed, shares) }
	for _, e := range l.enclaves {
		raises += max(share(e.whole)-e.whole.Held(), 0)
	}
	// A raise waits for the cuts that pay for it, though the cap may have room.
	for _, e := range l.enclaves {
		n := e.whole
		n.Aim(min(share(n), n.Held()+partOf(max(share(n)-n.Held(), 0), max(room, 0), raises)), share(n))
	}
}

// partOf returns one amount's part of some watts, where all the amounts sum to total. It is at most that amount.
func partOf(amount, watts, total power.Watts) power.Watts {
	if total <= watts {
		return amount
	}
	return power.Watts(float64(amount) * float64(watts) / float64(total))
}
