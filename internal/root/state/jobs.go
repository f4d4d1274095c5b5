package state

import (
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/jobid"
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
	Cores    uint32 `cbor:",omitempty"` // on all its nodes together; 0 if its scheduler has not said
	Number   uint32 `cbor:",omitempty"` // that an array's task has beside its id, or 0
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

// Hostlist returns a function that names the job's nodes, unless it has ended. Anyone may call that.
func (j *Job) Hostlist() func() string {
	named := j.named
	if 0 < j.has && j.has < len(named) {
		named = slices.Collect(j.AllNodes())
	}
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
	Listed bool  // it was a scheduler's list
}

// JobChanges returns those of the last entry that was applied.
func (s *State) JobChanges() JobChanges { return s.jobChanges }

// LastAsked returns the date of the last request in the history, or 0. That is the latest
// known date for an entry that has none, such as the one that completes a node's removal.
func (s *State) LastAsked() int64 {
	if len(s.History) == 0 {
		return 0
	}
	return s.History[len(s.History)-1].Request.At
}

// ChangedSince reports whether the job or its nodes may differ from those of a revision.
func (j *Job) ChangedSince(revision uint64) bool { return j.changed > revision }

// Key tells the job from others in a few bytes, and is not 0. The revision alone
// would not, since a scheduler's list starts many jobs at one.
func (j *Job) Key() uint64 { return j.Started + uint64(j.nameSum) }

// putJob lists a job that has no node yet.
func (s *State) putJob(j *Job) {
	if old := s.jobs[j.Name]; old != nil {
		s.dropJob(old)
	}
	j.nameSum, s.jobs[j.Name] = crc32.ChecksumIEEE([]byte(j.Name)), j
	for _, number := range jobid.Numbers(j.Name, j.Number) {
		if s.numbered[number] == nil {
			s.numbered[number] = map[string]*Job{}
		}
		s.numbered[number][j.Name] = j
	}
}

func (s *State) dropJob(j *Job) {
	delete(s.jobs, j.Name)
	for _, number := range jobid.Numbers(j.Name, j.Number) {
		if delete(s.numbered[number], j.Name); len(s.numbered[number]) == 0 {
			delete(s.numbered, number)
		}
	}
}

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// JobsNamed returns the running job with that name, or else the tasks or components that it stands for. Format 2 knew no such parts.
func (s *State) JobsNamed(name string) (jobs []*Job) {
	if j := s.jobs[name]; j != nil {
		return []*Job{j}
	}
	if whole, ok := jobid.Parse(name); ok && s.Format() >= 3 {
		for _, id := range jobid.Parts(name, Numbers(maps.Values(s.numbered[whole.Number]))) {
			jobs = append(jobs, s.jobs[id])
		}
	}
	return jobs
}

// Numbers yields the id and the Number of each job.
func Numbers(jobs iter.Seq[*Job]) iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		jobs(func(j *Job) bool { return yield(j.Name, j.Number) })
	}
}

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
	if most := MostJobs(len(s.nodes)); jobs > most {
		return refuse(Conflict, "this cluster takes at most %d running jobs; end those that are over, or reconcile the list", most)
	}
	return nil
}

func (s *State) planStartJob(r *Request, perNode int) (func(), *Refusal) {
	find := finder{state: s}
	places, refusal := find.placesOfJob(r.Name, r.Nodes)
	if refusal != nil {
		return nil, refusal
	}
	if len(places) == 0 {
		return nil, refuse(NotFound, "none of the nodes %.60s is registered", r.Nodes)
	}
	j := &Job{Name: r.Name, Title: r.Title, Owner: r.Owner, Priority: r.Priority, At: r.At, named: s.nodesAt(places)}
	j.Cores, j.Number = s.onLine(r.Cores, 0), s.onLine(r.Numbers, 0)
	old := s.jobs[r.Name]
	if old == nil {
		refusal = s.checkJobCount(len(s.jobs) + 1)
	}
	s.applyPin(j, old)
	return func() { s.startJob(j, s.Revision, perNode) }, refusal
}

// onLine returns the cores or the number of the job on one line of a request, or 0. Format 2 knew neither.
func (s *State) onLine(values []uint32, line int) uint32 {
	if s.Format() < 3 || line >= len(values) {
		return 0
	}
	return values[line]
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

// endJobsNamed ends a job with all its parts.
func (s *State) endJobsNamed(name string) {
	for _, j := range s.JobsNamed(name) {
		s.endJob(j.Name)
	}
	s.dropPins(name)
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
