package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
)

// The members are also kept in the order in which they were added, which is mostly that of a
// hostlist's ranges. So a few series of names cover them, and a range is found by arithmetic, where the
// map or the nodes would cost several cache misses a name. No result depends on this order.

// addMember puts a node among those that are in an enclave.
func (s *State) addMember(n *Node) {
	s.numberNode(n)
	n.place = len(s.ordered)
	s.nodes[n.Name], s.ordered = n, append(s.ordered, n)
	n.seat = s.seating.NewSeat(n, n.Name)
	n.seat.Number, s.seats = n.Number, append(s.seats, n.seat)
	s.noteSeries(n.place)
	n.amongReal = s.HasReal
	s.countVersion(n, 1)
	s.countSimulated(n, 1)
}

func (s *State) dropMember(n *Node) {
	end := len(s.ordered) - 1
	last := s.ordered[end]
	s.ordered[n.place], last.place = last, n.place
	s.ordered[end], s.ordered = nil, s.ordered[:end]
	s.seats[n.place] = last.seat
	s.seats[end], s.seats = nil, s.seats[:end]
	s.noteSeries(end)
	s.noteSeries(n.place)
	s.noteSeries(n.place + 1)
	s.countSimulated(n, -1)
	n.amongReal = false
	delete(s.nodes, n.Name)
	s.countVersion(n, -1)
}

// noteSeries follows a change at a place, or just before it.
func (s *State) noteSeries(place int) {
	begins := place < len(s.ordered) && (place == 0 || hostlist.Distance(s.ordered[place-1].Name, s.ordered[place].Name) != 1)
	if i, began := slices.BinarySearch(s.series, place); begins && !began {
		s.series = slices.Insert(s.series, i, place)
	} else if began && !begins {
		s.series = slices.Delete(s.series, i, i+1)
	}
}

// finder looks up the names of one list.
type finder struct {
	state        *State
	from, end    int           // the places of the series in which the last node was found
	first        hostlist.Name // of that series
	found        []int         // storage for places
	off          int           // how many nodes of the last list are off
	unregistered int           // and how many are not registered
}

// member returns the node with that name, or nil if there is none or it is off.
func (f *finder) member(name string) *Node {
	place, found := f.place(hostlist.NameOf(name))
	if !found {
		return nil
	}
	return f.state.ordered[place]
}

// place tries the last series, and then the map.
func (f *finder) place(name hostlist.Name) (place int, found bool) {
	s := f.state
	if f.end-f.from > 1 {
		if distance := f.first.DistanceTo(name); distance >= 0 && f.from+distance < f.end {
			return f.from + distance, true
		}
	}
	n := s.nodes[name.String()]
	if n == nil {
		return 0, false
	}
	next, _ := slices.BinarySearch(s.series, n.place+1)
	if f.from, f.end = s.series[next-1], len(s.ordered); next < len(s.series) {
		f.end = s.series[next]
	}
	if f.end-f.from > 1 {
		f.first = hostlist.NameOf(s.ordered[f.from].Name)
	}
	return n.place, true
}

// places returns those of a hostlist's members, each once, which are valid until the next call. It leaves
// out nodes that are not registered: a scheduler may have more than are under this cap.
func (f *finder) places(list string) ([]int, *Refusal) {
	named, places, rising := 0, f.found[:0], true
	f.off = 0
	err := hostlist.Skim(list, func(name hostlist.Name, following int) (taken int) {
		named++
		place, found := f.place(name)
		if !found {
			if len(f.state.off) > 0 && f.state.off[name.String()] != nil {
				f.off++
			}
			return 0
		}
		taken = min(following, f.end-place-1)
		rising = rising && (len(places) == 0 || places[len(places)-1] < place)
		if cap(places)-len(places) <= taken {
			places = slices.Grow(places, 3*len(places)+taken+1) // append would copy a large job's many times over
		}
		for i := range taken + 1 {
			places = append(places, place+i)
		}
		named += taken
		return taken
	})
	f.found, f.unregistered = places, named-len(places)-f.off
	if !rising {
		places = withoutRepeats(places, cmp.Compare[int])
	}
	return places, checkHostlist(named, err)
}
