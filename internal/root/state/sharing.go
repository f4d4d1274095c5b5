package state

import (
	"fmt"
	"iter"
	"slices"

	"wattlease/internal/base/power"
)

// MaxJobsPerNode is how many jobs may share a node. One more takes it from the
// oldest, whose end notice was most likely lost.
const MaxJobsPerNode = 32

// JobsPerNode returns how many jobs a node has on average, rounded down.
func (s *State) JobsPerNode() int { return s.jobSizes / max(len(s.nodes), 1) }

// anyShared reports whether some node has several jobs.
func (s *State) anyShared() bool { return s.jobSizes > s.served[0]+s.served[1]+s.served[2] }

// Served counts the nodes that count for a job, by its priority.
type Served [3]int

// Served returns the present counts.
func (s *State) Served() Served { return s.served }

// Sharing returns all the node's jobs if it has several, and otherwise nil. A reader may keep the list.
func (n *Node) Sharing() []*Job {
	if n.sharing == nil {
		return nil
	}
	return *n.sharing
}

func (n *Node) runs(j *Job) bool { return n.Job == j || slices.Contains(n.Sharing(), j) }

// jobs returns the node's jobs, the oldest first. The list must not be changed.
func (n *Node) jobs() []*Job {
	if n.sharing == nil && n.Job != nil {
		return []*Job{n.Job}
	}
	return n.Sharing()
}

// editJobs gives each node the jobs that edit makes of a copy of its own. edit is
// called once for each run of nodes that have the same jobs, as neighbours mostly do.
func (s *State) editJobs(nodes iter.Seq[*Node], edit func([]*Job) []*Job) {
	var change jobChange
	touched := ""
	for n := range nodes {
		if len(change.numbers) == 0 || !change.fits(n) {
			change.settle(s)
			before := n.jobs()
			room := change.numbers[:0]
			change = newJobChange(n, edit(append(make([]*Job, 0, len(before)+1), before...)))
			change.numbers = room
		}
		change.apply(n)
		if n.Enclave != touched {
			touched = n.Enclave
			s.Enclave(touched).Jobs = s.Revision
		}
	}
	change.settle(s)
}

// setJobs gives one node these jobs, the oldest first.
func (s *State) setJobs(n *Node, jobs []*Job) {
	change := newJobChange(n, jobs)
	change.apply(n)
	change.settle(s)
}

// jobChange takes some nodes from one list of jobs to another.
type jobChange struct {
	before, after   []*Job
	counted, counts *Job     // of before, and of after
	sharing         *[]*Job  // after, if that has several
	numbers         []uint32 // of the nodes
}

func newJobChange(n *Node, after []*Job) jobChange {
	c := jobChange{before: n.jobs(), after: after, counted: n.Job, counts: Foremost(after)}
	if len(after) > 1 {
		c.sharing = new(after)
	}
	return c
}

func (c *jobChange) fits(n *Node) bool {
	if n.sharing == nil {
		return n.Job == c.counted && len(c.before) <= 1
	}
	return slices.Equal(*n.sharing, c.before)
}

func (c *jobChange) apply(n *Node) {
	c.numbers = append(c.numbers, n.Number)
	n.Job, n.sharing = c.counts, c.sharing
}

// settle resizes the jobs that the nodes have gained or lost. Of a shared node's many, that is one or two.
func (c *jobChange) settle(s *State) {
	s.countFor(c.counted, -len(c.numbers))
	s.countFor(c.counts, len(c.numbers))
	before := c.before
	for _, j := range c.after {
		j.changed = s.Revision
		kept := slices.Index(before, j) // no edit changes their order
		if kept < 0 {
			s.resize(j, len(c.numbers))
			j.numbered = numbered{}
			continue
		}
		s.shrink(before[:kept], c.numbers)
		before = before[kept+1:]
	}
	s.shrink(before, c.numbers)
}

// countFor has that many more nodes count for a job, which may be nil.
func (s *State) countFor(j *Job, nodes int) {
	if j == nil {
		return
	}
	if j.recounted != s.Revision {
		s.jobChanges.Recounted = append(s.jobChanges.Recounted, j)
	}
	j.counted, j.recounted = j.counted+nodes, s.Revision
	s.served[j.Priority] += nodes
}

// shrink takes the nodes with those numbers from each job, and ends those that have none left.
func (s *State) shrink(jobs []*Job, numbers []uint32) {
	for _, j := range jobs {
		s.resize(j, -len(numbers))
		if j.numbered.lose(numbers); j.has == 0 {
			j.numbered = numbered{}
		}
		if j.has == 0 && s.jobs[j.Name] == j {
			delete(s.jobs, j.Name)
			s.running[j.Priority]--
			s.leaveWhole(j)
		}
		if j.has > 0 && j.has < len(j.named)/2 { // or thousands of jobs with one node left could each keep a list of all
			j.named = slices.Collect(j.AllNodes())
		}
	}
}

func (s *State) resize(j *Job, nodes int) {
	if j.resized != s.Revision {
		s.jobChanges.Jobs = append(s.jobChanges.Jobs, j)
	}
	j.has, j.changed, j.resized = j.has+nodes, s.Revision, s.Revision
	s.jobSizes += nodes
}

// Foremost returns the job that a node counts for: the newest of the highest priority.
func Foremost(jobs []*Job) (best *Job) {
	rank := [...]int{power.Low: 0, power.Normal: 1, power.High: 2}
	for _, j := range jobs {
		if best == nil || rank[j.Priority] >= rank[best.Priority] {
			best = j
		}
	}
	return best
}

// storeSharing names the jobs of shared nodes by their places in the image.
func (img *image) storeSharing(places map[string]int) {
	for i := range img.Nodes {
		stored := &img.Nodes[i]
		stored.Sharing = nil
		for _, j := range stored.Node.Sharing() {
			stored.Sharing = append(stored.Sharing, places[j.Name])
		}
	}
}

// restoreJobs is called once the image's nodes and jobs are in the state.
func (s *State) restoreJobs(img *image) error {
	for _, stored := range img.Nodes {
		jobs, found := s.jobsAt(img, stored.Sharing)
		if !found {
			return fmt.Errorf("the snapshot lacks a job of node %q", stored.Name)
		}
		if j := s.jobs[stored.JobName]; jobs == nil && j != nil {
			jobs = []*Job{j}
		}
		s.restoreJobsOf(s.nodes[stored.Name], jobs)
	}
	return nil
}

func (s *State) jobsAt(img *image, places []int) (jobs []*Job, found bool) {
	for _, place := range places {
		if place < 0 || place >= len(img.Jobs) {
			return nil, false
		}
		jobs = append(jobs, s.jobs[img.Jobs[place].Name])
	}
	return jobs, true
}

func (s *State) restoreJobsOf(n *Node, jobs []*Job) {
	for _, j := range jobs {
		j.named = append(j.named, n)
	}
	s.setJobs(n, jobs)
}
