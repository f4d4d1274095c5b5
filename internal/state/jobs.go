package state

import (
	"iter"
	"maps"

	"wattlease/internal/power"
)

// Job is an announced job. It ends when told to, or when later jobs have taken
// all of its nodes.
type Job struct {
	Name     string
	Priority power.Priority
	Started  uint64 // revision
	At       int64  // Unix milliseconds

	named   []*Node // those whose Job is another have been taken since
	running int
}

// Nodes yields the nodes that the job still has.
func (j *Job) Nodes() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, n := range j.named {
			if n.Job == j && !yield(n) {
				return
			}
		}
	}
}

// Size returns how many nodes the job still has.
func (j *Job) Size() int { return j.running }

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// Jobs yields the running jobs in no fixed order.
func (s *State) Jobs() iter.Seq[*Job] { return maps.Values(s.jobs) }

func (s *State) startJob(r *Request, nodes []*Node) {
	s.endJob(r.Name)
	j := &Job{Name: r.Name, Priority: r.Priority, Started: s.Revision, At: r.At, named: nodes}
	s.jobs[j.Name] = j
	for _, n := range nodes {
		s.setJob(n, j)
		s.touch(n)
	}
}

func (s *State) endJob(name string) {
	if j := s.jobs[name]; j != nil {
		for n := range j.Nodes() {
			s.setJob(n, nil)
			s.touch(n)
		}
	}
}

func (s *State) setJob(n *Node, j *Job) {
	if old := n.Job; old != nil {
		if old.running--; old.running == 0 {
			delete(s.jobs, old.Name)
		}
	}
	if n.Job = j; j != nil {
		j.running++
	}
}
