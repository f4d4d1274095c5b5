package state

import (
	"slices"

	"wattlease/internal/root/seating"
)

// isWide reports whether a job of that many nodes counts towards seating.MaxJobsPerNode.
func (s *State) isWide(nodes int) bool { return nodes > 1 || s.Format() < Format5 }

// crowd counts the lines that name one node.
type crowd struct{ all, wide uint16 }

// listRoom gives the nodes to a list's lines, the last line first.
type listRoom struct {
	state *State
	newer func(*Job) bool // than the list
	ahead []crowd         // by place
}

// take returns those of a line's places that have room for it.
func (r *listRoom) take(places []int) []int {
	wide := r.state.isWide(len(places))
	newerAndWide := func(j *Job) bool { return r.newer(j) && r.state.isWide(j.Size()) }
	alone := !r.state.seating.AnyShared()
	places = slices.DeleteFunc(places, func(place int) bool {
		if alone && r.ahead[place].all < seating.MaxJobsPerNode-1 { // so the seat need not be fetched from memory
			return false
		}
		n, ahead := r.state.seats[place], r.ahead[place]
		return int(ahead.all)+n.Count(r.newer) >= seating.MaxSmallJobsPerNode || wide && int(ahead.wide)+n.Count(newerAndWide) >= seating.MaxJobsPerNode
	})
	for _, place := range places {
		if r.ahead[place].all++; wide {
			r.ahead[place].wide++
		}
	}
	return places
}
