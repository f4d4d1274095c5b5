package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
)

// This file, circuits.go and division.go work out each line's share from what the enclaves want. The shares are only
// targets for package offers, so a mistake here wastes watts and cannot break a limit.

// budget is the sharing of one limit: the cap, or a circuit's.
type budget struct {
	*offers.Limit
	lines     []*line
	claims    []allocate.Claim // one for each line; kept only for the cap
	asks      []allocate.Ask   // scratch space
	asked     power.Watts      // what the lines would take together, if any asks; else 0
	tightness                  // kept only for the cap
}

// line is what an enclave wants under the cap, or what its part of a circuit wants.
type line struct {
	*offers.Line
	budget  *budget
	enclave *enclave
	outer   *line       // the enclave's line under the next limit around this one
	most    power.Watts // takes all its nodes to their highest settings; kept only for parts

	use    wire.Use     // the last one heard
	wants  *water.Curve // storage for use.Wants; nil until there are some
	lent   *water.Curve // the storage that the last division was given, which may be the same
	spare  *water.Curve // storage that neither uses
	recent *recentWants // nil unless the roots are distant
	within power.Watts  // stuck under the shared parts within it, by the uses that their wants are from
	place  int          // among the last division's parts
}

// noWants stands for the wants of a part whose nodes all lie in shared parts further in. Nothing changes it.
var noWants = new(water.Curve)

// rebalance divides the cap. That takes little time, since the circuits are divided apart from it.
func (l *leader) rebalance(now clock.Time) {
	for _, e := range l.enclaves {
		if e.abandoned(now) {
			e.lapse(now)
		}
	}
	l.books.Reclaim(now)
	l.books.FollowReserves()
	l.divideCircuits(now)
	l.cap.gather(now)
	l.scaleMinimums()
	allowed := l.rampedHeadroom(now)
	if l.borrower != nil {
		l.borrower.followDemand(l.cap.claims, l.ramp.reach)
	}
	l.restrainRaises()
	l.cap.divide(l.borrower.fairLoan(allowed), l.highestLevel(now))
	l.cap.aimAtShares(allowed)
	l.borrower.followAsks()
	for i, e := range l.enclaves {
		if e.Hall != nil && (len(l.cap.claims[i].Zones) > 0 || e.abandoned(now)) {
			e.sharedHall = e.Hall
		}
	}
	l.stakes.rebalanced(&l.cap)
	l.followTightness(now)
	for _, c := range l.circuits.list {
		if !c.Shared {
			c.aim(now)
		}
	}
	l.withdrawUnheardCuts(now)
}

// withdrawUnheardCuts offers an enclave that awaits a slow takeover all that it holds, unless a lowering needs those watts.
// Its successor would otherwise renew no lease until it had made the cuts, and heard that they had landed.
func (l *leader) withdrawUnheardCuts(now clock.Time) {
	for _, e := range l.enclaves {
		if l.placer.AwaitsSlowTakeover(e.placed) && !e.heardLately(now) {
			for _, n := range e.lines {
				n.Aim(n.Held())
			}
		}
	}
}

// gather lists what each line wants.
func (b *budget) gather(now clock.Time) {
	b.claims = b.claims[:0]
	for _, n := range b.lines {
		claim := n.enclave.fromReserve(n.enclave.claim(now))
		if most, bounded := n.Bound(); bounded && len(claim.Zones) > 0 {
			claim = partOf(claim, 0, max(most, claim.Fixed))
		}
		claim.Fixed = max(claim.Fixed, n.Reserve())            // a trial outlasts the loan of a hall that is cut off
		claim.Fine = n.enclave.leader.state.Schedule.Ramp != 0 // its margin may have no room for a coarse step
		claim.Fine = claim.Fine || n.use.Ask.Watts != 0
		claim.Wide = n.enclave.hasWideMargins()
		b.claims = append(b.claims, claim)
	}
}

// partOf returns what a claim wants between two figures.
func partOf(claim allocate.Claim, from, upTo power.Watts) allocate.Claim {
	var part allocate.Demand
	part.Sum([]allocate.Claim{claim}, from, upTo)
	return allocate.Claim{Fixed: part.Fixed, Zones: []*allocate.Zone{{Wants: &part.Wants, Top: water.Top}}}
}

// divide follows gather. It finds the level, and what each line should have.
func (b *budget) divide(watts power.Watts, top water.Level) {
	b.Level = allocate.Divide(b.claims, watts, b.Level, top)
	b.Scarce = allocate.Scarce(b.claims, b.Level, b.Scarce)
}

// aimAtShares follows divide. A line whose wants are unknown keeps its offer.
func (b *budget) aimAtShares(watts power.Watts) {
	b.aimAt(watts, func(i int) (power.Watts, bool) { return b.claims[i].Share, len(b.claims[i].Zones) > 0 })
}

