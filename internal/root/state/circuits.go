package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

const (
	// MaxCircuits is the most circuits that a cluster takes.
	MaxCircuits = 10_000
	// MaxDepth is the most circuits that one node may lie in.
	MaxDepth = lease.MaxCircuitDepth
)

// ListedCircuit is a circuit as an operator gives it.
type ListedCircuit struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Nodes string // a hostlist
	Limit power.Watts
}

// Circuit is a fixed set of node names with a limit. Any two are nested or disjoint.
// A name stays in its circuits while its node is off or removed.
type Circuit struct {
	ListedCircuit
	LimitSet uint64   // revision that last set its limit, even to what it was
	Size     int      // its names
	Parent   *Circuit // the next around it, or nil; of two with the same nodes, the first by name is the outer
	Parts    []*Part  // by the names of their enclaves
	Touched  uint64   // the last revision that set State.Wiring for its sake

	lowestNamed power.Watts // of the named limits that apply to it now; 0 for none
	lowestName  string      // that limit

	derating, worstDerating Derating

	floors floorSums
	held   power.Watts // sum of Part.Held
	proof  proof
}

// Outward yields the circuit, and then those around it. It yields nothing for nil.
func (c *Circuit) Outward() iter.Seq[*Circuit] {
	return func(yield func(*Circuit) bool) {
		for at := c; at != nil && yield(at); {
			at = at.Parent
		}
	}
}

// Depth returns how many circuits Outward yields.
func (c *Circuit) Depth() (depth int) {
	for range c.Outward() {
		depth++
	}
	return depth
}

// within reports whether the circuit, or one around it, has that name.
func (c *Circuit) within(name string) bool {
	return c != nil && (c.Name == name || c.Parent.within(name))
}

// Floors returns the sum of the floors that are reserved in the circuit.
func (c *Circuit) Floors() power.Watts { return c.floors.reserved }

// Held returns the most that the circuit's nodes may still have above their floors.
func (c *Circuit) Held() power.Watts { return c.held }

// Excess returns by how much the circuit's reserved floors pass its limit, as State.Excess does for the cap.
func (c *Circuit) Excess() power.Watts { return max(c.floors.reserved-c.Ceiling(), 0) }

// CircuitHeadroom returns what the root may lease out to a circuit's parts.
func (s *State) CircuitHeadroom(c *Circuit) power.Watts { return s.headroom(c.Ceiling(), c.floors) }

// LowestLimit returns the lowest limit that a request may give a circuit.
func (s *State) LowestLimit(c *Circuit) power.Watts { return s.lowestBeside(c.Ceiling(), c.floors) }

// Circuit returns the circuit with that name, or nil.
func (s *State) Circuit(name string) *Circuit {
	i, found := slices.BinarySearchFunc(s.Circuits, name, func(c *Circuit, name string) int { return strings.Compare(c.Name, name) })
	if !found {
		return nil
	}
	return s.Circuits[i]
}

// CircuitNodes returns each circuit's hostlist, by its name. It is replaced whole, so a reader may keep it.
func (s *State) CircuitNodes() hostlist.Groups { return s.wiredNames }

// VacantNames returns the members of circuits that are not registered. Those with a floor count only if asked.
func (s *State) VacantNames(withFloor bool) map[string]bool {
	names := make(map[string]bool, len(s.vacant))
	for name := range s.vacant {
		names[name] = withFloor || !s.HasFloor(name)
	}
	return names
}

func (s *State) listCircuitNodes() {
	s.wiredNames = nil
	if len(s.Circuits) > 0 {
		s.wiredNames = make(hostlist.Groups, len(s.Circuits))
	}
	for _, c := range s.Circuits {
		s.wiredNames[c.Name] = c.Nodes
	}
}

// CircuitOf returns the innermost circuit that has a node's name, or nil.
func (s *State) CircuitOf(name string) *Circuit { return s.circuitOf(s.registered(name), name) }

func (s *State) circuitOf(registered *Node, name string) *Circuit {
	if registered != nil {
		return registered.Circuit
	}
	return s.vacant[name]
}

// vacate keeps the place of a node that is no longer registered. Its machine may still be
// drawing from its circuits, and one that is added under its name is wired as it was.
func (s *State) vacate(n *Node) {
	s.rememberKey(n.Name)
	if n.Circuit != nil {
		s.vacant[n.Name] = n.Circuit
	}
}

func byName(a, b *Circuit) int { return strings.Compare(a.Name, b.Name) }

// outerFirst orders circuits so that each comes before those within it.
func outerFirst(a, b *Circuit) int { return cmp.Or(b.Size-a.Size, byName(a, b)) }

// touchCircuits marks a change to a node that concerns its circuits.
func (s *State) touchCircuits(innermost *Circuit) {
	for c := range innermost.Outward() {
		s.touchCircuit(c)
	}
}

// touchCircuit has the leader look at a circuit again, and this entry fit its offers.
func (s *State) touchCircuit(c *Circuit) {
	if c.Touched != s.Revision {
		c.Touched, s.Wiring, s.touched = s.Revision, s.Revision, append(s.touched, c)
	}
}

func (s *State) touchAllCircuits() {
	for _, c := range s.Circuits {
		s.touchCircuit(c)
	}
}

// fitCircuitOffers looks only at the circuits that this entry has touched.
func (s *State) fitCircuitOffers() {
	for _, c := range s.touched {
		fitOffers(c.Parts, s.CircuitHeadroom(c))
	}
}

// allCircuits reports whether something is true of a circuit and of all around it.
func allCircuits(innermost *Circuit, test func(budget) bool) bool {
	for c := range innermost.Outward() {
		if !test(c.budget()) {
			return false
		}
	}
	return true
}
