package state

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/protocol/wire"
)

// MaxNodes is the most nodes that a cluster takes, on and off together.
const MaxNodes = 250_000

func (s *State) planAdd(names []string, r *Request) (func(), *Refusal) {
	sheetOf, refusal := s.sheetsToAdd(names, r)
	if refusal != nil {
		return nil, refusal
	}
	if len(s.nodes)+len(s.off)+len(names) > MaxNodes {
		return nil, refuse(Invalid, "a cluster takes at most %d nodes", MaxNodes)
	}
	var growth growth
	for _, name := range names {
		switch {
		case s.nodes[name] != nil:
			return nil, refuse(Invalid, "node %s is already registered", name)
		case s.off[name] != nil:
			return nil, refuse(Invalid, "node %s is already registered, and off; `wattlease node on` brings it back", name)
		case len(name) > wire.MaxName:
			return nil, refuse(Invalid, "a node's name has at most %d bytes, not %q", wire.MaxName, name)
		}
		sheet := sheetOf(name)
		s.countEntry(&growth, &Node{Name: name, Sheet: sheet, Floor: sheet.Min, Circuit: s.vacant[name]})
	}
	moves := s.place(names, r.To, r.enclavesBefore)
	return s.pursue(Pending{Kind: AddNodes}, names, func() {
		for _, m := range moves {
			sheet := sheetOf(m.Node)
			n := &Node{Name: m.Node, Sheet: sheet, Floor: sheet.Min, Circuit: s.vacant[m.Node], OnAt: r.At}
			delete(s.vacant, m.Node)
			s.enter(n, m.To)
		}
	}), cmp.Or(s.checkGrowth(growth), s.checkSizes(moves))
}

// countEntry counts a node that is about to enter an enclave. If a stray is to become its machine, that one's floor is counted already.
func (s *State) countEntry(g *growth, n *Node) {
	var stray Stray
	if i := s.adoptable(n.Name); i >= 0 {
		stray = s.strays[n.Name][i]
	}
	entered := Node{Sheet: n.Sheet, Floor: n.Floor, Hardware: stray.Hardware} // the stray's device may not go as low as is registered
	if !stray.Heard {                                                         // or adopt drops it
		entered.Dormant = n.Dormant
	}
	r := rise{
		more:      floorSums{needed: max(n.reserveGoal()-stray.Floor, 0), asked: entered.TargetFloor(), found: entered.sums().found - stray.knownFloor()},
		asksFloor: true,
	}
	if n.givenHold() != 0 {
		if r.byHolds = -r.more.needed; s.off[n.Name] == nil { // one that is off counts already
			r.byHolds += n.Sheet.Max
		}
	}
	g.add(n.Circuit, r)
}

// enter makes a node a member of an enclave. Its floor is reserved once there is room.
func (s *State) enter(n *Node, enclave string) {
	s.addMember(n)
	n.Published, n.Entering = n.Sheet.Min, true
	s.setTarget(n, enclave)
	s.join(n)
	if !s.runsAsStray(n.Name) { // or that has taken the figure over
		n.Unlimited = s.unlimitedIfOn[n.Name]
	}
	delete(s.unlimitedIfOn, n.Name)
	if i := s.adoptable(n.Name); i >= 0 { // its device may still have the floor that it had
		s.adopt(n, s.dropStray(n.Name, i))
		s.touch(n) // that device may settle more slowly than any that the enclave has had
	}
	s.reserve(n, n.Reserved)
	s.noteReal(n)
	s.followLimit(n)
}

// planRemove forgets nodes. The floor of one that is not off stays reserved.
func (s *State) planRemove(nodes []*Node, _ *Request) (func(), *Refusal) {
	members := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.member() })
	moves := movesTo("", members)
	return s.pursue(Pending{Kind: RemoveNodes}, namesOf(nodes), func() {
		for _, n := range nodes {
			n.Home = ""
			if !n.member() {
				delete(s.off, n.Name)
				s.vacate(n)
			}
		}
		s.move(moves)
	}), s.checkSizes(movesTo("", nodes))
}

// place chooses enclaves for new nodes unless to names one: new enclaves if
// there are enough nodes, and otherwise the smallest. New ones are numbered from after number.
func (s *State) place(names []string, to string, number int) []Move {
	if to == "" && len(names) < s.MinEnclave && len(s.Enclaves) > 0 {
		to = s.smallestEnclave().Name
	}
	moves := make([]Move, 0, len(names))
	for len(names) > 0 {
		size, name := len(names), to
		if to == "" {
			size = s.nextSize(len(names))
			name, number = nextEnclaveName(number, func(name string) bool { return s.Enclave(name) != nil })
		}
		for _, node := range names[:size] {
			moves = append(moves, Move{Node: node, To: name})
		}
		names = names[size:]
	}
	return moves
}

// smallestEnclave passes over those that are ending, or whose nodes are all off, unless there are no others.
func (s *State) smallestEnclave() *Enclave {
	size := func(e *Enclave) int {
		if e.Size == 0 && s.Format() >= Format5 {
			return MaxNodes
		}
		return e.Size
	}
	return slices.MinFunc(s.Enclaves, func(a, b *Enclave) int { return size(a) - size(b) })
}

// nextEnclaveName returns the first name after that number that is not taken, and its number.
func nextEnclaveName(after int, taken func(string) bool) (string, int) {
	for number := after + 1; ; number++ {
		if name := fmt.Sprintf("e%03d", number); !taken(name) {
			return name, number
		}
	}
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
