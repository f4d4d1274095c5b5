package state

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"wattlease/internal/protocol/wire"
)

// Move sends a node to an enclave, which is made if it is new.
type Move struct {
	_    struct{} `cbor:",toarray"`
	Node string
	To   string // empty to remove the node
}

var namePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9][A-Za-z0-9._-]{0,%d}$`, wire.MaxName-1))

func checkEnclaveName(name string) *Refusal { return checkName("an enclave", name) }

func checkName(of, name string) *Refusal {
	if namePattern.MatchString(name) {
		return nil
	}
	return refuse(Invalid, "%s's name is 1 to %d letters, digits, dots, dashes and underscores, not %.80q", of, wire.MaxName, name)
}

// checkSizes refuses moves that would leave an enclave too small or too large.
// A node that is not registered counts as being added, and a move to "" removes a node, which may be off.
func (s *State) checkSizes(moves []Move) *Refusal {
	growth, forgotten, off := map[string]int{}, map[string]int{}, s.offByHome()
	for _, m := range moves {
		from := ""
		if n := s.nodes[m.Node]; n != nil {
			from = n.Target
		} else if n := s.off[m.Node]; n != nil && m.To == "" {
			forgotten[n.Home]++
			growth[n.Home] += 0 // so that its home is checked
		}
		growth[from]--
		growth[m.To]++
	}
	total := -growth[""]
	for _, e := range s.Enclaves {
		total += e.Size + off[e.Name] - forgotten[e.Name]
	}
	delete(growth, "")
	for _, name := range slices.Sorted(maps.Keys(growth)) {
		before, least := 0, min(s.MinEnclave, total)
		if e := s.Enclave(name); e != nil {
			before = e.Size
		}
		size := before + growth[name]
		whole := size + off[name] - forgotten[name]
		// One that is too small already may grow by less than it lacks.
		if before != 0 && before < least && whole >= before+off[name] {
			least = 1
		}
		if size != 0 && (whole < least || size > s.MaxEnclave) {
			return s.refuseSize(name, whole)
		}
	}
	return nil
}

func (s *State) refuseSize(enclave string, size int) *Refusal {
	return refuse(EnclaveSize, "enclave %s would have %d nodes; an enclave has %d to %d", enclave, size, s.MinEnclave, s.MaxEnclave)
}

func movesTo(enclave string, nodes []*Node) []Move {
	moves := make([]Move, len(nodes))
	for i, n := range nodes {
		moves[i] = Move{Node: n.Name, To: enclave}
	}
	return moves
}

// planMoves is for all requests that come down to moves.
func (s *State) planMoves(r *Request) (func(), *Refusal) {
	moves, refusal := s.movesOf(r)
	if refusal != nil {
		return nil, refusal
	}
	return s.pursue(Pending{Kind: MoveNodes}, namesMoved(moves), func() { s.move(moves) }), s.checkSizes(moves)
}

func namesMoved(moves []Move) []string {
	names := make([]string, len(moves))
	for i, m := range moves {
		names[i] = m.Node
	}
	return names
}

// regroup makes all of the leader's moves, or none if an operator's move or removal has come first.
func (s *State) regroup(moves []Move) {
	moved := make(map[string]Goals, len(moves))
	for _, m := range moves {
		n := s.nodes[m.Node]
		staying := n != nil && n.Leaving == 0
		if !staying || moved[m.Node] != 0 || m.To == "" {
			return
		}
		moved[m.Node] = enclaveGoal
	}
	undoesMove := slices.ContainsFunc(s.Pending, func(p Pending) bool { return p.hasGoalIn(moved) })
	if !undoesMove && s.checkSizes(moves) == nil {
		s.move(moves)
	}
}

// move breaks before it makes: it only tells nodes to leave. Each joins its
// target when its old enclave has released it. A node that joined at once during a cut
// would take the new enclave's grants while the old one's lease was still live.
func (s *State) move(moves []Move) {
	went := map[string]string{}
	for _, m := range moves {
		n := s.nodes[m.Node]
		if n.Target != "" && m.To != "" {
			went[n.Target] = m.To
		}
		s.setTarget(n, m.To)
		if n.Target != n.Enclave {
			n.MoveSince = cmp.Or(n.MoveSince, s.Revision)
			s.leave(n)
		}
	}
	s.followEndedHomes(went)
	s.endEmptyEnclaves()
}

// leave has the node's manager take back its lease, and report when that is done.
func (s *State) leave(n *Node) {
	if n.Leaving == 0 {
		n.Leaving = s.Revision
		s.touch(n)
	}
}

func (s *State) setTarget(n *Node, to string) {
	if n.Target != "" {
		s.Enclave(n.Target).Size--
	}
	n.Target = to
	if to == "" {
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
	s.takeOut(released)
	for _, n := range released {
		s.endHang(n)
		if n.Target == "" {
			s.depart(n)
			continue
		}
		s.join(n)
		if n.Successor != nil {
			s.finishHandover(n)
		} else if n.WasDown {
			s.forgetMachine(n)
		}
	}
	s.endEmptyEnclaves()
}

// takeOut leaves nodes in no enclave.
func (s *State) takeOut(nodes []*Node) {
	left := map[string]bool{}
	for _, n := range nodes {
		s.touch(n)
		s.takeReserveBack(n, max(n.Kept, n.ManagersReserve()))
		s.Enclave(n.Enclave).leaveParts(n)
		left[n.Enclave], n.Enclave = true, ""
	}
	for name := range left {
		e := s.Enclave(name)
		e.Members = slices.DeleteFunc(e.Members, func(n *Node) bool { return n.Enclave == "" })
	}
}

func (s *State) join(n *Node) {
	e := s.Enclave(n.Target)
	e.Members, n.seat.Changed = append(e.Members, n), &e.Jobs
	e.joinParts(n)
	n.Enclave, n.Joined, n.MoveSince = n.Target, s.Revision, 0
	s.touch(n)
}

// endEmptyEnclaves also frees what they held: every node that could have used
// it has been released.
func (s *State) endEmptyEnclaves() {
	s.Enclaves = slices.DeleteFunc(s.Enclaves, func(e *Enclave) bool { return e.Size == 0 && len(e.Members) == 0 && e.Hall == nil })
}