// aimAt takes each line's share of some watts, and whether its wants were known. A line that asks for other watts gets those.
func (b *budget) aimAt(watts power.Watts, share func(i int) (power.Watts, bool)) {
	b.asks = b.asks[:0]
	for i, n := range b.lines {
		ask := allocate.Ask{Has: n.Offer(), Target: n.Offer()}
		if target, known := share(i); known {
			ask.Target, ask.Asks, ask.Held = target, n.use.Ask.Watts, n.use.Ask.Held
			ask.Fixed, ask.MayWait = n.Reserve(), n.use.Ask.MayWait()
		}
		if h := n.enclave.Hall; h != nil && h.Unshared { // its lower base is enforced once it is down to its share
			ask.Asks = 0
		}
		b.asks = append(b.asks, ask)
	}
	rations := allocate.Ration(b.asks, watts)
	b.asked, b.Short, b.Pressed = rations.Asked, rations.Short, rations.Pressed && len(b.lines) > 0 && b.lines[0].enclave.leader.cap.mayPress()
	for i, n := range b.lines {
		n.Aim(b.asks[i].Target)
	}
}

// claim returns what the enclave wants of the cap.
func (e *enclave) claim(now clock.Time) allocate.Claim {
	n := e.whole()
	fixed, movable := n.fixed(now)
	if !movable {
		return allocate.Claim{Fixed: fixed}
	}
	e.zones = [...]allocate.Zone{{Wants: n.use.Wants, Top: water.Top}, {Wants: &e.partsWants.curve, Top: water.Top}}
	e.zoneList = [...]*allocate.Zone{&e.zones[0], &e.zones[1]}
	switch hasParts := len(e.lines) > 1; {
	case hasParts && e.partsWants.shape != e.shape: // some wants would count twice, or not at all
		return allocate.Claim{Fixed: n.Offer()}
	case hasParts && e.partsWants.curve.Most() > 0:
		return allocate.Claim{Fixed: fixed, Zones: e.zoneList[:]}
	}
	return allocate.Claim{Fixed: fixed, Zones: e.zoneList[:1]}
}

// fixed returns the line's watts that are out of reach for now, and whether the rest may be moved.
// They include its quarantines' reserves, of which its manager may have yet to hear.
func (n *line) fixed(now clock.Time) (watts power.Watts, movable bool) {
	watts, movable = n.fixedByManager(now)
	return max(watts, n.Reserve()), movable
}

func (n *line) fixedByManager(now clock.Time) (watts power.Watts, movable bool) {
	unheard := !n.enclave.heardLately(now) || n.use.Wants == nil
	if (unheard || n.use.Stuck > 0) && n.enclave.lease.AwaitsCut(now, n.Line) {
		return n.Offer(), false
	}
	if unheard {
		return n.Held(), false
	}
	if !n.enclave.wantsAreWhole() {
		return n.Offer(), false
	}
	return n.stuckBesideWants(), true
}

// stuckBesideWants returns the line's stuck watts, with each shared part's as old as the wants that count for that part.
// When nodes fall silent or return, watts pass between the two, and would otherwise count twice or not at all.
func (n *line) stuckBesideWants() power.Watts {
	if !n.enclave.tenure.summary.Within {
		return n.use.Stuck
	}
	// The parts of a takeover's reserve may add up to more than there is.
	return min(max(n.use.Stuck-n.use.StuckWithin+n.within, 0), max(n.use.Stuck, n.Held()))
}

// hear returns about how many watts the next rebalance would move for the news.
func (n *line) hear(now clock.Time, use *wire.Use) (moved power.Watts) {
	level := min(n.budget.Level, n.enclave.leader.cap.Level)
	moved = taken(use, level) - taken(&n.use, level)
	moved = max(moved, -moved, use.Ask.Distance(n.use.Ask))
	if (use.Wants == nil) != (n.use.Wants == nil) {
		n.enclave.shape++
	}
	n.use, n.Asks = *use, use.Ask.Watts != 0
	switch {
	case use.Wants == nil:
		n.recent = nil
	case use.Wants.Most() == 0 && n.recent == nil:
		n.use.Wants = noWants
	default:
		if n.wants == n.lent {
			n.wants, n.spare = n.spare, nil
		}
		if n.wants == nil {
			n.wants = new(water.Curve)
		}
		*n.wants, n.use.Wants = *use.Wants, n.wants
		n.keepRecentWants(now)
	}
	return moved
}

func taken(use *wire.Use, level water.Level) power.Watts {
	if use.Wants == nil {
		return 0
	}
	return use.Stuck + use.Wants.At(level)
}

// lendWants returns the line's wants for a division, or nil if they take nothing. They do not change until the next call.
func (n *line) lendWants() *water.Curve {
	if n.use.Wants == nil || n.use.Wants == noWants {
		return nil
	}
	if n.lent != n.wants {
		n.lent, n.spare = n.wants, n.lent
	}
	return n.lent
}
