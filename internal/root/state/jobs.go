package state

import (
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"wattlease/internal/base/power"
)

// Job is an announced job. It ends when told to, or when later jobs have taken
// all of its nodes.
type Job struct {
	Name     string
	Title    string // for people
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

// Key tells the job from others in a few bytes, and is not 0. The revision alone
// would not, since a scheduler's list starts many jobs at one.
func (j *Job) Key() uint64 { return j.Started + uint64(crc32.ChecksumIEEE([]byte(j.Name))) }

// Size returns how many nodes the job still has.
func (j *Job) Size() int { return j.running }

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// Jobs yields the running jobs in no fixed order.
func (s *State) Jobs() iter.Seq[*Job] { return maps.Values(s.jobs) }

// jobNodes leaves out nodes that are not registered: a scheduler may have more
// nodes than are under this cap.
func (s *State) jobNodes(job, list string) ([]*Node, *Refusal) {
	if job == "" {
		return nil, refuse(Invalid, "a job needs an id")
	}
	names, refusal := expand(list)
	nodes := make([]*Node, 0, len(names))
	for _, name := range names {
		if n := s.nodes[name]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes, refusal
}

func (s *State) planStartJob(r *Request) (func(), *Refusal) {
	nodes, refusal := s.jobNodes(r.Name, r.Nodes)
	if refusal == nil && len(nodes) == 0 {
		refusal = refuse(NotFound, "none of the nodes %.60s is registered", r.Nodes)
	}
	return func() { s.startJob(&Job{Name: r.Name, Title: r.Title, Priority: r.Priority, At: r.At, named: nodes}) }, refusal
}

func (s *State) startJob(j *Job) {
	s.endJob(j.Name)
	j.Started, s.jobs[j.Name] = s.Revision, j
	s.assignJob(slices.Values(j.named), j)
}

func (s *State) endJob(name string) {
	if j := s.jobs[name]; j != nil {
		s.assignJob(j.Nodes(), nil)
	}
}

// assignJob looks up an enclave once for each run of its nodes.
func (s *State) assignJob(nodes iter.Seq[*Node], j *Job) {
	touched := ""
	for n := range nodes {
		if s.setJob(n, j); n.Enclave != touched {
			touched = n.Enclave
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

// JobCount returns the number of running jobs.
func (s *State) JobCount() int { return len(s.jobs) }
