package workload

import (
	"cmp"
	"math"
	"slices"

	"wattlease/internal/base/hostlist"
)

// wholeNodes rounds the sizes of jobs, which are in order of start. The jobs that run at one time then have as many
// nodes together as their exact sizes come to, so the machine is as full as it was. A job under one node may get none.
func wholeNodes(jobs []logJob, exactSize func(logJob) float64) []int {
	const slack = 1e-6 // for the error of sums
	byEnd := make([]int, len(jobs))
	for i := range byEnd {
		byEnd[i] = i
	}
	slices.SortStableFunc(byEnd, func(a, b int) int { return cmp.Compare(jobs[a].end, jobs[b].end) })
	sizes, owed := make([]int, len(jobs)), 0.0 // to the jobs that run
	for i, job := range jobs {
		for ; byEnd[0] < i && jobs[byEnd[0]].end <= job.start; byEnd = byEnd[1:] {
			owed -= exactSize(jobs[byEnd[0]]) - float64(sizes[byEnd[0]])
		}
		exact := exactSize(job)
		least := math.Floor(min(exact+slack, 1))
		sizes[i] = int(max(least, math.Ceil(exact+min(owed, 0)-slack)))
		owed += exact - float64(sizes[i])
	}
	return sizes
}

// resize returns the jobs with the sizes of wholeNodes, without those that get none.
func resize(jobs []logJob, exactSize func(logJob) float64, n *notes) (kept []logJob) {
	for i, size := range wholeNodes(jobs, exactSize) {
		if job := jobs[i]; size > 0 {
			job.nodes = float64(size)
			kept = append(kept, job)
		}
	}
	n.noteSharers(len(jobs) - len(kept))
	return kept
}

func (n *notes) noteSharers(count int) {
	if count > 0 {
		n.note("jobs that share a node with an earlier job, which is played in their place: %d", count)
	}
}

// Scaled returns the jobs as if the machine had had so many nodes.
func (q Queue) Scaled(nodes int) *Queue {
	ran := make([]logJob, len(q.Jobs))
	for i, job := range q.Jobs {
		ran[i] = logJob{start: job.Started, end: job.Started + job.Length, nodes: float64(job.Nodes)}
	}
	var kept []Submission
	for i, size := range wholeNodes(ran, func(job logJob) float64 { return job.nodes * float64(nodes) / float64(q.Nodes) }) {
		if job := q.Jobs[i]; size > 0 {
			job.Nodes = size
			kept = append(kept, job)
		}
	}
	q.Jobs, q.Notes = kept, slices.Clone(q.Notes)
	(*notes)(&q.Notes).noteSharers(len(ran) - len(kept))
	return &q
}

// machineSize returns how many nodes the log's machine has. If the log does not say, that is the most that these jobs use at once.
// Suspensions and changes of the clocks lay jobs over each other, so it is no more than the nodes that the jobs name.
func (l *Log) machineSize(jobs []logJob) float64 {
	if l.nodes != 0 {
		return l.nodes
	}
	peak := occupancyOf(jobs).peak()
	type inCluster struct{ cluster, text string }
	names, lists := map[inCluster]bool{}, map[inCluster]bool{}
	for _, job := range jobs {
		if count, err := hostlist.Count(job.nodelist); err != nil || count < int(job.nodes) { // the list may be absent, or cut short
			largest := slices.MaxFunc(jobs, func(a, b logJob) int { return cmp.Compare(a.nodes, b.nodes) })
			return max(occupancyOf(awayFromClockChanges(jobs)).peak(), largest.nodes)
		}
		if list := (inCluster{job.cluster, job.nodelist}); !lists[list] && len(names) < int(peak) {
			lists[list] = true
			_ = hostlist.Each(job.nodelist, func(name []byte) { names[inCluster{job.cluster, string(name)}] = true }) // it has been counted
		}
	}
	return min(peak, float64(len(names)))
}

// awayFromClockChanges returns the jobs without the hours around each end of summer time, as one of those came twice.
func awayFromClockChanges(jobs []logJob) []logJob {
	const hour = 3600
	var changes []float64 // for each, the last start of a job that ran through it
	for _, job := range jobs {
		if last := len(changes) - 1; job.sawClocksGoBack && last >= 0 && job.start-changes[last] < 90*day {
			changes[last] = job.start
		} else if job.sawClocksGoBack {
			changes = append(changes, job.start)
		}
	}
	for _, from := range changes {
		until := math.Inf(1) // the first end of such a job
		for _, job := range jobs {
			if job.sawClocksGoBack && job.end > from {
				until = min(until, job.end)
			}
		}
		var parts []logJob
		for _, job := range jobs {
			before, after := job, job
			before.end, after.start = min(job.end, from-hour), max(job.start, until+hour)
			if job.sawClocksGoBack {
				after.end -= hour // as the clocks may then have shown
			}
			parts = append(parts, before, after)
		}
		jobs = slices.DeleteFunc(parts, func(job logJob) bool { return job.start >= job.end })
	}
	return jobs
}
