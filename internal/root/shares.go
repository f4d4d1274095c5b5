package root

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
)

// This file and circuits.go work out each line's share from what the enclaves want. The shares are only
// targets for package offers, so a mistake here wastes watts and cannot break a limit.

// budget is the sharing of one limit: the cap, or a circuit's.
type budget struct {
	*offers.Limit
	lines     []*line
	claims    []allocate.Claim // one for each line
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
	wants  water.Curve  // storage for use.Wants
	recent *recentWants // nil unless the roots are distant
	zone   allocate.Zone
	zones  []*allocate.Zone // its own, and those of the parts within it
}

// rebalance divides the circuits from the innermost outwards, and then the cap. So the watts
// that a full circuit cannot use go to nodes elsewhere.
func (l *leader) rebalance(now clock.Time) {
	for _, e := range l.enclaves {
		if e.abandoned(now) {
			e.lapse(now)
		}
		e.gatherZones()
	}
	l.books.Reclaim(now)
	for _, c := range l.circuits.list {
		if c.Shared {
			c.gather(now)
			c.divide(c.Headroom(), water.Top)
		}
	}
	l.cap.gather(now)
	allowed := l.rampedHeadroom(now)
	l.restrainRaises()
	l.cap.divide(allowed, l.highestLevel(now))
	l.cap.aimAtShares()
	l.followTightness(now)
	for _, c := range l.circuits.list {
		c.aim(now)
	}
}

// gather lists what each line wants.
func (b *budget) gather(now clock.Time) {
	b.claims = b.claims[:0]
	for _, n := range b.lines {
		b.claims = append(b.claims, n.claim(now))
	}
}

// divide follows gather. It finds the level, and what each line should have.
func (b *budget) divide(watts power.Watts, top water.Level) {
	b.Level = allocate.Divide(b.claims, watts, b.Level, top)
	b.Scarce = allocate.Scarce(b.claims, b.Level, b.Scarce)
}

// aimAtShares follows divide. A line whose wants are unknown keeps its offer.
func (b *budget) aimAtShares() {
	for i, n := range b.lines {
		if claim := &b.claims[i]; len(claim.Zones) > 0 {
			n.Aim(claim.Share)
		} else {
			n.Aim(n.Offer())
		}
	}
}

func (n *line) claim(now clock.Time) allocate.Claim {
	if !n.enclave.heardLately(now) || n.use.Wants == nil {
		return allocate.Claim{Fixed: n.Held()}
	}
	if !n.enclave.wantsAreWhole() {
		return allocate.Claim{Fixed: n.Offer()}
	}
	return allocate.Claim{Fixed: n.use.Stuck, Zones: n.zones}
}

func (n *line) hear(now clock.Time, use *wire.Use) {
	n.use = *use
	if use.Wants != nil {
		n.wants, n.use.Wants = *use.Wants, &n.wants
	}
	n.keepRecentWants(now)
}
