// Package ideal works out what a controller that knew all demand, and acted at once, would
// let each node draw. The auditor and the simulator measure the real one against it.
package ideal

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// fillOrder is the order in which the priorities are served.
var fillOrder = [...]power.Priority{power.High, power.Normal, power.Low}

// roundingError is the most room that sums of fractions can leave in a circuit that is full.
const roundingError = 1e-3

// Node is what the ideal takes from one node, in watts, and what it gives.
type Node struct {
	Floor, Demand int32
	Span          int32 // its highest setting less its lowest
	Class         power.Priority
	Ideal         float64 // set by Solve
}

// Solver finds the ideal of one machine again and again. It is not safe for concurrent use.
type Solver struct {
	// The nodes are laid out so that those of each circuit come together: first its own,
	// and then those of the circuits inside it.
	nodes    []*Node
	circuits []circuit // each before those inside it; a last one marks the end
	rising   [len(fillOrder)][]riser
}

type circuit struct {
	number int // in the wiring
	after  int // the index of the first circuit that follows and is not inside it
	first  int // the index of its first node

	// What Solve found in all the nodes before its first.
	floorsBefore power.Watts
	risersBefore [len(fillOrder)]int

	room float64 // above the floors, that no class has taken yet
}

// riser is a node that wants more than its floor.
type riser struct {
	node       *Node
	rise, span float64 // rise starts as its want, and each full circuit lowers it
}

// New returns a solver for some nodes, of which the first is node 1 of the wiring.
func New(w *scenario.Wiring, nodes []*Node) *Solver {
	own, inside := make([][]*Node, len(w.Parent)), make([][]int, len(w.Parent))
	for i, c := range w.Innermost {
		own[c] = append(own[c], nodes[i])
	}
	for _, c := range w.Inward[1:] {
		inside[w.Parent[c]] = append(inside[w.Parent[c]], c)
	}
	s := new(Solver)
	var layOut func(number int)
	layOut = func(number int) {
		index := len(s.circuits)
		s.circuits = append(s.circuits, circuit{number: number, first: len(s.nodes)})
		s.nodes = append(s.nodes, own[number]...)
		for _, c := range inside[number] {
			layOut(c)
		}
		s.circuits[index].after = len(s.circuits)
	}
	layOut(scenario.WholeMachine)
	s.circuits = append(s.circuits, circuit{first: len(s.nodes)})
	return s
}

// Solve sets every node's Ideal. limits holds the cap, and then each circuit's limit.
//
// Every floor is reserved. Then each class in turn rises by an equal fraction of its nodes'
// ranges, and a node stops at its demand or when one of its circuits is full. Since circuits
// nest, that is the same as cutting the wants down to fit each circuit, innermost first.
func (s *Solver) Solve(limits []power.Watts) {
	s.gather()
	circuits := s.circuits[:len(s.circuits)-1]
	for i := range circuits {
		c := &circuits[i]
		floors := s.circuits[c.after].floorsBefore - c.floorsBefore
		c.room = float64(max(limits[c.number]-floors, 0))
	}
	for _, class := range fillOrder {
		for i := range slices.Backward(circuits) {
			cutToFit(s.risersOf(&circuits[i], class), circuits[i].room)
		}
		for i := range circuits {
			c := &circuits[i]
			c.room -= totalRise(s.risersOf(c, class))
			if c.room < roundingError {
				c.room = 0
			}
		}
		for _, r := range s.rising[class] {
			r.node.Ideal += r.rise
		}
	}
}

// gather gives every node its demand up to its floor, and lists those that want more.
func (s *Solver) gather() {
	for class := range s.rising {
		s.rising[class] = s.rising[class][:0]
	}
	var floors power.Watts
	next := 0
	for i := range s.circuits {
		c := &s.circuits[i]
		for _, n := range s.nodes[next:c.first] {
			floors += power.Watts(n.Floor)
			n.Ideal = float64(min(n.Demand, n.Floor))
			if n.Demand > n.Floor {
				s.rising[n.Class] = append(s.rising[n.Class], riser{n, float64(n.Demand - n.Floor), float64(n.Span)})
			}
		}
		next, c.floorsBefore = c.first, floors
		for class, risers := range s.rising {
			c.risersBefore[class] = len(risers)
		}
	}
}

func (s *Solver) risersOf(c *circuit, class power.Priority) []riser {
	return s.rising[class][c.risersBefore[class]:s.circuits[c.after].risersBefore[class]]
}

func totalRise(risers []riser) (sum float64) {
	for i := range risers {
		sum += risers[i].rise
	}
	return sum
}

// cutToFit lowers the highest rises to one fraction of their ranges, so that all fit room.
//
// It finds the fraction by Newton's method: those that a guess satisfies take their rises, and
// the rest share what is left. That gives a higher guess, or the answer, in a few passes.
func cutToFit(risers []riser, room float64) {
	if totalRise(risers) <= room {
		return
	}
	fraction := 0.0
	for {
		left, spans := room, 0.0
		for i := range risers {
			if r := &risers[i]; r.rise <= fraction*r.span {
				left -= r.rise
			} else {
				spans += r.span
			}
		}
		if spans == 0 || left/spans <= fraction {
			break
		}
		fraction = left / spans
	}
	for i := range risers {
		r := &risers[i]
		if most := fraction * r.span; most < r.rise {
			r.rise = most
		}
	}
}
