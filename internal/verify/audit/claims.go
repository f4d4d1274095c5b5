package audit

import (
	"slices"

	"wattlease/internal/verify/scenario"
)

// claim is the time during which a change may be what is in force: from when it
// was sent until a later one has replaced it. While requests are under way,
// several claims hold at once.
type claim struct {
	*change
	interval
}

// claimsOf takes changes of one thing in the order saved, and the time at which
// each replaces those before it.
func claimsOf(changes []*change, replaces func(*change) int64) []claim {
	claims := make([]claim, len(changes))
	until := never
	for i, c := range slices.Backward(changes) {
		claims[i] = claim{c, interval{c.sent, until}}
		if c.outcome == scenario.Unknown {
			claims[i].from = c.applied
		}
		until = min(until, replaces(c))
	}
	return claims
}

// readClaims lists what each node's floor and enclave may be: its first, the
// saved changes in order, and then the doubtful ones, which may land at any time.
func (a *auditor) readClaims() {
	replaces := map[*change]int64{} // when each change ends the claims before it
	for _, c := range a.saved {
		// A change that is never done must still show once all has been quiet for long.
		replaces[c] = c.done
		if c.done == never && c.outcome == scenario.OK {
			replaces[c] = a.quietAfter(c.applied)
		}
	}
	build := func(do scenario.Action, first func(node int) *change) [][]claim {
		changes := make([][]*change, a.machine.Nodes)
		for i := range changes {
			changes[i] = []*change{first(i + 1)}
		}
		eachNamed(a.saved, do, func(c *change, i int) { changes[i] = append(changes[i], c) })
		claims := make([][]claim, a.machine.Nodes)
		for i := range claims {
			claims[i] = claimsOf(changes[i], func(c *change) int64 { return replaces[c] })
		}
		eachNamed(a.doubtful, do, func(c *change, i int) { claims[i] = append(claims[i], claim{c, interval{c.sent, never}}) })
		return claims
	}
	a.floors = build(scenario.SetFloor, func(node int) *change { return &change{watts: a.sheets[node-1].Min, sent: longAgo} })
	a.enclaves = build(scenario.Move, func(node int) *change { return &change{enclave: a.machine.EnclaveOf(node), sent: longAgo} })
}

// eachNamed visits the index of every node that the changes of one kind name.
func eachNamed(changes []*change, do scenario.Action, visit func(c *change, index int)) {
	for _, c := range changes {
		if c.do == do {
			for _, node := range c.nodes {
				visit(c, node-1)
			}
		}
	}
}

// isDoubtful tells a change that may never have been saved.
func (c *change) isDoubtful() bool { return c.outcome == scenario.Unknown && c.position == 0 }

// unclaimed returns the first part of during that no matching claim covers.
func unclaimed(claims []claim, during interval, matches func(*change) bool) interval {
	coversStart := func(c claim) bool { return c.holds(during.from) && matches(c.change) }
	for !during.empty() {
		i := slices.IndexFunc(claims, coversStart)
		if i < 0 {
			break
		}
		during.from = claims[i].to
	}
	for _, c := range claims {
		if c.from > during.from && !c.empty() && matches(c.change) {
			during.to = min(during.to, c.from)
		}
	}
	return during
}

// inForce returns the oldest change that has not been replaced at a time.
func inForce(claims []claim, at int64) *change {
	return claims[slices.IndexFunc(claims, func(c claim) bool { return at < c.to })].change
}

// eachUnclaimed visits every part of during that no matching claim covers.
func (a *auditor) eachUnclaimed(claims []claim, during interval, matches func(*change) bool, visit func(excess)) {
	for gap := unclaimed(claims, during, matches); !gap.empty(); gap = unclaimed(claims, interval{gap.to, during.to}, matches) {
		visit(excess{interval: gap, certain: gap.to-gap.from > a.clockError})
	}
}
