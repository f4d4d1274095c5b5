package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

func drawCircuit(t *rapid.T, name string) ListedCircuit {
	size := rapid.SampledFrom([]int{1, 2, 3, 4, 6, 12}).Draw(t, "size")
	first := 1 + size*rapid.IntRange(0, 12/size-1).Draw(t, "place")
	limit := power.Watts(size * rapid.IntRange(9, 30).Draw(t, "limit"))
	return ListedCircuit{Name: name, Nodes: fmt.Sprintf("n[%d-%d]", first, first+size-1), Limit: limit}
}

// drawWiring draws what concerns circuits.
func drawWiring(t *rapid.T, s *State) Command {
	names := rapid.Permutation([]string{"a", "b", "c", "d", "e", "f", "g", "h"}).Draw(t, "names")
	c := drawCircuit(t, names[0])
	kind := rapid.SampledFrom([]Kind{AddCircuit, AddCircuit, SetLimit, RemoveCircuit, ImportCircuits, ConfirmCircuits, "", "", ""}).Draw(t, "kind")
	if kind != "" {
		r := Request{Kind: kind, Name: c.Name, Nodes: c.Nodes, Watts: c.Limit, Prune: rapid.Bool().Draw(t, "prune")}
		r.Circuits = []ListedCircuit{c, drawCircuit(t, names[1]), drawCircuit(t, names[2])}
		return Command{Request: &r}
	}
	var u Update
	most := rapid.IntRange(0, 40).Draw(t, "most")
	for _, e := range s.Enclaves {
		for _, p := range e.Parts {
			held := power.Watts(rapid.IntRange(0, most).Draw(t, "held"))
			u.PartLeases = append(u.PartLeases, PartLease{Enclave: e.Name, Part: p.ID, Offer: held / 2, Held: held})
		}
	}
	return Command{Update: &u}
}

// recount works out all that a circuit keeps up to date from its hostlist alone.
func recount(t *rapid.T, s *State, c *Circuit) {
	names := must(hostlist.Expand(c.Nodes))
	var floors floorSums
	members := map[string]int{}
	for _, name := range names {
		for _, stray := range s.StraysOf(name) {
			floors.add(floorSums{reserved: stray.Floor, needed: stray.Floor, found: stray.knownFloor()})
		}
		if n := s.Node(name); n != nil {
			floors.add(floorSums{reserved: n.Reserved, needed: max(n.Reserved, n.TargetFloor(), n.Dormant), asked: n.TargetFloor()})
			if n.Hardware != nil && !n.Entering && !n.Guessed {
				floors.unmade += max(n.TargetFloor(), n.Dormant, n.Reserved) - n.Reserved
			}
			if n.Hardware != nil {
				floors.lowered += max(n.Reserved-max(n.TargetFloor(), n.Dormant), 0)
			}
			floors.found += max(n.Dormant-n.TargetFloor(), 0)
			members[n.Enclave]++
		}
	}
	floors.capacity = capacityOf(s, names)
	var offered, held power.Watts
	for _, p := range c.Parts {
		offered, held = offered+p.Offer, held+p.Held
		e := s.Enclave(p.Enclave.Name)
		if p.Nodes != members[e.Name] || e.Part(c) != p || e.PartByID(p.ID) != p || p.Offer > p.Held {
			t.Fatalf("circuit %s has %d members in %s, but the part %+v", c.Name, members[e.Name], e.Name, p)
		}
	}
	if floors != c.floors || held != c.Held() || len(c.Parts) != len(members) || c.Size != len(names) || offered > s.CircuitHeadroom(c) {
		t.Fatalf("recounted floors %v, held %v, offered %v and members %v for %+v", floors, held, offered, members, c)
	}
}

// recountNesting also shows that no two circuits partly overlap, or two names would disagree on a parent.
func recountNesting(t *rapid.T, s *State) {
	for number := 1; number <= 17; number++ {
		name := fmt.Sprint("n", number)
		want := slices.DeleteFunc(slices.Clone(s.Circuits), func(c *Circuit) bool { return !slices.Contains(must(hostlist.Expand(c.Nodes)), name) })
		slices.SortFunc(want, func(a, b *Circuit) int { return outerFirst(b, a) })
		if got := slices.Collect(s.CircuitOf(name).Outward()); !slices.Equal(got, want) || len(got) > MaxDepth {
			t.Fatalf("%s lies in %v, but is said to lie in %v", name, circuitNames(want), circuitNames(got))
		}
	}
	for _, e := range s.Enclaves {
		if slices.ContainsFunc(e.Parts, func(p *Part) bool { return s.Circuit(p.Circuit.Name) != p.Circuit }) {
			t.Fatalf("%s has a part of a circuit that was removed", e.Name)
		}
	}
}

func endsHandover(s *State, u *Update) bool {
	return slices.ContainsFunc(u.Progress, func(p Progress) bool {
		_, release := s.Awaits(p)
		return release && s.Node(p.Step.Node).Successor != nil
	})
}

func TestCircuitsAgreeWithAPlainRecount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := New()
		s.Apply(1, Command{Genesis: &Genesis{
			Limits: Limits{Min: 10, Max: 30, MinEnclave: 1, MaxEnclave: 8}, Cap: 360, Nodes: "n[1-12]",
			Circuits: []ListedCircuit{{Name: "a", Nodes: "n[7-12]", Limit: 120}},
		}})
		for index := uint64(2); index < 80; index++ {
			draw := rapid.SampledFrom([]func(*rapid.T, *State) Command{drawWiring, drawWiring, drawCommand, drawMachines}).Draw(t, "about")
			command, restored := must(DecodeCommand(draw(t, s).Encode())), must(Restore(s.Snapshot()))
			before := map[*Circuit]budget{}
			for _, c := range s.Circuits {
				before[c] = c.budget()
			}
			// The floors of machines that are heard count whether or not they fit. One that was heard at
			// a second address during a handover is counted when that ends.
			found := command.Genesis != nil || command.Update != nil && (command.Update.Heard != nil || endsHandover(s, command.Update))
			s.Apply(index, command)
			restored.Apply(index, command)
			if !bytes.Equal(s.Snapshot(), restored.Snapshot()) {
				t.Fatal("the restored replica went another way")
			}
			for _, c := range s.Circuits {
				recount(t, s, c)
				recount(t, restored, restored.Circuit(c.Name))
				if b, existed := before[c]; existed && !found && c.budget().committed() > max(c.Limit, b.committed()) {
					t.Fatalf("circuit %s rose from %+v to %+v", c.Name, b, c.budget())
				}
			}
			recountNesting(t, s)
			recountNesting(t, restored)
		}
	})
}

func capacityOf(s *State, names []string) (capacity power.Watts) {
	for _, name := range names {
		for _, stray := range s.StraysOf(name) {
			capacity += stray.sums().capacity
		}
		if n := s.Node(name); n != nil {
			capacity += n.sums().capacity
		}
	}
	return capacity
}
