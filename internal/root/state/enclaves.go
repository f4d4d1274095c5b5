package state

import "slices"

// Each request about whole enclaves comes down to moves. They are worked out when
// the request is applied, so a move in between cannot leave nodes behind.

// movesOf returns those that a request asks for.
func (s *State) movesOf(r *Request) (moves []Move, refusal *Refusal) {
	switch r.Kind {
	case SplitEnclave:
		moves, refusal = s.movesToSplit(r.Name, r.To)
	case MergeEnclaves:
		moves, refusal = s.movesToMerge(r.Names, r.To)
	case EndEnclave:
		moves, refusal = s.movesToEnd(r.Name)
	default:
		moves, refusal = s.movesOfNodes(r)
	}
	if refusal != nil {
		return nil, refusal
	}
	for _, m := range moves {
		if n := s.registered(m.Node); n.Stage().IsSaidOff() || n.Down {
			return nil, refuse(Conflict, "node %s is off; `wattlease node on` brings it back", n.Name)
		}
	}
	return moves, nil
}

func (s *State) movesOfNodes(r *Request) ([]Move, *Refusal) {
	nodes, refusal := s.nodesOf(r)
	if refusal == nil && r.Kind == CreateEnclave {
		refusal = s.checkNewEnclave(r.To)
	}
	return movesTo(r.To, nodes), refusal
}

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

func (s *State) checkNewEnclave(name string) *Refusal {
	refusal := checkEnclaveName(name)
	if refusal == nil && s.Enclave(name) != nil {
		return refuse(Conflict, "enclave %s exists; choose another name, or move nodes to it", name)
	}
	return refusal
}

func (s *State) movesToSplit(name, to string) ([]Move, *Refusal) {
	nodes, refusal := s.targetedAt(name)
	if refusal != nil {
		return nil, refusal
	}
	return movesTo(to, nodes[len(nodes)/2:]), s.checkNewEnclave(to)
}

func (s *State) movesToMerge(names []string, to string) ([]Move, *Refusal) {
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
	return movesTo(to, all), nil
}

// movesToEnd fills the smallest enclaves first, so that neighbours stay together.
func (s *State) movesToEnd(name string) ([]Move, *Refusal) {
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
	return moves, nil
}
