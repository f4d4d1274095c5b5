package manager

import (
	"cmp"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// An enclave whose nodes do not follow every change of their shares cannot live on the root's share: each cut of that would force
// writes. So its shares follow the root's level, and it asks for the watts that its nodes then take. See allocate.Ration.

// decideToAsk is called in each pass, before the level is found.
func (e *enclave) decideToAsk() {
	e.asks = len(e.whole().budgeted) > 0 && !e.guardsReserve()
}

// guardsReserve reports whether watts may be set aside for a quarantined device. The ledger knows nothing
// of those, so only shares that fit the offer keep the other nodes from them.
func (e *enclave) guardsReserve() bool { return e.hadTrial && e.whole().stuck > 0 }

// budgetAtLevel returns what the pool of a shared limit is to share while the enclave asks. The budget
// by its offer counts only if that has no room for what the nodes have, or if the level may be out of date.
func (e *enclave) budgetAtLevel(now clock.Time, l *limit, byOffer power.Watts) power.Watts {
	if !e.asks || !l.pool.Shared() || !e.manager.leaderAnswers(now) {
		return byOffer
	}
	if atLevel := l.pool.Taken(l.level); !l.OverOffered() || atLevel < byOffer {
		return atLevel
	}
	return byOffer
}

// forceCuts takes the nodes that have kept more than their shares down to those, until the offers
// fit. The largest cuts go first, and those of nodes with no write in hand go last.
func (e *enclave) forceCuts(now clock.Time) {
	order := func(n *member) float64 {
		if n.budget.Begun() && !n.budget.Affords(now) {
			return 1 - n.aboveShare()
		}
		return -n.aboveShare()
	}
	keeping := slices.Clone(e.whole().budgeted)
	slices.SortStableFunc(keeping, func(x, y *member) int { return cmp.Compare(order(x), order(y)) })
	for _, n := range keeping {
		if n.sharing && n.aboveShare() > 0 && slices.ContainsFunc(n.limits, (*limit).OverOffered) {
			n.lowered = n.lowered || n.aboveShare() > deepCut && slices.ContainsFunc(n.limits, func(l *limit) bool { return l.lowering })
			n.cutToShare(now)
		}
	}
}

func (n *member) cutToShare(now clock.Time) {
	n.lease.Lower(n.share())
	n.queue(now)
}

// sumAsks ends each pass. The slack covers raises that are made while a lower offer is on its way.
func (e *enclave) sumAsks() {
	for _, l := range e.limits {
		if l.ask = (wire.Ask{}); e.asks && l.pool.Shared() {
			l.ask = wire.Ask{Watts: l.sumTargets() + max(l.pool.Slack(), 1), Held: l.Held()}
		}
	}
}

// sumTargets returns what the limit's nodes will have, once their raises are made and their cuts have settled.
func (l *limit) sumTargets() power.Watts {
	sum := l.unshared()
	for _, n := range l.members {
		if n.sharing {
			sum += max(n.target(), n.lease.Offer()) - n.kept
		}
	}
	return sum
}
