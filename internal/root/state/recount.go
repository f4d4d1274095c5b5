package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/power"
)

// Recount adds up what every machine may draw, and returns an error if the running totals of the whole or of a circuit differ, or those of the jobs.
// It visits every node, so only tests and the simulator call it.
func (s *State) Recount() error {
	var whole floorSums
	inCircuit := map[*Circuit]floorSums{}
	count := func(innermost *Circuit, more floorSums) {
		whole.add(more)
		for c := range innermost.Outward() {
			sums := inCircuit[c]
			sums.add(more)
			inCircuit[c] = sums
		}
	}
	for _, n := range s.ordered {
		count(n.Circuit, n.sums())
	}
	for name, strays := range s.strays {
		for _, stray := range strays {
			count(s.CircuitOf(name), stray.sums())
		}
	}
	for _, e := range s.Enclaves {
		count(nil, e.Hall.sums())
	}
	if whole != s.floors {
		return fmt.Errorf("the machine's totals are %+v, and a recount gives %+v", s.floors, whole)
	}
	for _, c := range s.Circuits {
		var held power.Watts
		for _, p := range c.Parts {
			held += p.Held
		}
		if inCircuit[c] != c.floors || held != c.held {
			return fmt.Errorf("circuit %s has %+v and holds %v, and a recount gives %+v and %v", c.Name, c.floors, c.held, inCircuit[c], held)
		}
	}
	if !maps.Equal(s.Reserves(), s.sumReserves()) {
		return errors.New("the reserves of quarantines differ from a recount")
	}
	for place, n := range s.ordered {
		if seat := s.seats[place]; seat != n.seat || seat.Node != n || seat.Number != n.Number || seat.Changed != &s.Enclave(n.Enclave).Jobs {
			return fmt.Errorf("%s has the seat %+v", n.Name, *seat)
		}
	}
	return s.seating.Check(slices.Values(s.seats))
}
