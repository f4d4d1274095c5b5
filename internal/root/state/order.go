package state

// The members are also kept in the order in which they were added, which is mostly that of a
// hostlist's ranges. So most of a list's names are found without the map, where each costs
// several cache misses on a large cluster. No result depends on this order.

// addMember puts a node among those that are in an enclave.
func (s *State) addMember(n *Node) {
	n.place = len(s.ordered)
	s.nodes[n.Name], s.ordered = n, append(s.ordered, n)
	s.countVersion(n, 1)
}

func (s *State) dropMember(n *Node) {
	end := len(s.ordered) - 1
	last := s.ordered[end]
	s.ordered[n.place], last.place = last, n.place
	s.ordered[end], s.ordered = nil, s.ordered[:end]
	delete(s.nodes, n.Name)
	s.countVersion(n, -1)
}

// finder looks up the names of one list.
type finder struct {
	state *State
	next  int // the place after that of the last node found
}

// member returns the node with that name, or nil if there is none or it is off.
func (f *finder) member(name string) *Node {
	var n *Node
	if ordered := f.state.ordered; f.next < len(ordered) && ordered[f.next].Name == name {
		n = ordered[f.next]
	} else {
		n = f.state.nodes[name]
	}
	if n != nil {
		f.next = n.place + 1
	}
	return n
}
