package joblog

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// maxCircuits is how many one job's record names.
const maxCircuits = 5

// CircuitNews is a wire.PartDraws with the circuits' names, which managers do not know.
type CircuitNews []circuitNews

type circuitNews struct {
	circuit    string
	joules     uint64
	job, nodes uint32 // that it throttles
}

// NameCircuits leaves out the parts that the last state does not have.
func (f *Follower) NameCircuits(m *wire.PartDraws) (news CircuitNews) {
	if f.state == nil {
		return nil
	}
	enclave := f.state.Enclave(m.Enclave)
	if enclave == nil {
		return nil
	}
	add := func(id uint32, n circuitNews) {
		if part := enclave.PartByID(id); part != nil {
			n.circuit = part.Circuit.Name
			news = append(news, n)
		}
	}
	for _, e := range m.Energy {
		add(e.Part, circuitNews{joules: e.Joules})
	}
	for _, h := range m.Holds {
		add(h.Part, circuitNews{job: h.Job, nodes: h.Nodes})
	}
	return news
}

// HearCircuits counts the circuits' energy, and notes which of them throttle each job.
func (b *Book) HearCircuits(news CircuitNews) {
	if len(b.circuitJoules) > 2*state.MaxCircuits { // most are of circuits that have been removed
		clear(b.circuitJoules)
	}
	for _, n := range news {
		b.circuitJoules[n.circuit] += n.joules
		r := b.byTag[n.job]
		if r == nil || n.nodes == 0 {
			continue
		}
		if r.Circuits == nil {
			r.Circuits = map[string]int64{}
		}
		r.Circuits[n.circuit] += int64(n.nodes)
	}
}

// circuitHolds divides a job's time under circuits among those that were seen to throttle it most, and the rest.
func (r *run) circuitHolds(nodeMillis int64) (holds []Hold) {
	var seen int64
	for _, nodes := range r.Circuits {
		seen += nodes
	}
	names := slices.SortedFunc(maps.Keys(r.Circuits), func(a, b string) int {
		return cmp.Or(cmp.Compare(r.Circuits[b], r.Circuits[a]), cmp.Compare(a, b))
	})
	for _, name := range names[:min(len(names), maxCircuits)] {
		part := int64(float64(nodeMillis) * (float64(r.Circuits[name]) / float64(seen)))
		holds = append(holds, Hold{Code: codes[wire.ByCircuit], Name: name, NodeMillis: part})
		nodeMillis, seen = nodeMillis-part, seen-r.Circuits[name]
	}
	return append(holds, Hold{Code: codes[wire.ByCircuit], NodeMillis: nodeMillis})
}

// CircuitJoules returns what each circuit's sensors have measured while this root led.
func (k *Keeper) CircuitJoules() (joules map[string]uint64) {
	k.withBook(func(b *Book, _ int64) { joules = maps.Clone(b.circuitJoules) })
	return joules
}

// AddCircuitJoules takes in what an earlier run of this root has counted.
func (k *Keeper) AddCircuitJoules(joules map[string]uint64) {
	k.withBook(func(b *Book, _ int64) {
		for circuit, more := range joules {
			b.circuitJoules[circuit] += more
		}
	})
}
