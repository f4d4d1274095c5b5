package audit

import (
	"cmp"
	"slices"

	"github.com/anishathalye/porcupine"

	"wattlease/internal/verify/scenario"
)

// longestRefusal bounds a refusal whose time is not recorded: a client retries
// for 10 s, and its last try may take as long again.
const longestRefusal = 20 * second

// checkRequests checks that nothing saved was lost, and that the requests are
// linearizable.
//
// A free search tries every subset of 40 concurrent refusals before it gives up.
// But there is only one order worth trying: the revisions fix that of the saved
// changes, and a refusal, which changes nothing, is best put as early as it can
// go. Porcupine checks that order against the times.
func (a *auditor) checkRequests() {
	parallel(len(a.saved), func(i int) { a.checkSaved(a.saved[i]) })
	var order []placed
	for _, c := range a.saved {
		order = append(order, placed{c, c.position})
	}
	for _, c := range slices.SortedFunc(slices.Values(a.refused), bySent) {
		if happened, ok := a.placeRefusal(c, order); ok {
			order = append(order, placed{c, happened})
		} else {
			a.violatedAt(CapChange, c.sent, a.describe(c), "not linearizable: it was refused, but fitted all the while that it was under way")
		}
	}
	slices.SortStableFunc(order, func(x, y placed) int { return cmp.Compare(x.happened, y.happened) })
	if n := a.linearizable(order); n < len(order) {
		c := order[n]
		a.violatedAt(CapChange, c.sent, a.describe(c.change), "not linearizable: a change with a later revision was saved before it was sent")
	}
}

// placed is a request, and how many saved changes have happened once it has.
type placed struct {
	*change
	happened int
}

// placeRefusal finds the earliest state that explains a refusal, after all that
// was decided before it was sent.
func (a *auditor) placeRefusal(c *change, others []placed) (happened int, ok bool) {
	last := len(a.saved)
	for _, other := range others {
		if a.latest(other.change) < c.sent {
			happened = max(happened, other.happened)
		} else if other.sent > a.latest(c) {
			last = min(last, other.happened-1)
		}
	}
	for ; happened <= last; happened++ {
		if a.outcomes(c, happened).refused {
			return happened, true
		}
	}
	return 0, false
}

// checkSaved checks that the ledger has a saved change, and that it should not have been refused.
func (a *auditor) checkSaved(c *change) {
	r := a.firstFrom(c.revision)
	if r == len(a.revisions) {
		if c.outcome == scenario.OK {
			a.violatedAt(CapChange, min(c.answered, a.end), a.describe(c), "saved as revision %d, which the ledger never reaches", c.revision)
		}
		return
	}
	line := &a.revisions[r]
	underLedgersFloors := c.do == scenario.SetCap && line.Revision == c.revision && line.Floors > c.watts
	switch {
	case line.TimeUS < c.sent-a.clockError:
		a.violatedAt(CapChange, c.sent, a.describe(c), "not linearizable: its revision, %d, was applied before it was sent", c.revision)
	case underLedgersFloors || !a.outcomes(c, c.position-1).saved:
		a.violatedAt(CapChange, c.applied, a.describe(c), "saved as revision %d, but the feed, the floors, the circuits or the enclaves' sizes do not allow it", c.revision)
	}
}

// latest is the last time at which a request can have been decided.
func (a *auditor) latest(c *change) int64 {
	if c.outcome == scenario.Refused && c.answered == never {
		return c.sent + longestRefusal
	}
	return max(min(c.answered, c.applied), c.sent) + a.clockError
}

// linearizable returns how many of the requests, from the first, can have taken
// effect in the order given, each between its sending and its answer.
func (a *auditor) linearizable(order []placed) int {
	model := porcupine.Model{
		Init: func() any { return 0 },
		Step: func(next, rank, _ any) (bool, any) { return rank == next, next.(int) + 1 },
	}
	operations := make([]porcupine.Operation, len(order))
	for rank, c := range order {
		operations[rank] = porcupine.Operation{Input: rank, Call: c.sent, Return: a.latest(c.change)}
	}
	result, info := porcupine.CheckOperationsVerbose(model, operations, 0)
	if result == porcupine.Ok {
		return len(order)
	}
	longest := 0
	for _, part := range slices.Concat(info.PartialLinearizations()...) {
		longest = max(longest, len(part))
	}
	return longest
}
