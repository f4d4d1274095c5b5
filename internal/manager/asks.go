package manager

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/thrift"
	"wattlease/internal/protocol/wire"
)

// An enclave whose nodes do not follow every change of their shares cannot live on the root's share: each cut of that would force
// writes. So its shares follow the root's level, and it asks for the watts that its nodes then take. See allocate.Ration.

// decideToAsk is called in each pass, before the level is found.
func (e *enclave) decideToAsk() {
	before := e.letsStay
	if e.letsStay = e.mayStay(); before && !e.letsStay {
		e.reviewStays()
	}
	e.asks = e.letsStay || len(e.whole().budgeted) > 0 && !e.guardsReserve()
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
	if atLevel := l.pool.Taken(l.level); !l.overflows() || atLevel < byOffer || l.cutsCouldFit(now) {
		return atLevel
	}
	return byOffer
}

// cutsCouldFit reports whether forceCuts can make the offers fit without a lower level. That level would pay for
// the raises that wait here from this enclave's lowest jobs alone, and cut those far under their parts elsewhere.
func (l *limit) cutsCouldFit(now clock.Time) bool {
	sum := l.unshared()
	for _, n := range l.members {
		if n.sharing && n.isBudgeted() {
			sum += min(n.share(), n.lease.Offer()-n.slightCut(now)) - n.kept
		} else if n.sharing {
			sum += min(n.share(), n.lease.Offer()) - n.kept
		}
	}
	return len(l.budgeted) > 0 && sum <= l.Offer()
}

// forceCuts makes the offers fit. The nodes that are furthest above their shares go first, and those with no write
// in hand go last. The others stand in for those, if a slight cut under their own shares is enough.
func (e *enclave) forceCuts(now clock.Time) {
	able, unable := []*member(nil), slices.Collect(e.among(e.staying))
	var covered, lacking power.Watts
	for _, n := range e.whole().budgeted {
		switch {
		case !n.sharing:
		case !n.thrift.Budget.Begun() || n.thrift.Budget.Affords(now, 1):
			able, covered = append(able, n), covered+n.slightCut(now)
		default:
			unable, lacking = append(unable, n), lacking+max(n.lease.Offer()-n.share(), 0)
		}
	}
	furthest := func(x, y *member) int { return cmp.Compare(y.aboveShare(), x.aboveShare()) }
	if now.Sub(e.forced) > thrift.Deliberation && slices.ContainsFunc(e.limits, (*limit).overflows) { // one lowering may come in several offers
		e.forced, e.forcedBefore = now, e.forced
	}
	slices.SortStableFunc(able, furthest)
	slices.SortStableFunc(unable, func(x, y *member) int { // others must make room for a cut that waits behind another
		return cmp.Or(cmp.Compare(x.lease.WaitingCuts(), y.lease.WaitingCuts()), furthest(x, y))
	})
	for _, n := range able {
		if (n.aboveShare() > 0 || lacking <= covered) && slices.ContainsFunc(n.limits, (*limit).overflows) {
			n.cutTo(now, min(n.share(), n.lease.Offer()-n.slightCut(now)))
		}
	}
	for _, n := range unable {
		if n.aboveShare() > 0 && slices.ContainsFunc(n.limits, (*limit).overflows) {
			n.lowered = n.lowered || slices.ContainsFunc(n.limits, func(l *limit) bool { return l.lowering })
			if n.cutTo(now, n.share()); n.isBudgeted() && e.keepsForcing(now) {
				n.cutTo(now, n.sent.headroom-n.slightCut(now))
			}
		}
	}
}

// noteUnheardCuts finds what stuck nodes hold beyond their offers. The kernel would make room for that
// by slight cuts of all the others, and so cost each of those a write at every step of a falling cap.
func (l *limit) noteUnheardCuts() {
	if l.unheard = 0; len(l.Stuck) > 0 && len(l.budgeted) > 0 {
		for _, n := range l.members {
			l.unheard += max(l.StuckWith(&n.lease)-n.lease.Offer(), 0)
		}
	}
}

// overflows reports whether the kernel would lower the nodes' offers.
func (l *limit) overflows() bool {
	return l.OverOffered() || l.unheard > 0 && l.NodesOffers()+l.unheard > l.Offer()
}

// keepsForcing reports whether two cuts have lately been forced. More will most likely follow, as under a ramp.
func (e *enclave) keepsForcing(now clock.Time) bool {
	const lately = 8 * time.Second
	return e.forcedBefore != 0 && now.Sub(e.forcedBefore) < lately
}

// slightCut takes nothing of a job's minimum.
func (n *member) slightCut(now clock.Time) power.Watts {
	least, _ := n.JobRange.Above(n.Floor, n.lease.Most())
	return max(min(n.thrift.LeastForced(now), n.lease.Offer()-least-n.kept), 0)
}

func (n *member) cutTo(now clock.Time, headroom power.Watts) {
	n.lease.Lower(headroom)
	n.queue(now)
}

// sumAsks ends each pass. The slack covers raises that are made while a lower offer is on its way.
func (e *enclave) sumAsks(now clock.Time) {
	if e.letsStay {
		e.sumOverdue(now)
	}
	for _, l := range e.limits {
		if l.ask = (wire.Ask{}); e.asks && l.pool.Shared() {
			l.ask = wire.Ask{Watts: e.sumTargets(l) + max(l.pool.Slack(), 1), Held: l.Held()}
			if e.letsStay && len(l.budgeted) == 0 {
				l.markPatience()
			} else {
				l.ask.Patient = wire.PatientPart(l.patient, l.ask.Watts-l.ask.Held)
			}
		}
	}
}

// sumTargets returns what the limit's nodes will have, once their raises are made and their cuts have settled.
func (e *enclave) sumTargets(l *limit) power.Watts {
	sum := l.unshared()
	if sum == 0 && l == e.whole() && len(l.budgeted) == 0 { // the usual case, which needs no walk over the members
		for place := range e.raises.waiting.all {
			sum += e.raises.byPlace[place].lacks
		}
		return sum + l.NodesOffers()
	}
	for _, n := range l.members {
		if n.sharing {
			sum += max(n.target(), n.lease.Offer()) - n.kept
		}
	}
	return sum
}
