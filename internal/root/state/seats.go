package state

import (
	"iter"

	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
)

// Package seating says which jobs run on which nodes. This file ties it to the state's nodes, revision and format.

type (
	// Job is an announced job.
	Job = seating.Job[*Node]
	// Served counts the nodes that count for a job, by its priority.
	Served = seating.Served

	seat = seating.Seat[*Node]
)

// Job returns the one that the node counts for, or nil.
func (n *Node) Job() *Job { return n.seat.Job() }

// Sharing returns all the node's jobs if it has several, and otherwise nil. A reader may keep the list.
func (n *Node) Sharing() []*Job { return n.seat.Sharing() }

// JobRange returns the range that suits all of the node's jobs.
func (n *Node) JobRange() power.JobRange { return seating.CommonRange(n.Job(), n.Sharing()) }

// JobsPerNode returns how many jobs a node has on average, rounded down.
func (s *State) JobsPerNode() int { return s.seating.Sizes() / max(len(s.nodes), 1) }

// JobsByPriority counts the running jobs.
func (s *State) JobsByPriority() [3]int { return s.seating.Running() }

// Served returns the present counts.
func (s *State) Served() Served { return s.seating.Served() }

// editJobs is for the entry that is being applied.
func (s *State) editJobs() seating.Editor[*Node] {
	return seating.Editor[*Node]{Table: s.seating, Changes: &s.jobChanges.Changes, Revision: s.Revision, Ranked: s.Format() >= Format7}
}

// startJob replaces any job of j's name. It begins a run, unless j has the tag of one.
func (s *State) startJob(j *Job, asOf uint64) {
	if j.Tag == 0 {
		j.Tag = s.nextTag()
		s.endJob(j.Name)
	}
	if s.Format() < Format5 {
		s.editJobs().Place(j, asOf, seating.MaxJobsPerNode)
	} else {
		s.editJobs().Place(j, asOf, seating.MaxSmallJobsPerNode)
	}
}

func (s *State) endJob(name string) {
	if j := s.jobs[name]; j != nil {
		s.editJobs().End(j)
	}
}

func (s *State) eachJobCalled(name string) iter.Seq[*Job] {
	return s.seating.EachCalled(name, s.Format() >= Format4)
}

func (s *State) jobsCalled(name string) []*Job { return seating.Called(s.eachJobCalled(name), name) }

func (s *State) seatsAt(places []int) []*seat {
	seats := make([]*seat, len(places))
	for i, place := range places {
		seats[i] = s.seats[place]
	}
	return seats
}
