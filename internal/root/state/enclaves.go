package state

import "slices"

// Each request about whole enclaves comes down to moves. They are worked out when
// the request is applied, so a move in between cannot leave nodes behind.

// targetedAt returns the nodes that an enclave has once all moves are done.
func (s *State) targetedAt(name string) ([]*Node, *Refusal) {
	if e := s.Enclave(name); e == nil || e.Size == 0 {
		return nil, refuse(NotFound, "no enclave is named %q; `wattlease enclave list` shows them", name)
	}
	var nodes []*Node
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if n.Target == name {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes, nil
}

func (s *State) planCreate(nodes []*Node, name string) (func(), *Refusal) {
	if refusal := checkEnclaveName(name); refusal != nil {
		return nil, refusal
	}
	if s.Enclave(name) != nil {
		return nil, refuse(Conflict, "enclave %s exists; choose another name, or move nodes to it", name)
	}
	return s.planMove(nodes, name)
}

func (s *State) planSplit(name, to string) (func(), *Refusal) {
	nodes, refusal := s.targetedAt(name)
	if refusal != nil {
		return nil, refusal
	}
	return s.planCreate(nodes[len(nodes)/2:], to)
}

func (s *State) planMerge(names []string, to string) (func(), *Refusal) {
	var all []*Node
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append([]string{to}, names...)))) {
		nodes, refusal := s.targetedAt(name)
		if refusal != nil {
			return nil, refusal
		}
		all = append(all, nodes...)
		if len(all) > s.MaxEnclave {
			return nil, refuse(EnclaveSize, "enclave %s would have %d nodes or more; an enclave has at most %d", to, len(all), s.MaxEnclave)
		}
	}
	return s.planMove(all, to)
}

// planEnd fills the smallest enclaves first, so that neighbours stay together.
func (s *State) planEnd(name string) (func(), *Refusal) {
	nodes, refusal := s.targetedAt(name)
	if refusal != nil {
		return nil, refusal
	}
	moves := make([]Move, 0, len(nodes))
	for _, e := range slices.SortedStableFunc(slices.Values(s.Enclaves), func(a, b *Enclave) int { return a.Size - b.Size }) {
		if e.Name == name || e.Size == 0 {
			continue
		}
		for range min(s.MaxEnclave-e.Size, len(nodes)-len(moves)) {
			moves = append(moves, Move{Node: nodes[len(moves)].Name, To: e.Name})
		}
	}
	if len(moves) < len(nodes) {
		return nil, refuse(EnclaveSize, "the other enclaves have room for %d of the %d nodes of %s", len(moves), len(nodes), name)
	}
	return s.planMoves(nodes, moves)
}
