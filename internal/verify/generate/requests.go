package generate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// settle is ample time for healthy roots to elect a leader or to answer a request.
const settle = 2 * time.Second

// newEnclave starts the name of an enclave that exactly one move makes.
const newEnclave = "made"

// operators has everyone send a request at each of two instants, and one more
// at a time of their own. Some requests are certain to be refused, and some may be.
func (g *generator) operators(count int) {
	m := &g.Machine
	floors, headroom := g.each(m.Min), m.Cap-g.each(m.Min)
	rushes := []time.Duration{g.requestTime(), g.requestTime()}
	for range count {
		for _, at := range append(rushes, g.requestTime()) {
			e := scenario.Event{At: at, Do: scenario.SetCap, Cap: floors + g.watts(headroom/3, headroom*11/10)}
			switch g.rng.IntN(16) {
			case 0:
				e.Cap = floors - g.watts(1, 1000)
			case 1:
				e.Cap = floors + g.watts(0, headroom/10)
			case 2:
				e = scenario.Event{At: at, Do: scenario.SetFloor, Nodes: numbers(1, m.Nodes), Floor: m.Max}
			case 3, 4, 5:
				e = scenario.Event{At: at, Do: scenario.SetFloor, Nodes: g.neighbours(0.5), Floor: m.Min}
			case 6, 7, 8, 9:
				e = scenario.Event{At: at, Do: scenario.SetFloor, Nodes: g.neighbours(0.1), Floor: g.watts(m.Min, (m.Min+m.Max)/2)}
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
		return hitsRoot && e.At-settle < at && at < e.At+e.For+2*settle
	})
}

// expectLimits marks the caps and floors whose outcome is the same in every order
// of the requests, and however long old floors stay reserved.
func (g *generator) expectLimits() {
	m := &g.Machine
	least := g.each(m.Min)
	lowestCap, highestCap := m.Cap, m.Cap
	for _, e := range g.Events {
		if e.Do == scenario.SetCap && e.Cap >= least {
			lowestCap, highestCap = min(lowestCap, e.Cap), max(highestCap, e.Cap)
		}
	}
	neverFits := func(e *scenario.Event) bool { return least+power.Watts(len(e.Nodes))*(e.Floor-m.Min) > highestCap }
	most, highest := least, slices.Repeat([]power.Watts{m.Min}, m.Nodes+1)
	for _, e := range g.Events {
		if e.Do != scenario.SetFloor || neverFits(&e) {
			continue
		}
		for _, node := range e.Nodes {
			most += max(e.Floor-highest[node], 0)
			highest[node] = max(highest[node], e.Floor)
		}
	}
	for i := range g.Events {
		switch e := &g.Events[i]; {
		case !g.answered(e.At):
		case e.Do == scenario.SetCap && e.Cap < least, e.Do == scenario.SetFloor && neverFits(e):
			e.Expect = scenario.Refused
		case e.Do == scenario.SetCap && e.Cap >= most, e.Do == scenario.SetFloor && most <= lowestCap:
			e.Expect = scenario.OK
		}
	}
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
		if !g.answered(e.At) || i+1 < len(moves) && moves[i+1].At < e.At+settle {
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
