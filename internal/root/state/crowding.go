package state

import "slices"

// MaxSmallJobsPerNode is how many jobs may share a node from format 5 on, if no more than MaxJobsPerNode of them have other nodes too.
// A node may run a job on each of its cores, and those cost little to keep.
const MaxSmallJobsPerNode = 512

// isWide reports whether a job of that many nodes counts towards MaxJobsPerNode.
func (s *State) isWide(nodes int) bool { return nodes > 1 || s.Format() < Format5 }

func (s *State) mostJobsPerNode() int {
	if s.Format() < Format5 {
		return MaxJobsPerNode
	}
	return MaxSmallJobsPerNode
}

// withoutOldest returns those of a node's jobs that keep it, now that one has joined them.
func (s *State) withoutOldest(jobs []*Job, joined *Job, most int) []*Job {
	wide := 0
	for i, j := range slices.Backward(jobs) {
		if most > MaxJobsPerNode && (j.has > 1 || j == joined && len(j.named) > 1) {
			if wide++; wide > MaxJobsPerNode {
				s.noteCrowded(j.Name)
				jobs = slices.Delete(jobs, i, i+1)
			}
		}
	}
	for ; len(jobs) > most; jobs = jobs[1:] {
		s.noteCrowded(jobs[0].Name)
	}
	return jobs
}

// noteCrowded says that a job loses a node only for want of room. It is no longer served there, but its bill goes on.
func (s *State) noteCrowded(name string) {
	if s.Format() < Format5 {
		return
	}
	if s.jobChanges.crowded == nil {
		s.jobChanges.crowded = map[string]bool{}
	}
	s.jobChanges.crowded[name] = true
}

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
	newerAndWide := func(j *Job) bool { return r.newer(j) && r.state.isWide(j.has) }
	alone := !r.state.anyShared()
	places = slices.DeleteFunc(places, func(place int) bool {
		if alone && r.ahead[place].all < MaxJobsPerNode-1 { // so the node need not be fetched from memory
			return false
		}
		n, ahead := r.state.ordered[place], r.ahead[place]
		return int(ahead.all)+n.countJobs(r.newer) >= MaxSmallJobsPerNode || wide && int(ahead.wide)+n.countJobs(newerAndWide) >= MaxJobsPerNode
	})
	for _, place := range places {
		if r.ahead[place].all++; wide {
			r.ahead[place].wide++
		}
	}
	return places
}
