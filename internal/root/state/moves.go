package state

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

// MaxNodes is the most nodes that a cluster takes.
const MaxNodes = 250_000

// Move sends a node to an enclave, which is made if it is new.
type Move struct {
	_    struct{} `cbor:",toarray"`
	Node string
	To   string // empty to remove the node
}

var namePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9][A-Za-z0-9._-]{0,%d}$`, wire.MaxName-1))

func checkEnclaveName(name string) *Refusal {
	if namePattern.MatchString(name) {
		return nil
	}
	return refuse(Invalid, "an enclave's name is 1 to %d letters, digits, dots, dashes and underscores, not %q", wire.MaxName, name)
}

// checkSizes refuses moves that would leave an enclave too small or too large.
// A node that is not registered counts as being added.
func (s *State) checkSizes(moves []Move) *Refusal {
	growth := map[string]int{}
	for _, m := range moves {
		from := ""
		if n := s.nodes[m.Node]; n != nil {
			from = n.Target
		}
		growth[from]--
		growth[m.To]++
	}
	total := -growth[""]
	for _, e := range s.Enclaves {
		total += e.Size
	}
	delete(growth, "")
	for _, name := range slices.Sorted(maps.Keys(growth)) {
		size := growth[name]
		if e := s.Enclave(name); e != nil {
			size += e.Size
		}
		if size != 0 && (size < min(s.MinEnclave, total) || size > s.MaxEnclave) {
			return refuse(EnclaveSize, "enclave %s would have %d nodes; an enclave has %d to %d", name, size, s.MinEnclave, s.MaxEnclave)
		}
	}
	return nil
}

// planMove also plans a removal, which is a move to no enclave.
func (s *State) planMove(kind Kind, nodes []*Node, to string) (func(), *Refusal) {
	moves := make([]Move, len(nodes))
	for i, n := range nodes {
		moves[i] = Move{Node: n.Name, To: to}
	}
	return s.planMoves(kind, nodes, moves)
}

func (s *State) planMoves(kind Kind, nodes []*Node, moves []Move) (func(), *Refusal) {
	return func() {
		s.move(moves)
		s.await(kind, nodes)
	}, s.checkSizes(moves)
}

func (s *State) regroup(moves []Move) {
	seen := make(map[string]bool, len(moves))
	for _, m := range moves {
		// An operator's move or removal comes first.
		if n := s.nodes[m.Node]; n == nil || n.Leaving != 0 || seen[m.Node] || m.To == "" {
			return
		}
		seen[m.Node] = true
	}
	if s.checkSizes(moves) == nil {
		s.move(moves)
	}
}

// move breaks before it makes: it only tells nodes to leave. Each joins its
// target when its old enclave has released it.
func (s *State) move(moves []Move) {
	for _, m := range moves {
		n := s.nodes[m.Node]
		s.setTarget(n, m.To)
		if n.Leaving == 0 && n.Target != n.Enclave {
			n.Leaving, n.MoveSince = s.Revision, s.Revision
			s.touch(n)
		}
	}
	s.endEmptyEnclaves()
}

func (s *State) setTarget(n *Node, to string) {
	if n.Target != "" {
		s.Enclave(n.Target).Size--
	}
	if n.Target = to; to == "" {
		return
	}
	i, found := s.findEnclave(to)
	if !found {
		s.Enclaves = slices.Insert(s.Enclaves, i, &Enclave{Name: to})
	}
	s.Enclaves[i].Size++
}

// transfer takes released nodes to their targets.
func (s *State) transfer(released []*Node) {
	if len(released) == 0 {
		return
	}
	left := map[string]bool{}
	for _, n := range released {
		s.touch(n)
		left[n.Enclave], n.Enclave = true, ""
	}
	for name := range left {
		e := s.Enclave(name)
		e.Members = slices.DeleteFunc(e.Members, func(n *Node) bool { return n.Enclave == "" })
	}
	for _, n := range released {
		if n.Target != "" {
			s.join(n)
			continue
		}
		s.depart(n)
		s.setJobs(n, nil)
		delete(s.nodes, n.Name)
	}
	s.endEmptyEnclaves()
}

func (s *State) join(n *Node) {
	e := s.Enclave(n.Target)
	e.Members = append(e.Members, n)
	n.Enclave, n.Joined, n.MoveSince = n.Target, s.Revision, 0
	s.touch(n)
}

// endEmptyEnclaves also frees what they held: every node that could have used
// it has been released.
func (s *State) endEmptyEnclaves() {
	s.Enclaves = slices.DeleteFunc(s.Enclaves, func(e *Enclave) bool { return e.Size == 0 && len(e.Members) == 0 })
}

func (s *State) defaultSheet() *datasheet.Sheet {
	return &datasheet.Sheet{Range: datasheet.Range{Min: s.Min, Max: s.Max}, Device: s.Device}
}

func (s *State) planAdd(names []string, r *Request) (func(), *Refusal) {
	usual := s.defaultSheet()
	sheet := func(name string) *datasheet.Sheet { return cmp.Or(r.sheets[name], usual) }
	if len(s.nodes)+len(names) > MaxNodes {
		return nil, refuse(Invalid, "a cluster takes at most %d nodes", MaxNodes)
	}
	for _, name := range names {
		if s.nodes[name] != nil {
			return nil, refuse(Invalid, "node %s is already registered", name)
		}
		if len(name) > wire.MaxName {
			return nil, refuse(Invalid, "a node's name has at most %d bytes, not %q", wire.MaxName, name)
		}
	}
	needed := s.needed
	for _, name := range names {
		needed += max(sheet(name).Min-s.departed[name], 0)
	}
	if needed > s.Cap {
		return nil, s.underFloors(s.Cap, needed)
	}
	moves := s.place(names, r.To)
	return func() { s.await(AddNodes, s.add(moves, sheet)) }, s.checkSizes(moves)
}

func (s *State) add(moves []Move, sheet func(string) *datasheet.Sheet) []*Node {
	nodes := make([]*Node, len(moves))
	for i, m := range moves {
		kept := s.departed[m.Node] // its device may still have that floor
		n := &Node{Name: m.Node, Sheet: sheet(m.Node), Published: max(kept, sheet(m.Node).Min)}
		s.setDeparted(n.Name, 0)
		s.setFloors(n, 0, kept)
		s.nodes[n.Name], nodes[i] = n, n
		s.setTarget(n, m.To)
		s.join(n)
		s.askFloor(n, n.Sheet.Min)
	}
	return nodes
}

// place chooses enclaves for new nodes unless to names one: new enclaves if
// there are enough nodes, and otherwise the smallest.
func (s *State) place(names []string, to string) []Move {
	if to == "" && len(names) < s.MinEnclave && len(s.Enclaves) > 0 {
		to = slices.MinFunc(s.Enclaves, func(a, b *Enclave) int { return a.Size - b.Size }).Name
	}
	moves := make([]Move, 0, len(names))
	for number := 0; len(names) > 0; {
		size, name := len(names), to
		if to == "" {
			size = s.nextSize(len(names))
			for name == "" || s.Enclave(name) != nil {
				number++
				name = fmt.Sprintf("e%03d", number)
			}
		}
		for _, node := range names[:size] {
			moves = append(moves, Move{Node: node, To: name})
		}
		names = names[size:]
	}
	return moves
}

// nextSize returns how many of the remaining nodes the next new enclave takes,
// so that the last is not too small.
func (s *State) nextSize(remaining int) int {
	switch {
	case remaining-s.EnclaveSize >= s.MinEnclave:
		return s.EnclaveSize
	case remaining <= s.MaxEnclave:
		return remaining
	default:
		return remaining - s.MinEnclave
	}
}
