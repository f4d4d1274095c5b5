package state

// A node that is off still counts towards its Home, the enclave that it returns to. Otherwise moves could leave that
// enclave with one node for good, or the node could found an enclave of its own when it is switched on.

// offByHome counts the nodes that are off.
func (s *State) offByHome() map[string]int {
	counts := map[string]int{}
	for _, n := range s.off {
		counts[n.Home]++
	}
	return counts
}

// followEndedHomes sends the nodes that are off after their neighbours, if those have all been moved.
// went has an enclave that nodes were moved to for each that they were moved from.
func (s *State) followEndedHomes(went map[string]string) {
	for from := range went {
		if e := s.Enclave(from); e != nil && e.Size > 0 {
			delete(went, from)
		}
	}
	if len(went) == 0 {
		return
	}
	for _, n := range s.off {
		if to, ended := went[n.Home]; ended {
			n.Home = to
		}
	}
}

// placeAtHome sends each node back to its enclave. If that has filled up, or has ended and would be too
// small, the node goes to the smallest that has room. Only if there is none does it go to a new one.
func (s *State) placeAtHome(nodes []*Node) []Move {
	moves, sizes, off := make([]Move, len(nodes)), map[string]int{}, s.offByHome()
	for _, e := range s.Enclaves {
		sizes[e.Name] = e.Size
	}
	var homeless []int
	for i, n := range nodes {
		moves[i] = Move{Node: n.Name, To: n.Home}
		ended := s.Enclave(n.Home) == nil && off[n.Home] < s.MinEnclave && len(s.Enclaves) > 0
		if sizes[n.Home] < s.MaxEnclave && !ended {
			sizes[n.Home]++
		} else {
			homeless = append(homeless, i)
		}
	}
	spare, number := "", 0
	for _, i := range homeless {
		if spare == "" || sizes[spare] == s.MaxEnclave {
			spare = s.smallestWithRoom(sizes)
		}
		if spare == "" {
			spare, number = nextEnclaveName(number, func(name string) bool { return sizes[name] > 0 || s.Enclave(name) != nil })
		}
		moves[i].To = spare
		sizes[spare]++
	}
	return moves
}

// smallestWithRoom returns the name of an enclave that is neither ending nor full at those sizes, or "".
func (s *State) smallestWithRoom(sizes map[string]int) (smallest string) {
	least := s.MaxEnclave
	for _, e := range s.Enclaves {
		if size := sizes[e.Name]; 0 < size && size < least {
			smallest, least = e.Name, size
		}
	}
	return smallest
}
