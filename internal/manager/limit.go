package manager

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/manager/grants"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// limit is how one of the books' limits is shared out, and what the root has been told of it.
type limit struct {
	*grants.Limit
	members  []*member
	pool     allocate.Pool
	promised power.Watts // what its offer will rise to, or what the root advises
	advice   bool        // it does; see wire.Advice
	stuck    power.Watts // held by the members that do not answer
	starves  bool        // it had no room for a member that has waited long, in the last pass

	counted  power.Watts // what the root counts as held, as far as this manager knows
	reported wire.Use    // in the last summary that had it
	drift    power.Watts // of its pool then
	wants    water.Curve // storage for reported.Wants
}

// whole returns the enclave's own limit.
func (e *enclave) whole() *limit { return e.limits[0] }

// followLimits keeps one limit for each that the books have.
func (e *enclave) followLimits() {
	if slices.EqualFunc(e.limits, e.books.Limits(), func(l *limit, kept *grants.Limit) bool { return l.Limit == kept }) {
		return
	}
	known := e.byPart
	e.limits, e.byPart = nil, map[uint32]*limit{}
	for _, kept := range e.books.Limits() {
		l := known[kept.Part()]
		if l == nil {
			l = &limit{Limit: kept}
		}
		e.limits, e.byPart[kept.Part()] = append(e.limits, l), l
	}
}

// follow takes in what an offer says of the sharing.
func (e *enclave) follow(o wire.PartOffer) {
	l := e.byPart[o.Part]
	if l.advice != o.Advice.Given {
		e.listAll()
	}
	l.promised, l.counted, l.advice = max(o.Share, o.Headroom), o.Held, o.Advice.Given
	if l.advice {
		l.promised = o.Advice.Share
	}
	l.pool.SetRoot(o.Shared, o.Level)
	l.pool.SetApart(o.Advice.Apart)
}

// heeds reports whether a limit may hold the node back. One that enforces its settings takes no advice.
func (n *member) heeds(l *limit) bool { return !l.advice || n.Guard.Shadow }

// share returns what the node should have. Whether or not it heeds its pool, it has its seat there, so
// that nodes in shadow get the shares that they would if all enforced.
func (n *member) share() power.Watts {
	if n.heeds(n.limits[len(n.limits)-1]) {
		return n.seat.Share()
	}
	return n.seat.Most()
}

// reseat puts each member in the pool of the innermost limit that the books have it under.
func (e *enclave) reseat() {
	e.followLimits()
	for _, l := range e.limits {
		l.members, l.stuck = l.members[:0], 0
		l.pool.Reset(nil)
		if !l.Offered() {
			l.promised = l.Offer()
		}
	}
	for place, n := range e.members {
		n.place, n.limits = place, n.limits[:0]
		for depth, kept := range n.Limits() {
			l := e.byPart[kept.Part()]
			if len(l.members) == 0 && depth > 0 {
				l.pool.Reset(&n.limits[depth-1].pool)
			}
			l.members, n.limits = append(l.members, n), append(n.limits, l)
		}
		n.seat, n.stuck = n.limits[len(n.limits)-1].pool.Add(place, len(e.members), n.Offer()), 0
	}
	e.nodesPerAgent = e.countNodesPerAgent()
	e.step = e.bestStep()
	e.whole().pool.SetStep(e.step)
	e.raises.waiting = slices.DeleteFunc(e.raises.waiting, func(n *member) bool { return n.place >= len(e.members) || e.members[n.place] != n })
	e.alarms = slices.Repeat([]clock.Time{clock.Never}, len(e.members))
	e.listAll()
	e.hurry()
}

func (e *enclave) bestStep() float64 { return allocate.Step(e.nodesPerAgent, e.manager.pacer.crowding) }

func (e *enclave) countNodesPerAgent() float64 {
	agents := map[netip.AddrPort]bool{}
	for _, n := range e.members {
		agents[n.addr] = true
	}
	return float64(max(len(e.members), 1)) / float64(max(len(agents), 1))
}

// outOfReach returns the watts under the limit that cannot be moved now.
func (l *limit) outOfReach() power.Watts { return l.stuck + l.Reserve() }

// unmovable returns those of them for which the root should cut other enclaves.
func (l *limit) unmovable() power.Watts { return l.stuck + l.Unclaimed() }

// awaited reports whether the root is waiting for watts that the limit's nodes hold.
func (l *limit) awaited() bool { return l.counted > l.Offer() }
