package state

import (
	"cmp"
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
	Started  uint64 // revision of the last start or list that gave it its nodes
	At       int64  // when its run began, in Unix milliseconds
	Tag      uint64 `cbor:",omitempty"` // see Key

	RanBefore int64 `cbor:",omitempty"` // for how many milliseconds it had run when this run began, as its scheduler counts

	Range       power.JobRange `cbor:",omitzero"`
	RangePinned bool           `cbor:",omitempty"`            // an operator chose Range, so no notice changes it
	Preempts    bool           `cbor:",omitempty" format:"5"` // it started beside a job with a range, and no list has yet said if that one still runs

	Shares []Share `cbor:",omitempty" format:"6"`

	nameSum   uint32
	named     []*Node // it may have lost up to half of them since
	written   string  // the hostlist that named is from, which may have had more; only until its run is placed
	has       int     // nodes
	counted   int     // of those, the ones that count for it
	changed   uint64  // revision that last changed the jobs of any of its nodes
	resized   uint64  // and that last gave it nodes, or took some
	recounted uint64  // and that last changed counted

	numbered numbered
}

// AllNodes yields the job's nodes.
func (j *Job) AllNodes() iter.Seq[*Node] {
	if j.has == len(j.named) {
		return slices.Values(j.named)
	}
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

// Lent returns how many of the job's nodes count for other jobs.
func (j *Job) Lent() int { return j.has - j.counted }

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
	Jobs      []*Job
	At        int64  // as in its Request, or 0
	Recounted []*Job // those for which other nodes count than before
	Began     bool   // the entry is a Genesis, but not one that takes the place of a lost cluster
	Listed    bool   // the entry is a scheduler's list
	Unlisted  bool   // it is that, or a part that ends jobs
	Noticed   bool   // the entry is a job's end notice

	Ends map[string]int64 // as in the ListNotes of a list

	crowded      map[string]bool   // the jobs for which some of their nodes had no room
	crowdedLines map[string]string // the nodes that a list names for any of those
}

// JobChanges returns those of the last entry that was applied.
func (s *State) JobChanges() JobChanges { return s.jobChanges }

// ChangedSince reports whether the job or its nodes may differ from those of a revision.
func (j *Job) ChangedSince(revision uint64) bool { return j.changed > revision }

// Key tells the job's run from others in a few bytes, and is not 0. One that an entry of format 1 or 2 started has no tag.
func (j *Job) Key() uint64 { return cmp.Or(j.Tag, j.Started+uint64(j.nameSum)) }

// putJob lists a job that has no node yet.
func (s *State) putJob(j *Job) {
	if old := s.jobs[j.Name]; old != nil {
		s.running[old.Priority]--
	}
	s.running[j.Priority]++
	j.nameSum, s.jobs[j.Name] = crc32.ChecksumIEEE([]byte(j.Name)), j
	s.joinWhole(j)
}

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// Jobs yields the running jobs in no fixed order.
func (s *State) Jobs() iter.Seq[*Job] { return maps.Values(s.jobs) }

// JobCount returns the number of running jobs.
func (s *State) JobCount() int { return len(s.jobs) }

// JobsByPriority counts the running jobs.
func (s *State) JobsByPriority() [3]int { return s.running }

// AddShares gives one of a notice's jobs its shares, which may be none.
func (r *Request) AddShares(job string, shares []Share) {
	if len(shares) == 0 {
		return
	}
	if r.Shares == nil {
		r.Shares = map[string][]Share{}
	}
	r.Shares[job] = shares
}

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

func (s *State) planStartJob(r *Request) (func(), *Refusal) {
	find := finder{state: s}
	places, refusal := find.placesOfJob(r.Name, r.Nodes)
	if refusal != nil {
		return nil, refusal
	}
	if len(places) == 0 && find.off == 0 {
		return nil, noneRegistered(r.Nodes)
	}
	line := ListedJob{Name: r.Name, Title: r.Title, Nodes: r.Nodes, Priority: r.Priority, Owner: r.Owner}
	j, old := s.jobOf(line, r.Ranges[r.Name], r.Shares[r.Name], places, r.At, 0, r.Resize), s.jobs[r.Name]
	if old == nil {
		refusal = s.checkJobCount(len(s.jobs) + 1)
	}
	if r.SetsRange() {
		refusal = cmp.Or(refusal, s.checkRanges(j), s.checkPinnedRange(r))
	}
	return func() {
		s.forgetDeferred(j.Name)
		if find.off > 0 {
			s.deferJobs(deferredJob{Line: line, Range: r.Ranges[r.Name], Shares: r.Shares[r.Name], Size: len(places) + find.off})
		}
		switch {
		case len(places) == 0:
			s.endJob(j.Name)
		case j.continues(old):
			j.Preempts = old.Preempts
			s.amendJob(old, j)
			j.Started = s.Revision // so that it wins over an older list
		default:
			j.Preempts = s.Format() >= Format5 && r.Reason == "" && s.Reconciled.At != 0 && j.meetsRange() // only a scheduler's list ends that
			s.startJob(j, s.Revision)
		}
	}, refusal
}

// jobsToChange is jobsCalled for a request, which is refused if there are none.
func (s *State) jobsToChange(name string) ([]*Job, *Refusal) {
	switch parts := s.jobsCalled(name); {
	case len(parts) > 0:
		return parts, nil
	case s.Format() >= Format4 && slices.ContainsFunc(slices.Collect(s.Jobs()), func(j *Job) bool { return j.Title == name }):
		return nil, refuse(NotFound, "%q is a job's name; give its id, which `wattlease job list` shows", name)
	}
	return nil, noSuchJob(name)
}

func noSuchJob(name string) *Refusal {
	return refuse(NotFound, "no job %q is running; see `wattlease job list`", name)
}

func noneRegistered(nodes string) *Refusal {
	return refuse(NotFound, "none of the nodes %.60s is registered", nodes)
}

func (s *State) planJobPriority(name string, priority power.Priority) (func(), *Refusal) {
	parts, refusal := s.jobsToChange(name)
	return func() {
		for _, old := range parts {
			j := old.anew()
			j.Priority, j.Pinned = priority, true
			s.amendJob(old, j)
		}
	}, refusal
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

// startJob replaces any job of j's name. It begins a run, unless j has the tag of one.
func (s *State) startJob(j *Job, asOf uint64) {
	if j.Tag == 0 {
		j.Tag = s.nextTag()
		s.endJob(j.Name)
	}
	s.placeJob(j, asOf, s.mostJobsPerNode())
}

// placeJob gives j the place of the running job of its name, on the nodes that it keeps. On other nodes, j counts
// as older than the jobs that started after the revision asOf, and the oldest beyond perNode lose it.
func (s *State) placeJob(j *Job, asOf uint64, perNode int) {
	old := s.jobs[j.Name]
	j.Started = s.Revision
	s.putJob(j)
	s.editJobs(slices.Values(j.named), func(jobs []*Job) []*Job {
		if place := slices.Index(jobs, old); place >= 0 {
			jobs[place] = j
			return jobs
		}
		place := len(jobs)
		for place > 0 && jobs[place-1].Started > asOf {
			place--
		}
		jobs = slices.Insert(jobs, place, j)
		return s.withoutOldest(jobs, j, perNode)
	})
	if old != nil && old.has > 0 {
		s.endJobs(old.AllNodes(), func(other *Job) bool { return other == old })
	}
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
