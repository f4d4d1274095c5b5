package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
)

// spareJobs is how many more jobs than nodes may run. With seating.MaxJobsPerNode, it
// bounds what a scheduler that loses its end notices can leave in the state.
const spareJobs = 10_000

// maxJobs bounds the jobs of even the largest cluster. One entry may end them all, on
// the loop that renews leases.
const maxJobs = 50_000

// JobChanges are the jobs that one entry started, replaced, resized or ended.
type JobChanges struct {
	seating.Changes[*Node]
	At       int64 // as in its Request, or 0
	Began    bool  // the entry is a Genesis, but not one that takes the place of a lost cluster
	Listed   bool  // the entry is a scheduler's list
	Unlisted bool  // it is that, or a part that ends jobs
	Noticed  bool  // the entry is a job's end notice

	Ends map[string]int64 // as in the ListNotes of a list

	crowdedLines map[string]string // the nodes that a list names for a job that is Crowded
	listOrder    map[string]int    // billing.Run.Order, for the jobs that a list has started
}

// JobChanges returns those of the last entry that was applied.
func (s *State) JobChanges() JobChanges { return s.jobChanges }

// Job returns the running job with that name, or nil.
func (s *State) Job(name string) *Job { return s.jobs[name] }

// Jobs yields the running jobs in no fixed order.
func (s *State) Jobs() iter.Seq[*Job] { return maps.Values(s.jobs) }

// JobCount returns the number of running jobs.
func (s *State) JobCount() int { return len(s.jobs) }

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
	if old == nil && r.Resize {
		s.restorePins(j)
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
		case j.Continues(old):
			j.Preempts = old.Preempts
			s.editJobs().Amend(old, j)
			j.Started = s.Revision // so that it wins over an older list
		default:
			j.Preempts = s.Format() >= Format5 && r.Reason == "" && s.Reconciled.At != 0 && j.MeetsRange() // only a scheduler's list ends that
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
			j := old.Anew()
			j.Priority, j.Pinned = priority, true
			s.editJobs().Amend(old, j)
		}
	}, refusal
}
