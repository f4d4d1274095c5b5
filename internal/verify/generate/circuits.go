package generate

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// The limits of a day's rows and racks, for each node. Both are above usualCap.
const rowLimit, rackLimit power.Watts = 2583, 2781

// addCircuit limits some nodes to so many watts each.
func (g *generator) addCircuit(name string, nodes []int, each power.Watts) scenario.Circuit {
	circuit := scenario.Circuit{Name: name, Nodes: nodes, Limit: g.eachOf(nodes, each).Round()}
	g.Machine.Circuits = append(g.Machine.Circuits, circuit)
	return circuit
}

// eachOf scales one node's power to some nodes.
func (g *generator) eachOf(nodes []int, w power.Watts) (sum power.Watts) {
	for _, node := range nodes {
		sum += scale(w, g.Machine.Sheet(node).Range)
	}
	return sum
}

// wire divides the machine into rows, and each row into racks. The last of each takes the rest.
func (g *generator) wire(rowSize, rackSize int) (rows, racks []scenario.Circuit) {
	for nodes := range slices.Chunk(numbers(1, g.Machine.Nodes), rowSize) {
		rows = append(rows, g.addCircuit(fmt.Sprintf("row%03d", len(rows)+1), nodes, rowLimit))
	}
	for _, row := range rows {
		for nodes := range slices.Chunk(row.Nodes, rackSize) {
			racks = append(racks, g.addCircuit(fmt.Sprintf("rack%03d", len(racks)+1), nodes, rackLimit))
		}
	}
	return rows, racks
}

func setLimit(at time.Duration, c scenario.Circuit, limit power.Watts, expect scenario.Outcome) scenario.Event {
	return scenario.Event{At: at, Do: scenario.SetLimit, Circuit: c.Name, Limit: limit, Expect: expect}
}

// wiredDay derates a rack and moves half of it to another enclave. Then it derates a row, just
// before a manager of that row dies.
func (g *generator) wiredDay(rowSize int) {
	const rackSize = 64
	g.tidyDay()
	m := &g.Machine
	rows, racks := g.wire(rowSize, rackSize)
	rack, row, ninth := racks[6], rows[3], g.Duration/9
	g.addFault(2*ninth+20*ms, scenario.Kill, 3*time.Second, managerOf(m.EnclaveOf(row.Nodes[0])))
	moved := min(rackSize, scenario.MaxEnclave-m.EnclaveSize)
	g.Events = append(g.Events,
		setLimit(ninth, rack, g.eachOf(rack.Nodes, 1562), scenario.OK),
		scenario.Event{At: 3 * ninth / 2, Do: scenario.Move, Nodes: numbers(rack.Nodes[rackSize/2], moved), To: "e020", Expect: scenario.OK},
		setLimit(2*ninth, row, g.eachOf(row.Nodes, 1667), scenario.OK),
		setLimit(g.Duration/2, racks[99], g.eachOf(racks[99].Nodes, usual.Min)-1, scenario.Refused),
		setLimit(7*ninth, row, row.Limit, scenario.OK))
	sortEvents(g.Events)
}

// drawCircuits divides some nodes among circuits, and most of those again. Some nodes are left
// out, and some circuits take every few nodes, so that they cut across many enclaves.
func (g *generator) drawCircuits(nodes []int, depth int) {
	parts := make([][]int, min(pick(g, 1, 2, 3, 5), len(nodes)))
	interleaved := g.chance(0.3)
	for i, node := range nodes {
		part := i * len(parts) / len(nodes)
		if interleaved {
			part = i % len(parts)
		}
		parts[part] = append(parts[part], node)
	}
	for i, part := range parts {
		if i > 0 && g.chance(0.2) {
			continue
		}
		if depth > 1 && g.chance(0.2) {
			part = g.neighbours(part, pick(g, 0.05, 0.7))
		}
		g.addCircuit(fmt.Sprintf("c%d", len(g.Machine.Circuits)+1), part, pick(g, g.watts(2300, 2900), g.watts(2300, 2900), g.watts(1700, 2300), usual.Max))
		if depth < scenario.MaxDepth && (depth == 1 || g.chance(0.55)) {
			g.drawCircuits(part, depth+1)
		}
	}
}

// limitChanges asks for lowerings and raises, mostly of the larger circuits. Some are certain
// to be refused, and some may be.
func (g *generator) limitChanges(count int) {
	circuits := g.Machine.Circuits
	var c scenario.Circuit
	for i := range count {
		if i == 0 || g.chance(0.7) { // or else the last one again
			c = slices.MaxFunc([]scenario.Circuit{pick(g, circuits...), pick(g, circuits...), pick(g, circuits...)},
				func(a, b scenario.Circuit) int { return len(a.Nodes) - len(b.Nodes) })
		}
		floors, lower := g.eachOf(c.Nodes, usual.Min), g.eachOf(c.Nodes, g.watts(1300, 2000))
		limit := pick(g, lower, lower, lower, lower, floors, floors-1, c.Limit, g.eachOf(c.Nodes, usual.Max))
		g.Events = append(g.Events, setLimit(g.requestTime(), c, limit, ""))
	}
}
