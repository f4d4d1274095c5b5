package state

import (
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// spareJobs is how many more jobs than nodes may run. With MaxJobsPerNode, it
// bounds what a scheduler that loses its end notices can leave in the state.
const spareJobs = 10_000

// maxJobs bounds the jobs of even the largest cluster. One entry may end them all, on
// the loop that renews leases.
const maxJobs = 50_000

// Job is an announced job. It ends when told to, or when it has no node left.
// Its exported fields never change, so a reader may keep it.
type Job struct {
	Name     string
	Title    string // for people
	Owner    Owner  `cbor:",omitzero"`
	Priority power.Priority
	Pinned   bool   `cbor:",omitempty"` // an operator chose Priority, so no notice changes it
	Started  uint64 // revision
	At       int64  // Unix milliseconds

	nameSum uint32
	named   []*Node // it may have lost up to half of them since
	has     int     // nodes
	changed uint64  // revision that last changed the jobs of any of its nodes
	resized uint64  // and that last gave it nodes, or took some
}

// Owner says whose a job is, as its scheduler does. Any of it may be empty.
type Owner struct {
	_                             struct{} `cbor:",toarray"`
	User, Account, QOS, Partition string
}

func (o Owner) textSize() int { return len(o.User) + len(o.Account) + len(o.QOS) + len(o.Partition) }

// AllNodes yields the job's nodes.
func (j *Job) AllNodes() iter.Seq[*Node] {
	return j.nodesWhere(func(n *Node) bool { return n.runs(j) })
}

// Nodes yields the job's nodes, but for shared ones that count for another job.
func (j *Job) Nodes() iter.Seq[*Node] {
	return j.nodesWhere(func(n *Node) bool { return n.Job == j })
}

func (j *Job) nodesWhere(wanted func(*Node) bool) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for _, n := range j.named {
			if wanted(n) && !yield(n) {
				return
			}
		}
	}
}

// Size returns how many nodes the job has, which is 0 once it has ended or been replaced.
func (j *Job) Size() int { return j.has }

// Hostlist returns a function that names the job's nodes, and some that it may have lost. Anyone may call that.
func (j *Job) Hostlist() func() string {
	named := j.named
	return func() string {
		names := make([]string, len(named))
		for i, n := range named {
			names[i] = n.Name
		}
		return hostlist.Compress(names)
	}
}

// JobChanges are the jobs that one entry started, replaced, resized or ended.
type JobChanges struct {
	Jobs   []*Job
	At     int64 // as in its Request, or 0
	Listed bool  // the entry is a scheduler's list
}

// JobChanges returns those of the last entry that was applied.
func (s *State) JobChanges() JobChanges { return s.jobChanges }

// ChangedSince reports whether the job or its nodes may differ from those of a revision.
func (j *Job) ChangedSince(revision uint64) bool { return j.changed > revision }

// Key tells the job from others in a few bytes, and is not 0. The revision alone
// would not, since a scheduler's list starts many jobs at one.
func (j *Job) Key() uint64 { return j.Started + uint64(j.nameSum) }

// putJob lists a job that has no node yet.
func (s *State) putJob(j *Job) {
	j.nameSum, s.jobs[j.Name] = crc32.ChecksumIEEE([]byte(j.Name)), j
}

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// Jobs yields the running jobs in no fixed order.
func (s *State) Jobs() iter.Seq[*Job] { return maps.Values(s.jobs) }

// JobCount returns the number of running jobs.
func (s *State) JobCount() int { return len(s.jobs) }

// placesOfJob is places for a job's start, or its line in a list.
func (f *finder) placesOfJob(job, list string) ([]int, *Refusal) {
	if job == "" {
		return nil, refuse(Invalid, "a job needs an id")
	}
	return f.places(list)
}

// MostJobs returns how many jobs may run on a cluster of that many nodes.
func MostJobs(nodes int) int { return min(nodes+spareJobs, maxJobs) }

func (s *State) checkJobCount(jobs int) *Refusal {
	if most := MostJobs(len(s.nodes)); jobs > most && !s.format1 {
		return refuse(Conflict, "this cluster takes at most %d running jobs; end those that are over, or reconcile the list", most)
	}
	return nil
}

func (s *State) planStartJob(r *Request) (func(), *Refusal) {
	find := finder{state: s}
	places, refusal := find.placesOfJob(r.Name, r.Nodes)
	if refusal != nil {
		return nil, refusal
	}
	if len(places) == 0 {
		return nil, refuse(NotFound, "none of the nodes %.60s is registered", r.Nodes)
	}
	j := &Job{Name: r.Name, Title: r.Title, Owner: r.Owner, Priority: r.Priority, At: r.At, named: s.nodesAt(places)}
	old := s.jobs[r.Name]
	if old == nil {
		refusal = s.checkJobCount(len(s.jobs) + 1)
	}
	j.keepPin(old)
	return func() { s.startJob(j, s.Revision, r.jobsPerNode()) }, refusal
}

func (j *Job) keepPin(old *Job) {
	if old != nil && old.Pinned {
		j.Priority, j.Pinned = old.Priority, true
	}
}

func (s *State) planJobPriority(name string, priority power.Priority) (func(), *Refusal) {
	old := s.jobs[name]
	if old == nil {
		return nil, refuse(NotFound, "no job %q is running; see `wattlease job list`", name)
	}
	return func() {
		s.amendJob(old, &Job{Name: name, Title: old.Title, Owner: old.Owner, Priority: priority, Pinned: true, At: old.At})
	}, nil
}

// amendJob puts j in old's place, on its nodes and with its Key, so that managers see no new start.
func (s *State) amendJob(old, j *Job) {
	j.Started, j.named = old.Started, slices.Collect(old.AllNodes())
	s.putJob(j)
	s.editJobs(slices.Values(j.named), func(jobs []*Job) []*Job {
		jobs[slices.Index(jobs, old)] = j
		return jobs
	})
}

// startJob replaces any job of j's name. On each node, j counts as older than the
// jobs that started after the revision asOf, and the oldest beyond perNode lose it.
func (s *State) startJob(j *Job, asOf uint64, perNode int) {
	s.endJob(j.Name)
	j.Started = s.Revision
	s.putJob(j)
	s.editJobs(slices.Values(j.named), func(jobs []*Job) []*Job {
		place := len(jobs)
		for place > 0 && jobs[place-1].Started > asOf {
			place--
		}
		jobs = slices.Insert(jobs, place, j)
		return jobs[max(0, len(jobs)-perNode):]
	})
}

func (s *State) endJob(name string) {
	if j := s.jobs[name]; j != nil {
		s.endJobs(j.AllNodes(), func(other *Job) bool { return other == j })
	}
}

// endJobs takes these nodes from the jobs that are over.
func (s *State) endJobs(nodes iter.Seq[*Node], over func(*Job) bool) {
	s.editJobs(nodes, func(jobs []*Job) []*Job { return slices.DeleteFunc(jobs, over) })
}
