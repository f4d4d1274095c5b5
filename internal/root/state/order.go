package state

import (
	"cmp"

	"wattlease/internal/base/hostlist"
)

// The members are also kept in the order in which they were added, which is mostly that of a
// hostlist's ranges. So most of a list's names are found without the map or the nodes, where each
// costs several cache misses on a large cluster. No result depends on this order.

// addMember puts a node among those that are in an enclave.
func (s *State) addMember(n *Node) {
	s.numberNode(n)
	n.place = len(s.ordered)
	s.nodes[n.Name], s.ordered = n, append(s.ordered, n)
	s.names, s.follows = append(s.names, n.Name), append(s.follows, false)
	s.noteFollows(n.place)
	n.amongReal = s.HasReal
	s.countVersion(n, 1)
	s.countSimulated(n, 1)
}

func (s *State) dropMember(n *Node) {
	end := len(s.ordered) - 1
	last := s.ordered[end]
	s.ordered[n.place], s.names[n.place], last.place = last, last.Name, n.place
	s.ordered[end], s.ordered, s.names = nil, s.ordered[:end], s.names[:end]
	s.follows = s.follows[:end]
	s.noteFollows(n.place)
	s.noteFollows(n.place + 1)
	s.countSimulated(n, -1)
	n.amongReal = false
	delete(s.nodes, n.Name)
	s.countVersion(n, -1)
}

func (s *State) noteFollows(place int) {
	if 0 < place && place < len(s.names) {
		s.follows[place] = hostlist.Follows(s.names[place], s.names[place-1])
	}
}

// finder looks up the names of one list.
type finder struct {
	state        *State
	next         int   // the place after that of the last node found
	found        []int // storage for places
	off          int   // how many nodes of the last list are off
	unregistered int   // and how many are not registered
}

// member returns the node with that name, or nil if there is none or it is off.
func (f *finder) member(name string) *Node {
	place, found := f.place(name)
	if !found {
		return nil
	}
	return f.state.ordered[place]
}

// place tries the next place, then the one as far from the last as the names' numbers are apart, and then the map.
func (f *finder) place(name string) (place int, found bool) {
	place = f.next
	if place > 0 && !f.isAt(name, place) {
		place += lastNumber(name) - lastNumber(f.state.names[place-1]) - 1
	}
	if !f.isAt(name, place) {
		n := f.state.nodes[name]
		if n == nil {
			return 0, false
		}
		place = n.place
	}
	f.next = place + 1
	return place, true
}

func (f *finder) isAt(name string, place int) bool {
	return 0 <= place && place < len(f.state.names) && f.state.names[place] == name
}

// lastNumber reads the digits that end a name. It may overflow, as it serves only for a guess.
func lastNumber(name string) (number int) {
	for i, unit := len(name)-1, 1; i >= 0 && '0' <= name[i] && name[i] <= '9'; i-- {
		number, unit = number+unit*int(name[i]-'0'), unit*10
	}
	return number
}

// places returns those of a hostlist's members, each once, which are valid until the next call. It leaves
// out nodes that are not registered: a scheduler may have more than are under this cap.
func (f *finder) places(list string) ([]int, *Refusal) {
	named, places := 0, f.found[:0]
	f.off = 0
	err := hostlist.Skim(list, func(name []byte, following int) (taken int) {
		named++
		place, found := f.place(string(name))
		if !found {
			if f.state.off[string(name)] != nil {
				f.off++
			}
			return 0
		}
		places = append(places, place)
		for follows := f.state.follows; taken < following && f.next < len(follows) && follows[f.next]; taken++ {
			places, f.next = append(places, f.next), f.next+1
		}
		named += taken
		return taken
	})
	f.found, f.unregistered = places, named-len(places)-f.off
	return withoutRepeats(places, cmp.Compare[int]), checkHostlist(named, err)
}

func (s *State) nodesAt(places []int) []*Node {
	nodes := make([]*Node, len(places))
	for i, place := range places {
		nodes[i] = s.ordered[place]
	}
	return nodes
}
