package generate

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// promptly is ample time for healthy roots to elect a leader or to answer a request.
const promptly = 2 * time.Second

// newEnclave starts the name of an enclave that exactly one move makes.
const newEnclave = "made"

// operators has everyone send a request at each of two instants, and one more
// at a time of their own. Some requests are certain to be refused, and some may be.
func (g *generator) operators(count int) {
	m := &g.Machine
	floors, headroom := m.FirstFloors(), m.Cap-m.FirstFloors()
	m.Feed = floors + headroom*11/10
	rushes := []time.Duration{g.requestTime(), g.requestTime()}
	for range count {
		for _, at := range append(rushes, g.requestTime()) {
			e, p := scenario.Event{At: at, Do: scenario.SetCap}, pick(g, g.partitions()...)
			switch g.rng.IntN(17) {
			case 0:
				e.Cap = floors - g.watts(1, 1000)
			case 1:
				e.Cap = floors + g.watts(0, headroom/10)
			case 2:
				e.Cap = m.Feed + g.watts(1, 1000)
			case 3:
				e.Do, e.Nodes, e.Floor = scenario.SetFloor, numbers(1, m.Nodes), p.Max
			case 4, 5, 6:
				e.Do, e.Nodes, e.Floor = scenario.SetFloor, g.neighbours(p.Nodes, 0.5), p.Min
			case 7, 8, 9, 10:
				e.Do, e.Nodes, e.Floor = scenario.SetFloor, g.neighbours(p.Nodes, 0.1), g.watts(p.Min, (p.Min+p.Max)/2)
			default:
				e.Cap = g.watts(floors+headroom/3, m.Feed)
			}
			g.Events = append(g.Events, e)
		}
	}
}

// requestTime is often just after a fault begins.
func (g *generator) requestTime() time.Duration {
	last := g.Duration - min(calm/2, g.Duration/2)
	if len(g.Events) > 0 && g.chance(0.4) {
		return min(pick(g, g.Events...).At+g.span(0, 100*time.Millisecond), last)
	}
	return g.span(time.Second, last)
}

// moves splits, merges and shifts enclaves, and asks for some that are too small.
// The enclaves in the machine's first half, which faults name, never end.
func (g *generator) moves(count int) {
	m := &g.Machine
	for i := range count {
		first := 1 + g.rng.IntN(m.Nodes)
		e := scenario.Event{At: g.requestTime(), Do: scenario.Move, To: m.EnclaveOf(1 + g.rng.IntN(m.Nodes))}
		e.Nodes = numbers(first, min(1+g.rng.IntN(m.EnclaveSize/4), m.Nodes-first+1))
		switch g.rng.IntN(6) {
		case 0:
			e.To = fmt.Sprint(newEnclave, i+1)
		case 1, 2: // a few nodes of each enclave make a new one
			e.Nodes, e.To = nil, fmt.Sprint(newEnclave, i+1)
			stride := max(m.Nodes/(scenario.MinEnclave+16), 2)
			for node := 1 + first%stride; node <= m.Nodes; node += stride {
				e.Nodes = append(e.Nodes, node)
			}
		case 3:
			if last := (m.Enclaves()-1)*m.EnclaveSize + 1; last > m.Nodes/2 {
				e.Nodes = numbers(last, m.Nodes-last+1)
			}
		}
		g.Events = append(g.Events, e)
	}
}

// answered reports whether a request sent at a time is certain of a prompt answer.
func (g *generator) answered(at time.Duration) bool {
	return !slices.ContainsFunc(g.Events, func(e scenario.Event) bool {
		hitsRoot := slices.ContainsFunc(e.Target, func(t scenario.Target) bool { return isRoot(t.Kind) })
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
		if e.Expect = scenario.Refused; sizesFit(after) {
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
