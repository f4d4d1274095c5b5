package state

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
)

// evenCircuits returns a level of circuits for each size, each level over all the nodes.
func evenCircuits(nodes int, sizes ...int) (circuits []ListedCircuit) {
	for _, size := range sizes {
		for first := 0; first < nodes; first += size {
			list := fmt.Sprintf("n[%07d-%07d]", first+1, min(first+size, nodes))
			circuits = append(circuits, ListedCircuit{Name: fmt.Sprintf("c%d-%d", size, first/size), Nodes: list, Limit: power.Watts(size) * 3000})
		}
	}
	return circuits
}

// BenchmarkCircuits times what a root's loop does for one entry, on the largest cluster with circuits six deep.
func BenchmarkCircuits(b *testing.B) {
	all := Request{Kind: ImportCircuits, Circuits: evenCircuits(MaxNodes, 32, 160, 800, 4000, 20_000, MaxNodes)}
	one := Request{Kind: ImportCircuits, Circuits: evenCircuits(32, 32), Prune: true}
	remove := Request{Kind: RemoveCircuit, Name: "c32-0"}
	for name, requests := range map[string][2]Request{ // the first is not timed
		"import":   {one, all},
		"reimport": {all, all},
		"prune":    {all, one},
		"add":      {remove, {Kind: AddCircuit, Name: "c32-0", Nodes: "n[0000001-0000032]", Watts: 50_000}},
		"remove":   {all, remove},
		"set":      {all, {Kind: SetLimit, Name: "c32-0", Watts: 50_000}},
	} {
		b.Run(name, func(b *testing.B) {
			s := largest()
			apply := func(entry []byte) *Refusal { return s.Apply(s.Revision+1, must(DecodeCommand(entry))).Refusal }
			entry := func(r Request) []byte {
				_ = r.Divide() // those that list no circuit need none
				return Command{Request: &r}.Encode()
			}
			apply(entry(all))
			for b.Loop() {
				b.StopTimer()
				apply(entry(requests[0]))
				timed := entry(requests[1])
				b.StartTimer()
				if refusal := apply(timed); refusal != nil {
					b.Fatal(refusal.Message)
				}
			}
		})
	}
}
