package overview

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// JobChanges is how the running jobs differ from those of a Detail. Notices come
// hundreds a second, and a Detail costs too much to take one after each.
type JobChanges struct {
	revision uint64
	running  map[*state.Job]bool     // those that have not changed
	changed  map[*state.Job][]string // the others, with their nodes
}

// CaptureJobChanges costs a step for each job, and for each node of one that has
// changed. A job never gains a node, so one of the same size is unchanged.
func (d *Detail) CaptureJobChanges(s *state.State) JobChanges {
	changes := JobChanges{s.Revision, make(map[*state.Job]bool, len(d.inJob)), map[*state.Job][]string{}}
	for j := range s.Jobs() {
		if len(d.inJob[j]) == j.Size() {
			changes.running[j] = true
			continue
		}
		names := make([]string, 0, j.Size())
		for n := range j.Nodes() {
			names = append(names, n.Name)
		}
		changes.changed[j] = names
	}
	return changes
}

// With returns the same nodes and readings under newer jobs. d must come from Finish.
func (d *Detail) With(changes JobChanges) *Detail {
	newer := *d
	newer.JobsRevision, newer.inJob, newer.byJob = changes.revision, maps.Clone(d.inJob), maps.Clone(d.byJob)
	newer.newJob = map[*member]*state.Job{}
	for j, members := range d.inJob {
		if changes.running[j] {
			continue
		}
		delete(newer.inJob, j)
		for _, m := range members {
			newer.newJob[m] = nil
		}
	}
	for j, names := range changes.changed {
		members, _ := d.named(names)
		for _, m := range members {
			newer.newJob[m] = j
		}
		newer.inJob[j], newer.byJob[j] = members, list(members, nil)
	}
	return &newer
}

// jobOf returns the job that has a node, or nil.
func (d *Detail) jobOf(m *member) *state.Job {
	if j, changed := d.newJob[m]; changed {
		return j
	}
	return m.job
}

// Jobs lists the announced jobs, the most throttled first.
func (d *Detail) Jobs() api.Jobs {
	jobs := make([]api.Job, 0, len(d.inJob))
	for j, members := range d.inJob {
		jobs = append(jobs, api.Job{
			ID: j.Name, Name: j.Title, Priority: j.Priority.String(), Members: d.byJob[j].hostlist(), Started: fromMillis(j.At), Usage: members.usage(),
		})
	}
	slices.SortFunc(jobs, func(a, b api.Job) int { return cmp.Or(b.Throttled-a.Throttled, cmp.Compare(a.ID, b.ID)) })
	return api.Jobs{Revision: d.JobsRevision, Jobs: jobs}
}
