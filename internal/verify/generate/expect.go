package generate

import (
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// answered reports whether a request sent at a time is certain of a prompt answer.
func (g *generator) answered(at time.Duration) bool {
	return !slices.ContainsFunc(g.Events, func(e scenario.Event) bool {
		hitsRoot := slices.ContainsFunc(e.Target, scenario.Target.IsRoot)
		return hitsRoot && e.At-promptly < at && at < e.At+e.For+2*promptly
	})
}

// expectLimits marks the caps, limits and floors whose outcome is the same in every order
// of the requests, and however long old floors stay reserved.
func (g *generator) expectLimits() {
	wiring, numbers := g.Machine.Wiring(), g.Machine.CircuitNumbers()
	limits := g.limitRanges(wiring, numbers)
	floorsFit := func(nodes []int) bool {
		for _, node := range nodes {
			for circuit := range wiring.Around(node) {
				if limits[circuit].mostFloors > limits[circuit].lowest {
					return false
				}
			}
		}
		return true
	}
	for i := range g.Events {
		e := &g.Events[i]
		circuit, watts, setsLimit := numbers[e.Circuit], e.Cap+e.Limit, e.Do == scenario.SetCap || e.Do == scenario.SetLimit
		switch {
		case !g.answered(e.At):
		case setsLimit && !limits[circuit].allows(watts):
			e.Expect = scenario.Refused
		case setsLimit && watts >= limits[circuit].mostFloors:
			e.Expect = scenario.OK
		case e.Do == scenario.SetFloor && !g.canBeFloor(e, limits[scenario.WholeMachine].highest):
			e.Expect = scenario.Refused
		case e.Do == scenario.SetFloor && floorsFit(e.Nodes):
			e.Expect = scenario.OK
		}
	}
}

// limitRange is what the cap or a circuit's limit, and the floors under it, may come to in a run.
type limitRange struct {
	lowest, highest         power.Watts
	firstFloors, mostFloors power.Watts
	ceiling                 power.Watts // above which it is refused
}

// allows reports whether a limit would be saved while every floor is at its lowest.
func (r *limitRange) allows(limit power.Watts) bool {
	return r.firstFloors <= limit && limit <= r.ceiling
}

// limitRanges returns the range of each circuit of the wiring.
func (g *generator) limitRanges(wiring *scenario.Wiring, numbers map[string]int) []limitRange {
	m := &g.Machine
	ranges := []limitRange{{lowest: m.Cap, highest: m.Cap, firstFloors: m.FirstFloors(), ceiling: g.Feed()}}
	for _, c := range m.Circuits {
		ranges = append(ranges, limitRange{lowest: c.Limit, highest: c.Limit, firstFloors: g.eachOf(c.Nodes, usual.Min), ceiling: math.MaxInt64})
	}
	for _, e := range g.Events {
		if r, watts := &ranges[numbers[e.Circuit]], e.Cap+e.Limit; r.allows(watts) {
			r.lowest, r.highest = min(r.lowest, watts), max(r.highest, watts)
		}
	}
	highestFloors := make([]power.Watts, m.Nodes+1)
	for _, e := range g.Events {
		if e.Do == scenario.SetFloor && g.canBeFloor(&e, ranges[scenario.WholeMachine].highest) {
			for _, node := range e.Nodes {
				highestFloors[node] = max(highestFloors[node], e.Floor)
			}
		}
	}
	for node := 1; node <= m.Nodes; node++ {
		for circuit := range wiring.Around(node) {
			ranges[circuit].mostFloors += max(highestFloors[node], m.Sheet(node).Min)
		}
	}
	return ranges
}

// canBeFloor reports whether a floor would be saved under a cap while every other is at its lowest.
func (g *generator) canBeFloor(e *scenario.Event, limit power.Watts) bool {
	floors := g.Machine.FirstFloors()
	for _, node := range e.Nodes {
		sheet := g.Machine.Sheet(node)
		if e.Floor < sheet.Min || e.Floor > sheet.Max {
			return false
		}
		floors += e.Floor - sheet.Min
	}
	return floors <= limit
}

// expectMoves follows the enclaves' members for as long as the moves' order is certain.
func (g *generator) expectMoves() {
	m := &g.Machine
	var moves []*scenario.Event
	for i := range g.Events {
		if e := &g.Events[i]; e.Do == scenario.Move {
			moves = append(moves, e)
			if strings.HasPrefix(e.To, newEnclave) && len(e.Nodes) < scenario.MinEnclave && g.answered(e.At) {
				e.Expect = scenario.Refused
			}
		}
	}
	if m.FollowJobs {
		return
	}
	homes := make([]string, m.Nodes)
	for i := range homes {
		homes[i] = m.EnclaveOf(i + 1)
	}
	for i, e := range moves {
		if !g.answered(e.At) || i+1 < len(moves) && moves[i+1].At < e.At+promptly {
			return
		}
		after := slices.Clone(homes)
		for _, node := range e.Nodes {
			after[node-1] = e.To
		}
		e.Expect = scenario.Refused
		if sizesFit(after) {
			e.Expect, homes = scenario.OK, after
		}
	}
}

func sizesFit(homes []string) bool {
	sizes := map[string]int{}
	for _, home := range homes {
		sizes[home]++
	}
	for _, size := range sizes {
		if size < scenario.MinEnclave || size > scenario.MaxEnclave {
			return false
		}
	}
	return true
}
