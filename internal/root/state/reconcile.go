package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/power"
)

// ListedJob is one line of a scheduler's list of running jobs.
type ListedJob struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Title    string // empty keeps the title that the job has
	Nodes    string // a hostlist
	Priority power.Priority
	Owner    Owner // empty keeps the owner that the job has
}

// Reconciliation says who sent a list of running jobs, and when.
type Reconciliation struct {
	Actor string
	At    int64 // Unix milliseconds
}

// UnmarshalCBOR also reads a line of format 1, which ends before the owner.
func (j *ListedJob) UnmarshalCBOR(data []byte) error {
	const arrayOfFour, arrayOfFive, null = 0x84, 0x85, 0xf6
	if data[0] == arrayOfFour {
		data = slices.Concat([]byte{arrayOfFive}, data[1:], []byte{null})
	}
	type plain ListedJob
	return decoder.Unmarshal(data, (*plain)(j))
}

// planReconcile makes the running jobs those of a list, and touches no job that
// already agrees with it. The list is older than the notices after r.AsOf, so
// those win; of two lines that name one node, the later is the newer job.
func (s *State) planReconcile(r *Request) (func(), *Refusal) {
	asOf := cmp.Or(r.AsOf, s.Revision)
	newer := func(j *Job) bool { return j != nil && j.Started > asOf }
	settled := make(map[string]bool, len(r.Jobs)) // jobs whose line is not to be followed
	ahead := s.countByPlace(newer)                // each node's newer jobs, and then the later lines that name it
	full := func(place int) bool { return int(ahead[place]) >= r.jobsPerNode() }
	find := finder{state: s}
	kept := make(map[*Job]bool, len(s.jobs)) // running jobs that agree with their lines
	var starts []*Job
	var amended []*Job // kept, but with news of their owners, as Slurm's hook is not told the QOS
	s.markEndedSince(asOf, settled)
	for _, line := range slices.Backward(r.Jobs) {
		places, refusal := find.placesOfJob(line.Name, line.Nodes)
		if refusal != nil {
			return nil, refuse(Invalid, "job %.60q: %s", line.Name, refusal.Message)
		}
		old := s.jobs[line.Name]
		places = slices.DeleteFunc(places, full)
		if settled[line.Name] || newer(old) || len(places) == 0 {
			continue
		}
		for _, place := range places {
			ahead[place]++
		}
		settled[line.Name] = true
		j := &Job{Name: line.Name, Title: line.Title, Owner: line.Owner, Priority: line.Priority, At: r.At, named: s.nodesAt(places)}
		if old != nil {
			j.Title, j.Owner, j.At = cmp.Or(j.Title, old.Title), cmp.Or(j.Owner, old.Owner), old.At
		}
		j.keepPin(old)
		if !j.sameAs(old) {
			starts = append(starts, j)
			continue
		}
		kept[old] = true
		if j.Owner != old.Owner {
			amended = append(amended, j)
		}
	}
	return func() {
		if s.isScheduler(r.Actor) {
			s.Reconciled = Reconciliation{r.Actor, r.At}
		}
		s.jobChanges.Listed = true
		s.endAll(func(j *Job) bool { return !kept[j] && !newer(j) })
		for _, j := range amended {
			s.amendJob(s.jobs[j.Name], j)
		}
		for _, j := range starts { // the last line first, so each goes behind those before it
			s.startJob(j, min(asOf, s.Revision-1), r.jobsPerNode())
		}
	}, s.checkJobCount(len(kept) + len(starts))
}

// endAll ends the jobs that are over in one pass over the nodes. A pass for each
// job would visit a shared node up to MaxJobsPerNode times.
func (s *State) endAll(over func(*Job) bool) {
	if !slices.ContainsFunc(slices.Collect(s.Jobs()), over) {
		return
	}
	for _, e := range s.Enclaves {
		s.endJobs(slices.Values(e.Members), over)
	}
}

func (j *Job) sameAs(old *Job) bool {
	if old == nil || old.Priority != j.Priority || old.Title != j.Title {
		return false
	}
	if old.has != len(j.named) {
		return false
	}
	// The first test visits no node, and is the one that a periodic list passes.
	return slices.Equal(j.named, old.named) || !slices.ContainsFunc(j.named, func(n *Node) bool { return !n.runs(old) })
}

// countByPlace counts how many of the wanted jobs each node has.
func (s *State) countByPlace(wanted func(*Job) bool) []uint8 {
	counts := make([]uint8, len(s.nodes))
	for j := range s.Jobs() {
		if wanted(j) {
			for n := range j.AllNodes() {
				counts[n.place]++
			}
		}
	}
	return counts
}

func (s *State) markEndedSince(revision uint64, ended map[string]bool) {
	for _, n := range slices.Backward(s.notices) {
		if n.Result.Revision <= revision {
			break
		}
		ended[n.Ended] = true
	}
}
