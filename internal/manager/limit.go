package manager

import (
	"net/netip"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/ledger"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// limit is one of the leases that a manager splits: the enclave's own, or that of its part of
// a circuit. A node's account is in the ledgers of all the limits that it is under.
type limit struct {
	part     uint32
	members  []*member
	ledger   ledger.Ledger
	takeover takeover
	pool     allocate.Pool
	stuck    power.Watts // held by the members that do not answer
	scarce   bool        // as in wire.Grant. The root says so of a shared limit, and each sweep of any other
	starves  bool        // it had no room for a member that has waited long, in the last pass

	// From the newest offer that had it.
	offered  uint64      // its number among those taken in; 0 if there has been none
	promised power.Watts // what the offer will rise to

	counted  power.Watts // what the root counts as held, as far as this manager knows
	reported wire.Use    // in the last summary that had it
	version  uint64      // of its pool then
	wants    water.Curve // storage for reported.Wants
}

// whole returns the enclave's own limit.
func (e *enclave) whole() *limit { return e.limits[0] }

// limit returns a part's limit. One that is new has come into being after the tenure began.
// No predecessor knew of it, so any unclaimed watts may be in it, and it binds like a lowering.
func (e *enclave) limit(part uint32) *limit {
	l := e.byPart[part]
	if l == nil {
		l = e.addLimit(part, e.whole().takeover.reserve.Held())
		l.takeover.fitted, l.takeover.over = true, e.whole().takeover.over
	}
	return l
}

func (e *enclave) addLimit(part uint32, inherited power.Watts) *limit {
	l := &limit{part: part}
	l.takeover.reserve = l.ledger.Open()
	l.takeover.reserve.Inherit(0, inherited, e.predecessorsEnd())
	e.limits, e.byPart[part] = append(e.limits, l), l
	return l
}

func (e *enclave) accept(o wire.PartOffer) {
	l := e.limit(o.Part)
	l.offered, l.promised, l.counted = e.offers, max(o.Share, o.Headroom), o.Held
	l.ledger.SetLimit(o.Headroom)
	l.ledger.BarRaises(o.OverLimit)
	l.takeover.highest = max(l.takeover.highest, o.Headroom)
	l.pool.SetRoot(o.Shared, o.Level)
	if o.Shared {
		l.scarce = o.Scarce
	}
}

// rewire puts each member under the limits of the parts that the roster names.
func (e *enclave) rewire() {
	for _, l := range e.limits {
		l.members, l.stuck = l.members[:0], 0
		l.pool.Reset(nil)
	}
	for place, n := range e.members {
		n.enterLimits()
		for depth, l := range n.limits {
			if len(l.members) == 0 && depth > 0 {
				l.pool.Reset(&n.limits[depth-1].pool)
			}
			l.members = append(l.members, n)
		}
		n.seat, n.stuck = n.limits[len(n.limits)-1].pool.Add(place, len(e.members), n.account.Offer()), 0
	}
	e.whole().pool.SetSteps(e.nodesPerAgent())
	for _, l := range e.limits {
		if l.offered == 0 { // until the root has said more, its nodes keep what they have
			l.promised = l.ledger.Held()
			l.ledger.SetLimit(l.promised)
			l.ledger.BarRaises(true)
		}
	}
	e.dropEndedLimits()
	e.wakeAll()
}

func (e *enclave) nodesPerAgent() float64 {
	agents := map[netip.AddrPort]bool{}
	for _, n := range e.members {
		agents[n.Addr] = true
	}
	return float64(max(len(e.members), 1)) / float64(max(len(agents), 1))
}

func (n *member) enterLimits() {
	if len(n.limits) > 0 && n.parts == n.Parts {
		return
	}
	e := n.enclave
	n.account.Close()
	n.parts, n.limits = n.Parts, append(n.limits[:0], e.whole())
	for _, part := range n.Parts {
		if part != wire.Whole {
			n.limits = append(n.limits, e.limit(part))
		}
	}
	for _, l := range n.limits {
		n.account.Enter(&l.ledger)
	}
}

// dropEndedLimits forgets the parts that neither the newest offer nor the roster has.
func (e *enclave) dropEndedLimits() {
	e.limits = slices.DeleteFunc(e.limits, func(l *limit) bool {
		ended := l.offered != e.offers && len(l.members) == 0
		if ended {
			delete(e.byPart, l.part)
		}
		return ended
	})
}

// wired reports whether the roster says which nodes each offered part has. Until it does nothing
// is granted, since a grant might prolong or raise watts in a circuit that has just been added.
func (e *enclave) wired() bool { return e.roster.version != 0 && e.roster.version >= e.wiredAt }

// outOfReach returns the watts under the limit that cannot be moved now.
func (l *limit) outOfReach() power.Watts { return l.stuck + l.takeover.reserve.Held() }

// awaited reports whether the root is waiting for watts that the limit's nodes hold.
func (l *limit) awaited() bool { return l.counted > l.ledger.Limit() }

func (l *limit) isScarce() bool { return l.scarce }

// followScarcity looks at the limits that the root does not divide.
func (e *enclave) followScarcity() {
	for _, l := range e.limits {
		if !l.pool.Shared() {
			l.scarce = l.pool.Scarce(l.scarce)
		}
	}
}
