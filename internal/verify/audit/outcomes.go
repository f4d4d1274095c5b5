package audit

import (
	"regexp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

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
	if len(a.halls) > 0 {
		floors = reserved{a.machine.Bases(), a.machine.Bases()}
	}
	room := c.watts - a.otherMostUnder(c.circuit)
	return possible{saved: floors.least <= room, refused: floors.most > room || aboveFeed}
}

// checkFeed doubts a saved cap above the scenario's feed. That is right only if someone
// raised the feed, which no record shows.
func (a *auditor) checkFeed() {
	for _, c := range a.saved {
		if c.do == scenario.SetCap && c.watts > a.Scenario.Feed() {
			a.doubt("%s was saved above the scenario's feed of %v", a.describe(c), a.Scenario.Feed())
		}
	}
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
			limit := min(a.limits[circuit].after(happened)-a.otherMostUnder(circuit), a.base)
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
	underWay := interval{c.sent - a.clockError, a.latest(c) + 1}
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
		if !named || c.watts >= last.watts { // what the request itself lowers is room for its raises
			low = max(low, a.lowestCarried(node, underWay))
		}
		for circuit := range a.wiring.Around(node) {
			sums[circuit].least += low
			sums[circuit].most += high
		}
	})
	return sums
}

// lowestCarried returns the lowest floor that a node had during a time. That much was reserved,
// even if a lower one had been saved.
func (a *auditor) lowestCarried(node int, during interval) power.Watts {
	rows := a.Settings.Rows[node-1]
	first := newestAt(rows, during.from)
	if first < 0 {
		return a.sheets[node-1].Min
	}
	lowest := rows[first].Floor
	for i := first + 1; i < len(rows) && rows[i].TimeUS < during.to; i++ {
		lowest = min(lowest, rows[i].Floor)
	}
	return power.Watts(lowest)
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
			if other.to > c.sent-a.clockError {
				others = append(others, other.change)
			}
		}
		visit(i+1, named, last, others)
	}
}

// plainName is a name that no cluster has reason to refuse.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,15}$`)

// moveOutcomes judges a move by the least and the most nodes that each enclave it touches may be left with.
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
		low, high := least[name], most[name] // an enclave that is emptied ends, which is allowed
		mayFit := low <= scenario.MaxEnclave && (low == 0 || high >= scenario.MinEnclave)
		mayBeTooSmall := low < scenario.MinEnclave && high > 0
		p.saved = p.saved && mayFit
		p.refused = p.refused || mayBeTooSmall || high > scenario.MaxEnclave
	}
	return p
}
