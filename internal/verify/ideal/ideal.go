// Package ideal works out what a controller that knew all demand, and acted at once, would
// let each node draw. The auditor and the simulator measure the real one against it.
package ideal

import (
	"iter"
	"math"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// minimums stands for the jobs' minimums, which are filled as a class of their own: each to the same fraction.
const minimums power.Priority = 3

// fillOrder is the order in which the classes are served.
var fillOrder = [...]power.Priority{minimums, power.High, power.Normal, power.Low}

// roundingError is the most room that sums of fractions can leave in a circuit that is full.
const roundingError = 1e-3

// unbounded is a fraction of a range that is above any demand.
const unbounded = 1 << 32

// Node is what the ideal takes from one node, in watts, and what it gives.
type Node struct {
	Floor, Demand int32
	Span          int32 // its highest setting less its lowest
	Min, Max      int32 // of its job; 0 for none
	Class         power.Priority
	ByCircuit     bool    // set by Solve: a circuit holds the node under its demand, where the cap would not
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

	floorsBefore power.Watts // of all the nodes before its first
	room         float64     // above the floors, that no class has taken yet
	classes      [len(fillOrder)]filling
}

// filling is how one class fills one circuit.
type filling struct {
	risersBefore int   // how many the class has before the circuit's first node
	ownWants     int64 // of the risers that are in no circuit further in

	fraction float64 // of their ranges, at which the circuit stops its nodes; unbounded if it stops none
	taken    float64 // by all its nodes, if no circuit further out stopped them
}

// riser is a node that wants more than its floor and its minimum. Its watts are above the floor.
type riser struct{ want, span, least int32 }

// wants returns what the node wants above its floor, and the part of that which is within its minimum.
func (n *Node) wants() (want, least int32) {
	if want = n.Demand - n.Floor; n.Max != 0 {
		want = min(want, max(n.Max-n.Floor, 0))
	}
	return want, max(min(n.Min-n.Floor, want), 0)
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
// Every floor is reserved, and then the jobs' minimums. Then each class in turn rises by an equal fraction of its nodes'
// ranges, and a node stops at its demand or when one of its circuits is full. Since circuits
// nest, that is the same as cutting the wants down to fit each circuit, innermost first.
func (s *Solver) Solve(limits []power.Watts) {
	s.gather()
	s.SolveAgain(limits)
}

// SolveAgain is Solve under other limits, for nodes that have not changed since.
func (s *Solver) SolveAgain(limits []power.Watts) {
	circuits := s.circuits[:len(s.circuits)-1]
	for i := range circuits {
		c := &circuits[i]
		floors := s.circuits[c.after].floorsBefore - c.floorsBefore
		c.room = float64(max(limits[c.number]-floors, 0))
	}
	for _, class := range fillOrder {
		for i := range slices.Backward(circuits) {
			s.cutToFit(i, class)
		}
		s.take(0, class, unbounded)
	}
	for i := range circuits {
		c := &circuits[i]
		for _, n := range s.nodes[c.first:s.circuits[i+1].first] {
			want, least := n.wants()
			last := n.Class // in which it gets anything
			share := max(float64(c.classes[n.Class].fraction*float64(n.Span)), float64(least))
			if met := c.classes[minimums].fraction; met < 1 {
				share, last = met*float64(max(n.Min-n.Floor, 0)), minimums
			}
			n.ByCircuit = share < float64(want) && c.classes[last].fraction < s.circuits[0].classes[last].fraction
			n.Ideal = float64(n.Floor) + min(float64(want), share)
		}
	}
}

// gather lists the nodes that want more than their floors.
func (s *Solver) gather() {
	for class := range s.rising {
		s.rising[class] = s.rising[class][:0]
	}
	var floors power.Watts
	for i := range len(s.circuits) - 1 {
		c, next := &s.circuits[i], &s.circuits[i+1]
		var wants [len(fillOrder)]int64
		for _, n := range s.nodes[c.first:next.first] {
			floors += power.Watts(n.Floor)
			want, least := n.wants()
			if least > 0 {
				s.rising[minimums] = append(s.rising[minimums], riser{want: least, span: n.Min - n.Floor})
				wants[minimums] += int64(least)
			}
			if want > least {
				s.rising[n.Class] = append(s.rising[n.Class], riser{want, n.Span, least})
				wants[n.Class] += int64(want - least)
			}
		}
		next.floorsBefore = floors
		for class, risers := range s.rising {
			c.classes[class].ownWants, next.classes[class].risersBefore = wants[class], len(risers)
		}
	}
}

// inside yields the index of each circuit that is directly inside another.
func (s *Solver) inside(index int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := index + 1; i < s.circuits[index].after && yield(i); {
			i = s.circuits[i].after
		}
	}
}

// cutToFit finds the fraction at which a class fills a circuit, once those inside it have theirs.
//
// It uses Newton's method: those that a guess satisfies take their wants, and the rest share what is left. From
// any guess that gives a fraction which is not too high, and from there higher ones, or the answer, in a few passes.
func (s *Solver) cutToFit(index int, class power.Priority) {
	room, f := s.circuits[index].room, &s.circuits[index].classes[class]
	f.taken = float64(f.ownWants)
	for i := range s.inside(index) {
		f.taken += s.circuits[i].classes[class].taken
	}
	if f.taken <= room {
		f.fraction = unbounded
		return
	}
	improve := func(guess float64) float64 {
		stopped, spans := s.takenAt(index, class, guess)
		if spans == 0 {
			return 0
		}
		return max(room-stopped, 0) / spans
	}
	if f.taken = room; room == 0 {
		f.fraction = 0
		return
	}
	if len(s.rising[minimums]) > 0 {
		f.fraction = s.bisect(index, class, improve)
		return
	}
	f.fraction = improve(f.fraction) // the last answer is a good guess
	for better := improve(f.fraction); better > f.fraction; better = improve(better) {
		f.fraction = better
	}
}

// bisect keeps Newton's method within a bracket. A node that has a minimum takes nothing until its class has passed that, so a guess may overshoot.
func (s *Solver) bisect(index int, class power.Priority, improve func(float64) float64) float64 {
	c := &s.circuits[index]
	low, high := 0.0, 1.0
	for guess := c.classes[class].fraction; high-low > 1e-9; guess = improve(guess) {
		if guess <= low || guess >= high {
			guess = (low + high) / 2
		}
		switch stopped, spans := s.takenAt(index, class, guess); {
		case math.Abs(stopped+guess*spans-c.room) < roundingError:
			return guess
		case stopped+guess*spans < c.room:
			low = guess
		default:
			high = guess
		}
	}
	return low
}

// takenAt returns what a circuit's nodes of one class take if they stop before a fraction, and the ranges of the others.
func (s *Solver) takenAt(index int, class power.Priority, fraction float64) (stopped, spans float64) {
	var ownStopped, ownSpans int64
	for _, r := range s.rising[class][s.circuits[index].classes[class].risersBefore:s.circuits[index+1].classes[class].risersBefore] {
		if float64(r.want) <= fraction*float64(r.span) {
			ownStopped += int64(r.want - r.least)
		} else if float64(r.least) <= fraction*float64(r.span) {
			ownStopped, ownSpans = ownStopped-int64(r.least), ownSpans+int64(r.span)
		}
	}
	stopped, spans = float64(ownStopped), float64(ownSpans)
	for i := range s.inside(index) {
		if f := &s.circuits[i].classes[class]; f.fraction <= fraction {
			stopped += f.taken
		} else {
			innerStopped, innerSpans := s.takenAt(i, class, fraction)
			stopped, spans = stopped+innerStopped, spans+innerSpans
		}
	}
	return stopped, spans
}

// take stops a class at the fraction of the circuits further out, and takes what it then has off the room of a circuit and of those inside it.
func (s *Solver) take(index int, class power.Priority, outer float64) {
	c := &s.circuits[index]
	f := &c.classes[class]
	if outer < f.fraction {
		stopped, spans := s.takenAt(index, class, outer)
		f.fraction, f.taken = outer, stopped+float64(outer*spans)
	}
	if c.room -= f.taken; c.room < roundingError {
		c.room = 0
	}
	for i := range s.inside(index) {
		s.take(i, class, f.fraction)
	}
}
