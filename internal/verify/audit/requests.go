package audit

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/anishathalye/porcupine"

	"wattlease/internal/base/power"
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
			a.breakAt(CapChange, c.sent, a.describe(c), "not linearizable: it was refused, but fitted all the while that it was under way")
		}
	}
	slices.SortStableFunc(order, func(x, y placed) int { return cmp.Compare(x.happened, y.happened) })
	if n := a.linearizable(order); n < len(order) {
		c := order[n]
		a.breakAt(CapChange, c.sent, a.describe(c.change), "not linearizable: a change with a later revision was saved before it was sent")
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

func (a *auditor) checkSaved(c *change) {
	r := a.firstFrom(c.revision)
	switch {
	case r == len(a.revisions):
		if c.outcome == scenario.OK {
			a.breakAt(CapChange, min(c.answered, a.end), a.describe(c), "saved as revision %d, which the ledger never reaches", c.revision)
		}
	case a.revisions[r].TimeUS < c.sent-a.slack:
		a.breakAt(CapChange, c.sent, a.describe(c), "not linearizable: its revision, %d, was applied before it was sent", c.revision)
	case !a.outcomes(c, c.position-1).saved, c.do == scenario.SetCap && a.revisions[r].Revision == c.revision && a.revisions[r].Floors > c.watts:
		a.breakAt(CapChange, c.applied, a.describe(c), "saved as revision %d, but the feed, the floors, the circuits or the enclaves' sizes do not allow it", c.revision)
	}
}

// latest is the last time at which a request can have been decided.
func (a *auditor) latest(c *change) int64 {
	if c.outcome == scenario.Refused && c.answered == never {
		return c.sent + longestRefusal
	}
	return max(min(c.answered, c.applied), c.sent) + a.slack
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

// possible is what a correct cluster could have answered. It can be both: the
// record does not show when an old floor stopped being reserved, nor whether a
// doubtful change was saved.
type possible struct{ saved, refused bool }

// outcomes judges a request as if the given number of saved changes had happened.
func (a *auditor) outcomes(c *change, happened int) possible {
	switch c.do {
	case scenario.Move:
		return a.moveOutcomes(c, happened)
	case scenario.SetFloor:
		return a.floorOutcomes(c, happened)
	}
	aboveFeed := c.do == scenario.SetCap && c.watts > a.Scenario.Feed()
	// A request from outside the scenario may follow a change of the feed, which no record shows.
	if aboveFeed && slices.ContainsFunc(a.Scenario.Events, func(e scenario.Event) bool { return e.Cap == c.watts }) {
		return possible{refused: true}
	}
	if c.circuit == noCircuit {
		return possible{refused: true}
	}
	floors := a.floorsAfter(c, happened)[c.circuit]
	return possible{saved: floors.least <= c.watts, refused: floors.most > c.watts || aboveFeed}
}

// floorOutcomes judges a floor by the cap, and by every circuit around its nodes.
func (a *auditor) floorOutcomes(c *change, happened int) possible {
	outOfRange := func(node int) bool { return c.watts < a.sheets[node-1].Min || c.watts > a.sheets[node-1].Max }
	if slices.ContainsFunc(c.nodes, outOfRange) {
		return possible{refused: true}
	}
	p, floors := possible{saved: true}, a.floorsAfter(c, happened)
	for _, node := range c.nodes {
		for circuit := range a.wiring.Around(node) {
			limit := a.limits[circuit].after(happened)
			p.saved = p.saved && floors[circuit].least <= limit
			p.refused = p.refused || floors[circuit].most > limit
		}
	}
	return p
}

// reserved is what a circuit's reserved floors may sum to.
type reserved struct{ least, most power.Watts }

// floorsAfter returns each circuit's floors if a request is saved after so many changes.
func (a *auditor) floorsAfter(c *change, happened int) []reserved {
	sums := make([]reserved, len(a.limits))
	a.eachClaimed(a.floors, c, happened, func(node int, named bool, last *change, others []*change) {
		low, high := last.watts, last.watts
		for _, other := range others {
			high = max(high, other.watts)
			if other.isDoubtful() {
				low = min(low, other.watts)
			}
		}
		if named {
			low, high = c.watts, max(high, c.watts)
		}
		for circuit := range a.wiring.Around(node) {
			sums[circuit].least += low
			sums[circuit].most += high
		}
	})
	return sums
}

// eachClaimed visits every node with the last change of it that has happened,
// and the others that may count while c is under way: doubtful ones, and earlier
// ones that were not yet replaced.
func (a *auditor) eachClaimed(all [][]claim, c *change, happened int, visit func(node int, named bool, last *change, others []*change)) {
	var others []*change
	nodes, latest := c.nodes, a.latest(c)
	for i, claims := range all {
		named := len(nodes) > 0 && nodes[0] == i+1
		if named {
			nodes = nodes[1:]
		}
		last := claims[0].change
		others = others[:0]
		for _, other := range claims {
			if other.position > happened || other.sent > latest {
				continue
			}
			if !other.isDoubtful() {
				last = other.change
			}
			if other.to > c.sent-a.slack {
				others = append(others, other.change)
			}
		}
		visit(i+1, named, last, others)
	}
}

// plainName is a name that no cluster has reason to refuse.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,15}$`)

func (a *auditor) moveOutcomes(c *change, happened int) possible {
	if a.machine.FollowJobs { // the root's own moves are not recorded
		return possible{saved: len(c.nodes) <= scenario.MaxEnclave, refused: true}
	}
	least, most, touched := map[string]int{}, map[string]int{}, map[string]bool{c.enclave: true}
	a.eachClaimed(a.enclaves, c, happened, func(_ int, named bool, last *change, others []*change) {
		places := []string{last.enclave}
		for _, other := range others {
			if other.isDoubtful() && !slices.Contains(places, other.enclave) {
				places = append(places, other.enclave)
			}
		}
		if named {
			for _, place := range places {
				touched[place] = true
			}
			places = append(places[:0], c.enclave)
		}
		for _, place := range places {
			most[place]++
		}
		if len(places) == 1 {
			least[places[0]]++
		}
	})
	p := possible{saved: true, refused: !plainName.MatchString(c.enclave)}
	for name := range touched {
		low, high := least[name], most[name]
		p.saved = p.saved && low <= scenario.MaxEnclave && (low == 0 || high >= scenario.MinEnclave)
		p.refused = p.refused || high > scenario.MaxEnclave || low < scenario.MinEnclave && high > 0
	}
	return p
}
