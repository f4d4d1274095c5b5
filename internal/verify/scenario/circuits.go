package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"wattlease/internal/base/power"
)

// The bounds of a machine's wiring.
const (
	MaxCircuits = 10_000
	MaxDepth    = 6 // circuits around one node
)

// Circuit is a limit on a fixed set of nodes, whatever their enclaves.
type Circuit struct {
	Name  string
	Nodes []int // ascending, and never empty
	Limit power.Watts

	OfHall bool `json:",omitempty"` // it stands for a Hall, and is no circuit to any cluster
}

// WholeMachine stands in a Wiring for the circuit whose limit is the cap.
const WholeMachine = 0

// Wiring is how circuits nest. It numbers them from 1, in the order that they were given.
type Wiring struct {
	Parent    []int // by circuit: the smallest one around it
	Innermost []int // of node 1 first
	Inward    []int // every circuit, each after its parent; WholeMachine is the first
}

// NestingError says which circuit does not fit among the others.
type NestingError struct {
	Circuit int
	Other   int // that it partly overlaps; 0 if it lies too deep
}

func (e *NestingError) Error() string {
	return fmt.Sprintf("circuit %d does not nest among the others", e.Circuit)
}

// Nest works out the wiring of a machine of so many nodes. Of two circuits with the same
// nodes, the earlier is the parent. Its error is a *NestingError.
func Nest(nodes int, circuits []Circuit) (*Wiring, error) {
	w := &Wiring{Parent: make([]int, 1+len(circuits)), Innermost: make([]int, nodes), Inward: make([]int, 1+len(circuits))}
	for c := range w.Inward {
		w.Inward[c] = c
	}
	slices.SortStableFunc(w.Inward[1:], func(a, b int) int { return cmp.Compare(len(circuits[b-1].Nodes), len(circuits[a-1].Nodes)) })
	has := func(c, node int) bool { return c == WholeMachine || slices.Contains(circuits[c-1].Nodes, node) }
	depth := make([]int, len(w.Parent))
	for _, c := range w.Inward[1:] {
		parent := w.Innermost[circuits[c-1].Nodes[0]-1]
		for _, node := range circuits[c-1].Nodes {
			if other := w.Innermost[node-1]; other != parent && has(parent, node) {
				return nil, &NestingError{c, other}
			} else if other != parent {
				return nil, &NestingError{c, parent}
			}
			w.Innermost[node-1] = c
		}
		if w.Parent[c] = parent; !circuits[c-1].OfHall {
			depth[c] = depth[parent] + 1
		}
		if depth[c] > MaxDepth {
			return nil, &NestingError{Circuit: c}
		}
	}
	return w, nil
}

// Wiring returns how the machine's circuits nest. Parse has checked that they do.
func (m *Machine) Wiring() *Wiring {
	w, err := Nest(m.Nodes, m.Circuits)
	if err != nil {
		panic(err)
	}
	return w
}

// Around yields a node's circuits from the innermost outwards, and WholeMachine last.
func (w *Wiring) Around(node int) iter.Seq[int] {
	return func(yield func(int) bool) {
		c := w.Innermost[node-1]
		for yield(c) && c != WholeMachine {
			c = w.Parent[c]
		}
	}
}

// CircuitNumbers returns each circuit's number in the machine's Wiring, by name.
func (m *Machine) CircuitNumbers() map[string]int {
	numbers := make(map[string]int, len(m.Circuits))
	for i, c := range m.Circuits {
		numbers[c.Name] = i + 1
	}
	return numbers
}
