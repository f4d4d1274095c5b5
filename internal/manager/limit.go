package manager

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/manager/grants"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// limit is what the sharing and the summaries keep for one of the tenure's limits.
type limit struct {
	*grants.Limit
	thriftyLimit
	outer   *limit // nil for the enclave's own
	members []*member
	left    []*member // former members, whose last seconds have yet to be summed
	pool    allocate.Pool
	stuck   power.Watts // held by the members that do not answer
	wide    power.Watts // as Pool.Scarce takes it; 0 unless some of its nodes are quicker
	scarce  bool        // as in wire.Offer. The root says so of a shared limit, and each sweep of any other
	overdue power.Watts // see overdue.go
	starves bool        // it had no room for a member that has waited long, in the last pass

	// From the newest offer that had it.
	promised power.Watts // what the offer will rise to
	level    water.Level // the root's, if it divides the limit
	pressed  bool        // as in wire.Offer

	within   stuckSums   // of the nearest shared limits within, as of the last summary
	ask      wire.Ask    // as of the last pass
	counted  power.Watts // what the root counts as held, as far as this manager knows
	reported wire.Use    // in the last summary that had it
	version  uint64      // of its pool then
	compared comparison
	wants    water.Curve // storage for reported.Wants
}

// whole returns the enclave's own limit.
func (e *enclave) whole() *limit { return e.limits[0] }

// followLimits gives each of the tenure's limits its place here, and forgets those that have ended.
func (e *enclave) followLimits() {
	current := e.grants.Limits()
	if slices.EqualFunc(e.limits, current, func(l *limit, g *grants.Limit) bool { return l.Limit == g }) {
		return
	}
	known := e.byPart
	e.limits, e.byPart = e.limits[:0], make(map[uint32]*limit, len(current))
	for _, g := range current {
		l := known[g.Part()]
		if l == nil || l.Limit != g {
			l = &limit{Limit: g}
		}
		e.limits, e.byPart[g.Part()] = append(e.limits, l), l
	}
}

// followOffer takes in what an offer says of how to share a limit.
func (e *enclave) followOffer(o wire.PartOffer) {
	l := e.byPart[o.Part]
	l.promised, l.counted = max(o.Share, o.Headroom), o.Held
	l.pressed = o.Pressed && o.Shared
	l.lowering = o.Excess > 0 || o.OverLimit
	l.pool.SetRoot(o.Shared, o.Level)
	if o.Shared {
		l.scarce, l.short, l.level = o.Scarce, o.Short, o.Level
	}
}

// reseat gives each member a seat in the pool of its innermost limit, after a new roster.
func (e *enclave) reseat() {
	e.followLimits()
	for _, l := range e.limits {
		l.members, l.stuck, l.outer = l.members[:0], 0, nil
		l.pool.Reset(nil)
		if !l.Offered() {
			l.promised = l.Offer()
		}
	}
	for place, n := range e.members {
		n.limits = n.limitsRoom[:0]
		for depth, g := range n.lease.Limits() {
			l := e.byPart[g.Part()]
			if len(l.members) == 0 && depth > 0 {
				l.outer = n.limits[depth-1]
				l.pool.Reset(&l.outer.pool)
			}
			n.limits, l.members = append(n.limits, l), append(l.members, n)
		}
		n.seat, n.stuck = n.limits[len(n.limits)-1].pool.Add(place, len(e.members), n.lease.Offer()), 0
		// It has no share, and its watts stay where they are, until a pass has given its seat a need.
		n.sharing = false
		n.setStuck(n.lease.Held())
	}
	for _, l := range e.limits {
		l.sumWideMargins()
		l.findBudgeted()
	}
	e.findSlow()
	e.whole().pool.SetSteps(e.cheapness())
}

func (l *limit) sumWideMargins() {
	var wide power.Watts
	someQuick := false
	for _, n := range l.members {
		if allocate.WideMargins(n.Timing.Settle) {
			wide += n.Range.Span()
		} else {
			someQuick = true
		}
	}
	if l.wide = 0; someQuick {
		l.wide = wide
	}
}

// fullLoad is how many nodes keep a manager so busy that a grant is dear even if it shares a datagram.
const fullLoad = 5000

// cheapness returns how many of the enclave's grants cost as much as one to a lone node. Its steps are that much finer, by the square root.
// Where devices settle at once, wider steps would add a third to all that is misplaced, so there a load does not widen them.
func (e *enclave) cheapness() float64 {
	idleness := max(fullLoad/float64(max(len(e.manager.members), 1)), 1)
	if !e.settles() {
		return max(e.nodesPerAgent(), idleness*idleness)
	}
	return idleness * idleness
}

func (e *enclave) settles() bool {
	return slices.ContainsFunc(e.members, func(n *member) bool { return n.Timing.Settle > 0 })
}

func (e *enclave) nodesPerAgent() float64 {
	agents := map[netip.AddrPort]bool{}
	for _, n := range e.members {
		agents[n.Addr] = true
	}
	return float64(max(len(e.members), 1)) / float64(max(len(agents), 1))
}

// outOfReach returns the watts under the limit that cannot be moved now. The kernel knows of some even while no pass is made.
// After an outage, nodes that kept their settings hold overdue leases, and yet obey. The root would count those beside their wants.
func (l *limit) outOfReach() power.Watts { return l.stuckWithout((*member).isBackInReach) }

// unshared leaves out all keeping members that take part in the sharing. If their overdue leases
// counted beside their shares, the slightest cut would take them to their floors.
func (l *limit) unshared() power.Watts {
	return l.stuckWithout(func(n *member) bool { return n.sharing })
}

func (l *limit) stuckWithout(movable func(keeper *member) bool) power.Watts {
	overdue := l.Stuck.Sum()
	if overdue > 0 {
		for _, n := range l.members {
			if n.Keep && movable(n) {
				overdue -= l.StuckWith(&n.lease)
			}
		}
	}
	return max(l.stuck+l.Reserve()-l.trialsInReserve(), overdue)
}

// trialsInReserve returns the part of a takeover's reserve that only nodes in quarantine can have. Their ranges are stuck already.
func (l *limit) trialsInReserve() power.Watts {
	if l.stuck == 0 || l.Reserve() == 0 || !l.members[0].enclave.hadTrial {
		return 0
	}
	var tried, others power.Watts
	for _, n := range l.members {
		if n.lease.Unclaimed() && n.quarantined() {
			tried += n.stuck
		} else if n.lease.Unclaimed() {
			others += max(n.lease.Most(), n.Widest)
		}
	}
	return min(tried, max(l.Reserve()-others, 0))
}

// isBackInReach reports whether the node answers, and has had no time to acknowledge a grant since its lease went unrenewed.
func (n *member) isBackInReach() bool {
	now := n.enclave.keptUp
	return n.answering(now) && (n.wentUnrenewed(now) || now.Sub(n.renewedLate) < n.ackWait())
}

// awaited reports whether the root is waiting for watts that the limit's nodes hold.
func (l *limit) awaited() bool { return l.counted > l.Offer() }

func (l *limit) isScarce() bool { return l.scarce }

// followScarcity looks at the limits that the root does not divide.
func (e *enclave) followScarcity() {
	for _, l := range e.limits {
		if !l.pool.Shared() {
			l.scarce = l.pool.Scarce(l.scarce, l.wide)
		}
	}
}
