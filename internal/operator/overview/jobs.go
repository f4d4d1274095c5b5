package overview

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// nodeJobs are the jobs that have a node. Only their fields that never change are read.
type nodeJobs struct {
	job     *state.Job   // the one whose priority the node gets
	sharing []*state.Job // all of them, if there are several
}

func jobsOfNode(n *state.Node) nodeJobs { return nodeJobs{n.Job(), n.Sharing()} }

// groupByJob lists each node under every job that has it.
func (d *Detail) groupByJob(nodes group) map[*state.Job]group {
	groups := groupBy(nodes, d.jobOf)
	delete(groups, nil)
	for _, m := range nodes {
		jobs := d.jobsOf(m)
		for _, j := range jobs.sharing {
			if j != jobs.job {
				groups[j] = append(groups[j], m)
			}
		}
	}
	return groups
}

// JobChanges is how the running jobs differ from those of a Detail. Notices come
// hundreds a second, and a Detail costs too much to take one after each.
type JobChanges struct {
	revision  uint64
	unchanged map[*state.Job]bool
	names     []string   // the nodes that count for the other jobs
	jobs      []nodeJobs // of those nodes
}

// CaptureJobChanges costs a step for each job, and for each node of one that has changed.
func (d *Detail) CaptureJobChanges(s *state.State) JobChanges {
	changes := JobChanges{revision: s.Revision, unchanged: make(map[*state.Job]bool, len(d.inJob))}
	for j := range s.Jobs() {
		if d.inJob[j] != nil && !j.ChangedSince(d.JobsRevision) {
			changes.unchanged[j] = true
			continue
		}
		for n := range j.Nodes() {
			changes.names = append(changes.names, n.Name)
			changes.jobs = append(changes.jobs, jobsOfNode(n))
		}
	}
	return changes
}

// With returns the same nodes and readings under newer jobs. d must come from Finish.
func (d *Detail) With(changes JobChanges) *Detail {
	newer := *d
	newer.JobsRevision, newer.inJob, newer.byJob = changes.revision, maps.Clone(d.inJob), maps.Clone(d.byJob)
	newer.newJobs = make(map[*member]nodeJobs, len(changes.names))
	var affected group // the nodes of the jobs that have changed
	for i, name := range changes.names {
		if m := d.node(name); m != nil {
			newer.newJobs[m] = changes.jobs[i]
			affected = append(affected, m)
		}
	}
	for j, members := range d.inJob {
		if changes.unchanged[j] {
			continue
		}
		delete(newer.inJob, j)
		for _, m := range members {
			if _, done := newer.newJobs[m]; done {
				continue
			}
			// A change to a node's jobs counts as a change to each of them. So this
			// node either has the jobs that it had, or has none left.
			newer.newJobs[m] = nodeJobs{}
			if changes.unchanged[m.job] {
				newer.newJobs[m] = m.nodeJobs
				affected = append(affected, m)
			}
		}
	}
	for j, members := range newer.groupByJob(affected) {
		if !changes.unchanged[j] {
			newer.inJob[j], newer.byJob[j] = members, list(members, nil)
		}
	}
	return &newer
}

func (d *Detail) jobsOf(m *member) nodeJobs {
	if jobs, changed := d.newJobs[m]; changed {
		return jobs
	}
	return m.nodeJobs
}

// jobOf returns the job whose priority a node gets, or nil.
func (d *Detail) jobOf(m *member) *state.Job { return d.jobsOf(m).job }

func describeOwner(o state.Owner) api.JobOwner {
	return api.JobOwner{User: o.User, Account: o.Account, QOS: o.QOS, Partition: o.Partition}
}

func describeShares(shares []state.Share) (described []api.Share) {
	for _, s := range shares {
		described = append(described, api.Share{Nodes: s.Nodes, GPUs: float64(s.GPUs) / 1000, CPUs: float64(s.CPUs) / 1000})
	}
	return described
}

// Jobs lists the announced jobs, the most throttled first.
func (d *Detail) Jobs() api.Jobs {
	return api.Jobs{Revision: d.JobsRevision, Jobs: d.describeJobs(slices.Collect(maps.Keys(d.inJob)))}
}

func (d *Detail) describeJobs(running []*state.Job) []api.Job {
	jobs := make([]api.Job, 0, len(running))
	for _, j := range running {
		jobs = append(jobs, api.Job{
			ID: j.Name, Name: j.Title, Priority: j.Priority.String(), Pinned: j.Pinned, JobRange: api.RangeOf(j.Range), RangePinned: j.RangePinned, JobOwner: describeOwner(j.Owner),
			Members: d.byJob[j].hostlist(), Started: fromMillis(j.At), Usage: d.usage(d.inJob[j]), Shares: describeShares(j.Shares),
		})
	}
	slices.SortFunc(jobs, func(a, b api.Job) int { return cmp.Or(b.Throttled-a.Throttled, cmp.Compare(a.ID, b.ID)) })
	return jobs
}
