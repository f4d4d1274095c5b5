package workload

import (
	"maps"
	"math"
	"slices"
)

// An export of some period lists a few jobs that began long before it, or that ended or started long after it. It lacks
// the other jobs of those times, so the machine would seem idle then, and a queue would drain. This file finds the true period.

const (
	// nearlyEmpty is the part of the mean use under which the machine counts as outside the period.
	nearlyEmpty = 0.15
	// jobsPerStray is how many jobs it takes for one of them to lie outside the period altogether.
	jobsPerStray = 100
)

// cutHead begins the span once more than a few jobs have started, or the machine is in use. A short head is left, as it changes little.
func (q *Queue) cutHead() {
	if len(q.Jobs) < jobsPerStray {
		return
	}
	from := q.Jobs[len(q.Jobs)/jobsPerStray].Started
	busyFrom, _ := q.busyTime(from, q.lastUsualStart())
	if from = min(from, busyFrom); from <= q.Span/20 {
		return
	}
	q.note("the log's first %v are left out, as few jobs start or run then", seconds(math.Round(from)))
	q.Jobs = slices.DeleteFunc(q.Jobs, func(job Submission) bool { return job.Started+job.Length <= from })
	for i := range q.Jobs {
		job := &q.Jobs[i]
		job.Length -= max(from-job.Started, 0)
		job.At, job.Started = max(job.At-from, 0), max(job.Started-from, 0)
	}
	q.Span -= from
}

// cutTail ends the span once no more than a few jobs start, and nearly all have ended.
func (q *Queue) cutTail() {
	end := q.lastUsualStart()
	_, busyUntil := q.busyTime(0, end)
	if end = max(end, busyUntil); q.Span-end > roundingSeconds {
		q.note("the log's last %v are left out, as few jobs start or run then", seconds(math.Round(q.Span-end)))
		q.Jobs, q.Span = slices.DeleteFunc(q.Jobs, func(job Submission) bool { return job.Started > end }), end
	}
}

func (q *Queue) lastUsualStart() float64 {
	return q.Jobs[len(q.Jobs)-1-len(q.Jobs)/jobsPerStray].Started
}

// busyTime returns the first and the last time at which the machine was not nearly empty, beside its mean use between two times.
func (q *Queue) busyTime(from, until float64) (first, last float64) {
	used, changes := 0.0, map[float64]int{}
	for _, job := range q.Jobs {
		used += float64(job.Nodes) * max(min(job.Started+job.Length, until)-max(job.Started, from), 0)
		changes[job.Started] += job.Nodes
		changes[job.Started+job.Length] -= job.Nodes
	}
	first = math.Inf(1)
	running, busy := 0, false
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		if busy {
			last = at
		}
		running += changes[at]
		if busy = float64(running)*(until-from) >= nearlyEmpty*used; busy {
			first = min(first, at)
		}
	}
	return first, last
}
