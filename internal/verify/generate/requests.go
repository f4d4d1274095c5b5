package generate

import (
	"fmt"
	"time"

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
			case 0: // under the floors
				e.Cap = floors - g.watts(1, 1000)
			case 1: // just above them
				e.Cap = floors + g.watts(0, headroom/10)
			case 2: // over the feed
				e.Cap = m.Feed + g.watts(1, 1000)
			case 3: // floors that cannot fit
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
		case 0: // too few nodes for a new enclave, as a rule
			e.To = fmt.Sprint(newEnclave, i+1)
		case 1, 2: // a few nodes of each enclave make a new one
			e.Nodes, e.To = nil, fmt.Sprint(newEnclave, i+1)
			stride := max(m.Nodes/(scenario.MinEnclave+16), 2)
			for node := 1 + first%stride; node <= m.Nodes; node += stride {
				e.Nodes = append(e.Nodes, node)
			}
		case 3: // the whole of the last enclave
			if last := (m.Enclaves()-1)*m.EnclaveSize + 1; last > m.Nodes/2 {
				e.Nodes = numbers(last, m.Nodes-last+1)
			}
		}
		g.Events = append(g.Events, e)
	}
}
