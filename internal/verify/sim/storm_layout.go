package sim

import (
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The range of a seed's nodes that have no type.
const (
	lowest  power.Watts = 1200
	highest power.Watts = 3100
)

var (
	usualRange  = datasheet.Range{Min: lowest, Max: highest}
	otherRanges = []datasheet.Range{{Min: 300, Max: 900}, {Min: 800, Max: 2000}, {Min: lowest, Max: 1500}, {Min: 1500, Max: 6000}}
)

// drawHardware gives a layout its devices and types, and a cap that they must share.
func (w *world) drawHardware(l *layout, odd bool) {
	usual := datasheet.Sheet{Range: usualRange, Device: w.drawDevice(odd)}
	types := []datasheet.Sheet{usual}
	for range pick(w, 0, 0, 0, 1, 2) {
		types = append(types, datasheet.Sheet{Range: pick(w, usualRange, pick(w, otherRanges...)), Device: w.drawDevice(odd)})
	}
	l.variedWrites, l.genesis.Device = true, usual.Device
	if w.chance(0.1) { // the roots then learn of slow devices from the agents alone
		l.genesis.Device = datasheet.Ideal
	}
	var all datasheet.Range
	for _, name := range l.nodes[:len(l.nodes)-1] {
		sheet := pick(w, types...)
		if sheet != usual {
			l.genesis.Types = append(l.genesis.Types, state.NodeType{Nodes: name, Sheet: sheet})
		}
		l.sheets, all.Min, all.Max = append(l.sheets, sheet), all.Min+sheet.Min, all.Max+sheet.Max
	}
	l.sheets = append(l.sheets, usual)
	l.genesis.Cap = rescale(w.watts(lowest+300, highest-400), all)
}

// drawDevice draws a device that has a name, or any other up to the limits. An odd one has no name.
func (w *world) drawDevice(odd bool) datasheet.Device {
	if !odd && w.chance(0.75) {
		named, _ := datasheet.Named(pick(w, "ideal", "ideal", "ideal", "inband", "inband", "bmc", "bmc"))
		return named
	}
	sample := w.millis(20, 50, 250, 1000)
	return datasheet.Device{
		Timing: datasheet.Timing{
			Write: w.millis(0, 5, 150, 500), Settle: w.millis(0, 30, 450, 2000),
			Sample: sample, Window: pick(w, 0, sample, datasheet.MaxWindow),
		},
		Sensor: datasheet.Sensor{Error: pick(w, 0, 0.005, 0.02), Bias: pick(w, 0, 0.002, 0.01), Flag: w.chance(0.3)},
	}
}

// rescale returns what is as far up another range as watts is up the usual one.
func rescale(watts power.Watts, to datasheet.Range) power.Watts {
	return to.Min + (watts-lowest)*to.Span()/usualRange.Span()
}

// tinyLayout is a cluster with enclaves of one size, and one node to spare.
func tinyLayout(prefix string, roots, managers, enclaves, size int, limit power.Watts) layout {
	l := layout{roots: roots, managers: managers, spareMachine: true}
	for i := range enclaves*size + 1 {
		l.nodes = append(l.nodes, fmt.Sprint(prefix, i+1))
	}
	l.genesis = state.Genesis{
		Epoch: 1, Cap: limit, Feed: power.Max, Nodes: fmt.Sprintf("%s[1-%d]", prefix, enclaves*size),
		Limits: state.Limits{Min: lowest, Max: highest, MinEnclave: 1, MaxEnclave: 2 * size, EnclaveSize: size},
	}
	return l
}

func drawLayout(w *world, wired, odd bool) layout {
	prefix, enclaves, size := "n", pick(w, 2, 2, 2, 3, 4), pick(w, 2, 2, 3)
	if w.chance(0.02) { // a roster then takes more than one datagram
		prefix, enclaves, size = strings.Repeat("n", wire.MaxName-2), 2, 14
	}
	l := tinyLayout(prefix, pick(w, 3, 3, 3, 3, 5), pick(w, 1, 2, 2, 2, 3, 3), enclaves, size, 0)
	w.drawHardware(&l, odd)
	l.snapshotAfter = pick(w, 0, 2000, 10_000)
	if w.chance(0.15) {
		// The root merges enclaves this small whenever operators make them.
		l.genesis.FollowJobs, l.genesis.MaxEnclave = true, 0
	}
	if wired && w.chance(0.9) {
		l.genesis.Circuits = w.drawWiring(&l, enclaves*size)
	}
	return l
}

// drawWiring draws circuits for the first nodes of a layout. They follow the nodes' order, as
// racks do, or else cut across every enclave.
func (w *world) drawWiring(l *layout, count int) (circuits []state.ListedCircuit) {
	if count >= manyNodes && w.chance(0.5) {
		return w.drawChains(l, count)
	}
	order := w.rng.Perm(count)
	if w.chance(0.5) {
		slices.Sort(order)
	}
	var divide func(nodes []int, depth int)
	divide = func(nodes []int, depth int) {
		for len(nodes) > 0 && depth <= state.MaxDepth && len(circuits) < circuitNames {
			size := pick(w, len(nodes), max(len(nodes)-1, 1), 1+w.rng.IntN(len(nodes)), 1+w.rng.IntN(len(nodes)))
			if len(circuits) == 0 || w.chance(0.7) {
				circuits = append(circuits, w.drawCircuit(l, fmt.Sprint("c", len(circuits)+1), nodes[:size]))
				if w.chance(0.7) {
					divide(nodes[:size], depth+1)
				}
			}
			nodes = nodes[size:]
		}
	}
	divide(order, 1)
	return circuits
}

// manyNodes is enough nodes for an enclave's parts to take more than one datagram.
const manyNodes = 24

// drawChains puts each node as deep as it may lie: in circuits of its own, inside one that it shares.
func (w *world) drawChains(l *layout, count int) (circuits []state.ListedCircuit) {
	add := func(nodes ...int) {
		circuits = append(circuits, w.drawCircuit(l, fmt.Sprint("c", len(circuits)+1), nodes))
	}
	for node := range count / 2 {
		add(node, node+count/2)
	}
	for node := range count {
		for range state.MaxDepth - 1 {
			add(node)
			if w.chance(0.9) { // or else few nodes would ever rise
				circuits[len(circuits)-1].Limit = l.sheet(node).Max
			}
		}
	}
	return circuits
}

// drawCircuit gives some nodes a limit that is at their floors, cannot bind, or lies between.
func (w *world) drawCircuit(l *layout, name string, nodes []int) state.ListedCircuit {
	var names []string
	var least, most power.Watts
	for _, node := range nodes {
		names, least, most = append(names, l.nodes[node]), least+l.sheet(node).Min, most+l.sheet(node).Max
	}
	roomy, between := w.watts((least+most)/2, most), w.watts(least, most)
	limit := pick(w, roomy, roomy, roomy, roomy, between, between, least, most-1, most, 2*most)
	return state.ListedCircuit{Name: name, Nodes: hostlist.Compress(names), Limit: limit}
}
