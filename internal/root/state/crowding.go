package state

import (
	"slices"

	"wattlease/internal/base/power"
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
	given map[int][]int   // by line, the places of those that have gone first
}

// giveByRank lets the running jobs' lines take their room in the order of their ranks. It is for a list whose lines do not all fit.
func (r *listRoom) giveByRank(list *Request, followed []int) {
	ranks, find := map[int]int{}, finder{state: r.state}
	for _, i := range followed {
		line := list.Jobs[i]
		ranks[i] = r.state.jobOf(line, power.JobRange{}, list.Shares[line.Name], nil, list.At, 0, true).Rank()
	}
	slices.SortStableFunc(followed, func(a, b int) int { return ranks[b] - ranks[a] })
	r.given = map[int][]int{}
	for _, i := range followed {
		places, _ := find.places(list.Jobs[i].Nodes) // it was read before
		r.given[i] = slices.Clone(r.take(i, places))
	}
}

// take returns those of a line's places that have room for it.
func (r *listRoom) take(line int, places []int) []int {
	if given, found := r.given[line]; found {
		return given
	}
	if r.ahead == nil {
		r.ahead = make([]crowd, len(r.state.nodes))
	}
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
